// Paged lists, their filters, and tables.

import { renderButton, renderField, renderForm, renderSelect } from '../shared/controls.js';
import { html } from '../shared/dom.js';
import { Resource } from './resource.js';
import { navigateTo, replaceRoute, state } from './store.js';
/** @import { Content } from '../shared/dom.js' */
/** @import { Page, Paged } from './api.js' */
/** @import { Route } from './store.js' */

const pageSize = 25;

/**
 * Holds one page of a list. The route holds its position.
 * @template Filter, Item
 * @template {Paged} Response
 */
export class Pager {
  #name;
  #getFilter;
  #getItems;
  #resource;

  /**
   * @param {string} name
   * @param {() => Filter | undefined} getFilter It returns undefined if the list is not needed.
   * @param {(filter: Filter, page: Page) => Promise<Response>} fetchPage
   * @param {(response: Response) => Item[]} getItems
   */
  constructor(name, getFilter, fetchPage, getItems) {
    this.#name = name;
    this.#getFilter = getFilter;
    this.#getItems = getItems;
    const getRequest = () => {
      const filter = getFilter();
      return filter === undefined ? undefined : { filter, page: { size: pageSize, token: this.#tokens.at(-1) } };
    };
    this.#resource = new Resource(getRequest, ({ filter, page }) => fetchPage(filter, page));
  }

  /** It is undefined while loading. */
  get items() {
    return this.#resource.response && this.#getItems(this.#resource.response);
  }

  get #listKey() {
    return JSON.stringify([this.#name, this.#getFilter()]);
  }

  get #tokens() {
    return state.route.pageTokens?.[this.#listKey] ?? [];
  }

  /** @param {string[]} tokens */
  #buildRoute(tokens) {
    return { pageTokens: { ...state.route.pageTokens, [this.#listKey]: tokens } };
  }

  /** Moves back from a page that has become empty, so that only an empty list appears empty. */
  async loadPage() {
    await this.#resource.loadResponse();
    while (this.items?.length === 0 && this.#tokens.length > 0) {
      replaceRoute(this.#buildRoute(this.#tokens.slice(0, -1)));
      await this.#resource.loadResponse();
    }
  }

  /** @param {Partial<Route>} changes They accompany a change of page. */
  renderControls(changes = {}) {
    const tokens = this.#tokens;
    const nextToken = this.#resource.response?.next_page_token ?? '';
    const openPage = (/** @type {string[]} */ updated) => navigateTo({ ...changes, ...this.#buildRoute(updated) });
    return (tokens.length > 0 || nextToken) && html.div({ class: 'pager' },
      renderButton('Previous', () => openPage(tokens.slice(0, -1)), { class: 'button small', disabled: tokens.length === 0 }),
      html.small({ role: 'status' }, `Page ${tokens.length + 1}`),
      renderButton('Next', () => openPage([...tokens, nextToken]), { class: 'button small', disabled: !nextToken }));
  }
}

/**
 * Edits the route's query and filterName.
 * @param {string} queryLabel
 * @param {string[]} [filterNames] The first must be 'All'.
 */
export function renderFilters(queryLabel, filterNames) {
  const applyFilter = (/** @type {Partial<Route>} */ changes) => navigateTo({ ...changes, caseId: undefined, pageTokens: {} });
  return html.div({ class: 'filters', role: 'search' },
    renderForm({ submitLabel: 'Search', isInline: true, onSubmit: (values) => applyFilter({ query: values.getText('query').trim() }) },
      renderField(queryLabel, { name: 'query', type: 'search', defaultValue: state.route.query ?? '' })),
    filterNames && renderSelect('State', state.route.filterName ?? 'All', filterNames.map((name) => [name, name]), (filterName) => applyFilter({ filterName })));
}

/**
 * @param {string} label
 * @param {string[]} headings
 * @param {[key: string, ...cells: Content[]][] | undefined} rows It is undefined while loading.
 */
export function renderTable(label, headings, rows) {
  const emptyText = state.route.query || (state.route.filterName ?? 'All') !== 'All' ? 'Nothing matches.' : 'Nothing here yet.';
  if (!rows?.length) return html.div({ class: 'card' }, html.p({ class: 'empty' }, rows ? emptyText : 'Loading…'));
  return html.div({ class: 'card table-frame', role: 'region', 'aria-label': label, tabindex: 0 }, html.table({},
    html.thead({}, html.tr({}, headings.map((heading) => html.th({ scope: 'col' }, heading)))),
    html.tbody({}, rows.map(([key, ...cells]) => html.tr({ key }, cells.map((cell) => html.td({}, cell)))))));
}
