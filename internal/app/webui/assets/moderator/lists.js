// The queue, which lists each sender once, and the search of all cases.

import { renderButton, renderField, renderForm, renderSelect } from '../shared/controls.js';
import { html } from '../shared/dom.js';
import { renderIcon } from '../shared/icons.js';
import { formatTime } from '../shared/locale.js';
import { callMethod } from './api.js';
import { getSelectedCase, loadSelectedCase, renderSelectedCase, selectCase } from './case.js';
import { formatCount, formatTimeDistance, isClosed, renderCaseBadges, renderExcerpt, renderSender, renderStanding } from './labels.js';
import { Pager } from './pager.js';
import { openView, refreshState, state } from './store.js';
/** @import { Content } from '../shared/dom.js' */
/** @import { Case, CaseFilter, SenderGroup } from './api.js' */
/** @import { View } from './store.js' */

/** @type {Record<string, CaseFilter>} */
const filters = {
  All: {},
  Open: { state: 'CASE_STATE_OPEN' },
  Escalated: { state: 'CASE_STATE_ESCALATED' },
  Overdue: { overdue: true },
  Closed: { state: 'CASE_STATE_CLOSED' },
};

const search = { filterName: 'All', query: '' };
const queue = new Pager((page) => callMethod('listQueue', page));
const cases = new Pager((page) => callMethod('listCases', { page, query: search.query, ...filters[search.filterName] }));

/** @type {View} */
export const queueView = {
  title: 'Queue',
  icon: 'inbox',
  isPolled: true,
  loadData: () => queue.loadPage().then(() => loadSelectedCase(queue.response?.groups[0]?.first_case.id)),
  renderControls: () => html.small({}, 'One row for each sender, most urgent first.'),
  renderContent: () => [
    renderTotals(),
    renderColumns(queue.response?.groups.map((group) => renderRow(group.first_case, group)), 'No case is waiting.', queue.renderControls()),
  ],
};

/** @type {View} */
export const casesView = {
  title: 'Cases',
  icon: 'search',
  loadData: () => cases.loadPage().then(() => loadSelectedCase(cases.response?.cases[0]?.id)),
  renderContent: () => [
    html.div({ class: 'filters', role: 'search' },
      renderForm({ submitLabel: 'Search', isInline: true, onSubmit: (values) => updateSearch({ query: values.getText('query').trim() }) },
        renderField('Text, sender or case ID', { name: 'query', type: 'search', defaultValue: search.query })),
      renderSelect('State', search.filterName, Object.keys(filters).map((name) => [name, name]), (filterName) => updateSearch({ filterName }))),
    renderColumns(cases.response?.cases.map((listed) => renderRow(listed)), 'No case matches.', cases.renderControls()),
  ],
};

/** @param {Partial<typeof search>} changes */
function updateSearch(changes) {
  Object.assign(search, changes);
  cases.resetPages();
  return refreshState();
}

/** @param {string} filterName */
export function openFilteredCases(filterName) {
  return Promise.all([updateSearch({ filterName, query: '' }), openView(casesView)]);
}

function renderTotals() {
  if (!state.summary) return null;
  const { open_count, escalated_count, overdue_count, closed_count } = state.summary;
  const totals = { Open: open_count, Escalated: escalated_count, Overdue: overdue_count, Closed: closed_count };
  return html.div({ class: 'totals' }, Object.entries(totals).map(([name, count]) =>
    renderButton([html.small({}, name), html.strong({}, Number(count).toLocaleString('en'))], () => openFilteredCases(name), { class: 'card' })));
}

/**
 * @param {Content[] | undefined} rows It is undefined while loading.
 * @param {string} emptyText
 * @param {Content} pagerControls
 */
function renderColumns(rows, emptyText, pagerControls) {
  return html.div({ class: 'case-columns' },
    html.div({ class: 'stack compact' },
      html.div({ class: 'card case-list' }, rows?.length ? html.ul({}, rows) : html.div({ class: 'empty' }, renderIcon('inbox'), rows ? emptyText : 'Loading…')),
      pagerControls),
    renderSelectedCase());
}

/**
 * @param {Case} listed
 * @param {SenderGroup} [group]
 */
function renderRow(listed, group) {
  const selected = getSelectedCase();
  const isCurrent = group ? selected?.message.sender === listed.message.sender : selected?.id === listed.id;
  return html.li({ key: listed.id }, renderButton([
    html.span({ class: 'row wrap' },
      renderCaseBadges(listed), renderStanding(group?.standing), html.span({ class: 'grow' }), group && html.small({}, formatCount(group.unresolved_count, 'case'))),
    html.strong({ class: 'truncate' }, renderExcerpt(listed.message)),
    html.small({ class: 'truncate' }, renderSender(listed.message)),
    html.small({}, `${formatTimeDistance(listed.reported_unix_ms)} ago`, !isClosed(listed) && ` · due ${formatTime(Number(listed.due_unix_ms))}`),
  ], () => selectCase(listed.id), { class: 'case-row', 'aria-current': isCurrent }));
}
