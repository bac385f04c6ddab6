// Paged lists and tables.

import { renderButton } from '../shared/controls.js';
import { html } from '../shared/dom.js';
import { refreshState } from './store.js';
/** @import { Content } from '../shared/dom.js' */
/** @import { Page, Paged } from './api.js' */

const pageSize = 25;

/**
 * Holds one page of a list.
 * @template {Paged} Response
 */
export class Pager {
  /** @type {Response | null} */
  response = null;
  /** @type {string[]} The token of each page after the first, up to the current one. */
  #tokens = [];
  #fetchPage;

  /** @param {(page: Page) => Promise<Response>} fetchPage */
  constructor(fetchPage) {
    this.#fetchPage = fetchPage;
  }

  async loadPage() {
    this.response = await this.#fetchPage({ size: pageSize, token: this.#tokens.at(-1) });
  }

  resetPages() {
    this.#tokens = [];
    this.response = null;
  }

  renderControls() {
    const tokens = this.#tokens;
    const nextToken = this.response?.next_page_token ?? '';
    /** @param {string[]} updated */
    const openPage = (updated) => {
      this.#tokens = updated;
      return refreshState();
    };
    return (tokens.length > 0 || nextToken) && html.div({ class: 'pager' },
      renderButton('Previous', () => openPage(tokens.slice(0, -1)), { class: 'button small', disabled: tokens.length === 0 }),
      html.small({ role: 'status' }, `Page ${tokens.length + 1}`),
      renderButton('Next', () => openPage([...tokens, nextToken]), { class: 'button small', disabled: !nextToken }));
  }
}

/**
 * @param {string} label
 * @param {string[]} headings
 * @param {[key: string, ...cells: Content[]][] | undefined} rows It is undefined while loading.
 */
export function renderTable(label, headings, rows) {
  if (!rows?.length) return html.div({ class: 'card' }, html.p({ class: 'empty' }, rows ? 'Nothing here yet.' : 'Loading…'));
  return html.div({ class: 'card table-frame', role: 'region', 'aria-label': label, tabindex: 0 }, html.table({},
    html.thead({}, html.tr({}, headings.map((heading) => html.th({ scope: 'col' }, heading)))),
    html.tbody({}, rows.map(([key, ...cells]) => html.tr({ key }, cells.map((cell) => html.td({}, cell)))))));
}
