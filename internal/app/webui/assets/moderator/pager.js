// Paged lists, their filters, and tables.

import { renderButton, renderField, renderForm, renderSelect } from '../shared/controls.js';
import { h } from '../shared/vendor/preact.js';
import { Resource } from './resource.js';
import { navigateTo, replaceRoute, state } from './store.js';
/** @import { Content } from '../shared/vendor/preact.js' */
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
      return filter === undefined ? undefined : { filter, pageIndex: this.#pageIndex };
    };
    // Every load starts at the first page. A stored token would skip the rows that new ones have pushed off the previous page.
    this.#resource = new Resource(getRequest, async ({ filter, pageIndex }) => {
      let loaded = { pageIndex: 0, response: await fetchPage(filter, { size: pageSize }) };
      while (loaded.pageIndex < pageIndex && loaded.response.next_page_token) {
        const response = await fetchPage(filter, { size: pageSize, token: loaded.response.next_page_token });
        if (getItems(response).length === 0) break;
        loaded = { pageIndex: loaded.pageIndex + 1, response };
      }
      return loaded;
    });
  }

  /** It is undefined while loading. */
  get items() {
    return this.#resource.response && this.#getItems(this.#resource.response.response);
  }

  get #listKey() {
    return JSON.stringify([this.#name, this.#getFilter()]);
  }

  get #pageIndex() {
    return state.route.pageIndexes?.[this.#listKey] ?? 0;
  }

  /** @param {number} pageIndex */
  #buildRoute(pageIndex) {
    return { pageIndexes: { ...state.route.pageIndexes, [this.#listKey]: pageIndex } };
  }

  /** Moves back from a page that has become empty, so that only an empty list appears empty. */
  async loadPage() {
    await this.#resource.loadResponse();
    const loaded = this.#resource.response;
    if (loaded && loaded.pageIndex < this.#pageIndex) {
      replaceRoute(this.#buildRoute(loaded.pageIndex));
      await this.#resource.loadResponse();
    }
  }

  /** @param {Partial<Route>} changes They accompany a change of page. */
  renderControls(changes = {}) {
    const pageIndex = this.#pageIndex;
    const hasNext = Boolean(this.#resource.response?.response.next_page_token);
    const openPage = (/** @type {number} */ index) => navigateTo({ ...changes, ...this.#buildRoute(index) });
    return (pageIndex > 0 || hasNext) && h('div', { class: 'pager' },
      renderButton('Previous', () => openPage(pageIndex - 1), { class: 'button small', disabled: pageIndex === 0 }),
      h('small', { role: 'status' }, `Page ${pageIndex + 1}`),
      renderButton('Next', () => openPage(pageIndex + 1), { class: 'button small', disabled: !hasNext }));
  }
}

/**
 * Edits the route's query and filterName.
 * @param {string} queryLabel
 * @param {string[]} [filterNames] The first must be 'All'.
 * @param {(applyFilter: (changes: Partial<Route>) => unknown) => Content} [renderOtherFilters]
 */
export function renderFilters(queryLabel, filterNames, renderOtherFilters) {
  /** @param {Partial<Route>} changes The query is always the one in the field. */
  const applyFilter = (changes) => {
    const query = /** @type {HTMLInputElement} */ (document.querySelector('.filters [name="query"]')).value.trim();
    return navigateTo({ ...changes, query, caseId: undefined, pageIndexes: {} });
  };
  return h('div', { class: 'filters', role: 'search' },
    renderForm({ submitLabel: 'Search', isInline: true, onSubmit: () => applyFilter({}) },
      renderField(queryLabel, { name: 'query', type: 'search', defaultValue: state.route.query ?? '' })),
    filterNames && renderSelect('State', state.route.filterName ?? 'All', filterNames.map((name) => [name, name]),
      (filterName) => applyFilter({ filterName })),
    renderOtherFilters?.(applyFilter));
}

/** Returns the text of a list that has no response. */
export function describeLoading() {
  return state.failure ? 'This list could not be loaded.' : 'Loading…';
}

/**
 * @param {string} label
 * @param {string[]} headings
 * @param {[key: string, ...cells: Content[]][] | undefined} rows It is undefined while loading.
 */
export function renderTable(label, headings, rows) {
  const emptyText = state.route.query || (state.route.filterName ?? 'All') !== 'All' ? 'Nothing matches.' : 'Nothing here yet.';
  if (!rows?.length) return h('div', { class: 'card' }, h('p', { class: 'empty' }, rows ? emptyText : describeLoading()));
  return h('div', { class: 'card table-frame', role: 'region', 'aria-label': label, tabIndex: 0 }, h('table', {},
    h('thead', {}, h('tr', {}, headings.map((heading) => h('th', { scope: 'col' }, heading)))),
    h('tbody', {}, rows.map(([key, ...cells]) => h('tr', { key }, cells.map((cell) => h('td', {}, cell)))))));
}
