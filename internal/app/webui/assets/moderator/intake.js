// The chart of reports received, by verdict.

import { renderSelect } from '../shared/controls.js';
import { formatTime } from '../shared/locale.js';
import { h } from '../shared/vendor/preact.js';
import { callMethod } from './api.js';
import { formatCount, verdictLabels } from './labels.js';
import { renderTable } from './pager.js';
import { refreshState } from './store.js';
/** @import { View } from './store.js' */

const ranges = {
  'Last hour': { interval_minutes: 1, interval_count: 60 },
  'Last 24 hours': { interval_minutes: 60, interval_count: 24 },
  'Last 30 days': { interval_minutes: 1440, interval_count: 30 },
};

/** @type {keyof typeof ranges} */
let rangeName = 'Last 24 hours';
/** @type {{label: string, counts: number[]}[]} */
let intervals = [];

/** @type {View} */
export const intakeView = {
  title: 'Intake',
  icon: 'chart',
  pollData: async () => {
    const chart = await callMethod('getIntakeChart', ranges[rangeName]);
    intervals = chart.intervals.map(({ start_unix_ms, counts }) =>
      ({ label: formatTime(Number(start_unix_ms)), counts: counts.map(Number) }));
  },
  renderControls: () => renderSelect('Period', rangeName, Object.keys(ranges).map((name) => [name, name]), (name) => {
    rangeName = /** @type {keyof typeof ranges} */ (name);
    return refreshState();
  }),
  renderContent: () => intervals.length > 0 && [
    renderChart(),
    renderTable('Reports in each interval', ['From', ...verdictLabels],
      intervals.filter(({ counts }) => sumCounts(counts) > 0).reverse()
        .map(({ label, counts }, index) => [String(index), label, ...counts.map((count) => count.toLocaleString('en'))])),
  ],
};

/** @param {number[]} counts */
function sumCounts(counts) {
  return counts.reduce((sum, count) => sum + count, 0);
}

function renderChart() {
  const totals = intervals.map(({ counts }) => sumCounts(counts));
  const axisMaximum = 2 * Math.ceil(Math.max(1, ...totals) / 2);
  const bars = intervals.map(({ label, counts }, index) => h('g', {},
    h('title', {}, `${label}: ${formatCount(sumCounts(counts), 'report')}`),
    counts.map((count, verdict) => count > 0 && h('rect', {
      class: `verdict-${verdict}`, x: index + 0.1, width: 0.8, y: axisMaximum - sumCounts(counts.slice(0, verdict + 1)), height: count,
    }))));
  return h('section', { class: 'card stack' },
    h('h2', {}, formatCount(sumCounts(totals), 'report')),
    h('div', { class: 'chart' },
      h('div', { class: 'y-axis' }, [axisMaximum, axisMaximum / 2, 0].map((value) => h('small', {}, value.toLocaleString('en')))),
      h('svg', { role: 'img', 'aria-label': 'Reports over time. The table below has the numbers.',
        viewBox: `0 0 ${intervals.length} ${axisMaximum}`, preserveAspectRatio: 'none' }, bars),
      h('div', { class: 'x-axis' }, h('small', {}, intervals[0]?.label), h('small', {}, 'Now'))),
    h('ul', { class: 'legend' }, verdictLabels.map((label, verdict) => h('li', { class: `verdict-${verdict}` },
      `${label} `, h('strong', {}, sumCounts(intervals.map(({ counts }) => counts[verdict] ?? 0)).toLocaleString('en'))))));
}
