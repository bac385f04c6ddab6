// The state that all views share, its loading, and navigation.

import { closeDialogs, describeError, focusElement, renderPage, showToast } from '../shared/page.js';
import { CallError, coalesceCalls } from '../shared/rpc.js';
import { callMethod } from './api.js';
/** @import { Content } from '../shared/vendor/preact.js' */
/** @import { IconName } from '../shared/icons.js' */
/** @import { Caller, Summary } from './api.js' */

/**
 * @typedef {object} View
 * @property {string} title
 * @property {IconName} icon
 * @property {() => boolean} [isAllowed] Without it, every moderator has the view, and no inviter.
 * @property {() => number} [countWaiting] Appears in the navigation.
 * @property {() => Promise<unknown>} [loadData] Runs after navigation and after a change.
 * @property {() => Promise<unknown>} [pollData] Runs after loadData, and periodically.
 * @property {() => Content} renderContent
 * @property {() => Content} [renderControls] Appears beside the title.
 */

/**
 * What the moderator has opened. It is the tab's history.state, and not part of the URL, which
 * browsers synchronize and suggest.
 * @typedef {object} Route
 * @property {string} viewTitle
 * @property {string} [query]
 * @property {string} [filterName]
 * @property {string} [category] A reportwire.Category in decimal, or '0'.
 * @property {string} [age] The name of a filter by age.
 * @property {string} [caseId] undefined selects the list's first case, and '' selects none.
 * @property {Record<string, number>} [pageIndexes] The current page of each list.
 */

/** @type {Route} */
const defaultRoute = { viewTitle: 'Queue' };

export const state = {
  summary: /** @type {Summary | null} */ (null),
  views: /** @type {View[]} */ ([]),
  route: /** @type {Route} */ (history.state ?? defaultRoute),
  /** It changes whenever a view must discard what was typed into it. */
  visitCount: 0,
  /** Why the last load failed, or ''. */
  failure: '',
};

/** Whether the next poll includes loadData. */
let isViewStale = true;

export function isInviter() {
  return Number(state.summary?.moderator.invite_quota) > 0;
}

/** Returns the views that the credential allows, which are none while moderation has not accepted it. */
export function listViews() {
  if (!state.summary) return [];
  return state.views.filter((view) => view.isAllowed?.() ?? !isInviter());
}

export function getView() {
  const views = state.summary ? listViews() : state.views;
  return views.find(({ title }) => title === state.route.viewTitle) ?? views[0];
}

export const pollState = coalesceCalls(async () => {
  const includesLoad = isViewStale;
  isViewStale = false;
  try {
    state.summary = await loadSummary();
    const view = getView();
    if (includesLoad) await view?.loadData?.();
    await view?.pollData?.();
    state.failure = '';
  } catch (error) {
    if (!(error instanceof CallError)) throw error;
    state.failure = describeError(error);
    if (error.code === 'disconnected' || error.code === 'unauthorized') { // The program has stopped, so no case stays on the screen.
      state.summary = null;
      closeDialogs();
    }
    isViewStale = true;
  }
  renderPage();
}, 0);

/** Once the credential is revoked, a reload discards everything that the page has received. */
async function loadSummary() {
  try {
    return await callMethod('getSummary', {});
  } catch (error) {
    if (state.summary && error instanceof CallError && error.code === 'PermissionDenied') {
      history.replaceState(null, '');
      location.reload();
    }
    throw error;
  }
}

export function refreshState() {
  isViewStale = true;
  return pollState();
}

/** @type {Caller} Calls a method, and resolves once the page shows its effect. */
export const applyChange = (method, parameters) => callMethod(method, parameters).then(async (result) => {
  await refreshState();
  return result;
});

/** @param {Partial<Route>} changes They do not add a history entry. */
export function replaceRoute(changes) {
  state.route = { ...state.route, ...changes };
  history.replaceState(state.route, '');
}

/** @param {Route} route */
function pushRoute(route) {
  history.pushState(route, '');
  state.route = route;
}

/** @param {Partial<Route>} changes A step within the current view. */
export function navigateTo(changes) {
  pushRoute({ ...state.route, ...changes });
  renderPage();
  return refreshState();
}

/** @param {Route} route */
export function openView(route) {
  pushRoute(route);
  return showRoute();
}

function showRoute() {
  state.visitCount++;
  showToast('');
  focusElement('main h1');
  return refreshState();
}

addEventListener('popstate', () => {
  state.route = history.state ?? defaultRoute;
  closeDialogs();
  void showRoute();
});

/** Returns moderation's agreed time, in Unix milliseconds. This computer's clock decides nothing. */
export function getCurrentTime() {
  return Number(state.summary?.now_unix_ms);
}
