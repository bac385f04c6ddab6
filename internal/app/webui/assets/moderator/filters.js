// The filters by category and age, which the queue and the list of cases share.

import { renderSelect } from '../shared/controls.js';
import { categories } from './labels.js';
import { navigateTo, state } from './store.js';
/** @import { CaseFilter } from './api.js' */
/** @import { Route } from './store.js' */

const secondsPerHour = 3600;

/** @type {Record<string, CaseFilter>} */
const ageFilters = {
  Any: {},
  'Under 1 hour': { max_age_seconds: secondsPerHour },
  'Under 1 day': { max_age_seconds: 24 * secondsPerHour },
  'Over 1 day': { min_age_seconds: 24 * secondsPerHour },
  'Over 2 days': { min_age_seconds: 48 * secondsPerHour },
  'Over 3 days': { min_age_seconds: 72 * secondsPerHour },
};

/** @returns {CaseFilter} */
export function getCaseFilter() {
  return { category: Number(state.route.category ?? 0), ...ageFilters[state.route.age ?? 'Any'] };
}

export function hasCaseFilter() {
  return Object.values(getCaseFilter()).some(Boolean);
}

/** @param {(changes: Partial<Route>) => unknown} applyFilter */
export function renderCaseFilters(applyFilter = (changes) => navigateTo({ ...changes, caseId: undefined, pageIndexes: {} })) {
  /** @type {[string, string][]} */
  const categoryOptions = Object.entries(categories).map(([value, [label]]) => [value, label]);
  return [
    renderSelect('Category', state.route.category ?? '0', [['0', 'Any'], ...categoryOptions.reverse()],
      (category) => applyFilter({ category })),
    renderSelect('Waiting for', state.route.age ?? 'Any', Object.keys(ageFilters).map((name) => [name, name]),
      (age) => applyFilter({ age })),
  ];
}
