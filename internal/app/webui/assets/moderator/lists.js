// The queue, which lists each sender once, and the search of all cases.

import { renderButton } from '../shared/controls.js';
import { renderIcon } from '../shared/icons.js';
import { formatTime } from '../shared/locale.js';
import { h } from '../shared/vendor/preact.js';
import { isSenior } from './actions.js';
import { callMethod } from './api.js';
import { getSelectedCase, loadSelectedCase, renderSelectedCase, selectCase } from './case.js';
import { renderClaim, renderClaimControls } from './claims.js';
import { getCaseFilter, hasCaseFilter, renderCaseFilters } from './filters.js';
import {
  formatCount, formatTimeDistance, isClosed, renderCaseBadges, renderExcerpt, renderHigherCategory, renderSender, renderStanding,
} from './labels.js';
import { describeLoading, Pager, renderFilters } from './pager.js';
import { openView, state } from './store.js';
/** @import { Content } from '../shared/vendor/preact.js' */
/** @import { Case, CaseQuery, SenderGroup } from './api.js' */
/** @import { View } from './store.js' */

/** @type {Record<string, CaseQuery>} */
const filters = {
  All: {},
  Open: { state: 'CASE_STATE_OPEN' },
  Escalated: { state: 'CASE_STATE_ESCALATED' },
  Overdue: { overdue: true },
  Closed: { state: 'CASE_STATE_CLOSED' },
};

const queue = new Pager('queue', getCaseFilter, (filter, page) => callMethod('listQueue', { ...page, filter }),
  (response) => response.groups);
const cases = new Pager('cases',
  () => ({ query: state.route.query, filter: getCaseFilter(), ...filters[state.route.filterName ?? 'All'] }),
  (filter, page) => callMethod('listCases', { ...filter, page }), (response) => response.cases);

/** The counts of cases at the last poll of casesView. */
let listedTotals = '';

/** @type {View} */
export const queueView = {
  title: 'Queue',
  icon: 'inbox',
  pollData: () => queue.loadPage().then(() => loadSelectedCase(listQueueRows)),
  renderControls: () => [h('small', {}, 'One row for each sender, most urgent first.'), renderClaimControls()],
  renderContent: () => [
    renderTotals(),
    renderColumns(listQueueRows(), hasCaseFilter() ? 'No case matches.' : 'No case is waiting.',
      queue.renderControls({ caseId: undefined }), queue.items, h('div', { class: 'filters queue-filters' }, renderCaseFilters())),
  ],
};

/** @type {View} A search can scan every case, so it is repeated only on request. */
export const casesView = {
  title: 'Cases',
  icon: 'search',
  loadData: () => cases.loadPage(),
  pollData: async () => {
    const totals = JSON.stringify([state.summary?.open_count, state.summary?.escalated_count, state.summary?.closed_count]);
    if (totals !== listedTotals && !state.route.query) await cases.loadPage();
    listedTotals = totals;
    await loadSelectedCase(listCaseRows);
  },
  renderContent: () => [
    renderFilters('Text, sender or case ID', Object.keys(filters), renderCaseFilters),
    renderColumns(listCaseRows(), 'No case matches.', cases.renderControls({ caseId: undefined })),
  ],
};

/** A junior gets the first case that they can act on. It keeps a row for the selected unresolved case if more urgent ones push its sender off the page. */
function listQueueRows() {
  const rows = queue.items?.map((group) => (!isSenior() && group.first_open_case) || group.first_case);
  const selected = getSelectedCase();
  const isDisplaced = selected && !isClosed(selected) && rows?.every(({ message }) => message.sender !== selected.message.sender);
  return isDisplaced ? rows?.concat(selected) : rows;
}

function listCaseRows() {
  const selected = getSelectedCase();
  return cases.items?.map((listed) => (listed.id === selected?.id ? selected : listed));
}

/** @param {string} filterName */
export function openFilteredCases(filterName) {
  return openView({ viewTitle: casesView.title, filterName });
}

function renderTotals() {
  if (!state.summary) return null;
  const { open_count, escalated_count, overdue_count, closed_count } = state.summary;
  const totals = { Open: open_count, Escalated: escalated_count, Overdue: overdue_count, Closed: closed_count };
  return h('div', { class: 'totals' }, Object.entries(totals).map(([name, count]) =>
    renderButton([h('small', {}, name), h('strong', {}, Number(count).toLocaleString('en'))], () => openFilteredCases(name),
      { class: 'card' })));
}

/**
 * @param {Case[] | undefined} rows It is undefined while loading.
 * @param {string} emptyText
 * @param {Content} pagerControls
 * @param {SenderGroup[]} [groups] Those of rows, in the queue.
 * @param {Content} [filterControls] Above the list only, so that they do not push the case down.
 */
function renderColumns(rows, emptyText, pagerControls, groups, filterControls) {
  return h('div', { class: 'case-columns' },
    h('div', { class: 'stack compact' },
      filterControls,
      h('div', { class: 'card case-list' }, rows?.length
        ? h('ul', {}, rows.map((listed, index) => renderRow(listed, groups?.[index])))
        : h('div', { class: 'empty' }, renderIcon('inbox'), rows ? emptyText : describeLoading())),
      pagerControls),
    renderSelectedCase(rows));
}

/**
 * @param {Case} listed
 * @param {SenderGroup} [group]
 */
function renderRow(listed, group) {
  const isCurrent = getSelectedCase()?.id === listed.id;
  return h('li', { key: listed.id }, renderButton([
    h('span', { class: 'row wrap' },
      renderCaseBadges(listed), group && renderHigherCategory(listed, group.highest_category), renderStanding(group?.standing),
      renderClaim(group?.claim), h('span', { class: 'grow' }), group && h('small', {}, formatCount(group.unresolved_count, 'case'))),
    h('strong', { class: 'truncate' }, renderExcerpt(listed.message)),
    h('small', { class: 'truncate' }, renderSender(listed.message)),
    h('small', {}, `${formatTimeDistance(listed.reported_unix_ms)} ago`,
      !isClosed(listed) && ` · due ${formatTime(Number(listed.due_unix_ms))}`),
  ], () => selectCase(listed.id), { class: 'case-row', 'aria-current': isCurrent || undefined }));
}
