// The state that all views share, and its loading.

import { focusElement } from '../shared/dom.js';
import { describeError, renderPage, showToast } from '../shared/page.js';
import { CallError, coalesceCalls } from '../shared/rpc.js';
import { callMethod } from './api.js';
/** @import { Content } from '../shared/dom.js' */
/** @import { IconName } from '../shared/icons.js' */
/** @import { Caller, Summary } from './api.js' */

/**
 * @typedef {object} View
 * @property {string} title
 * @property {IconName} icon
 * @property {() => Promise<unknown>} [loadData]
 * @property {() => Content} renderContent
 * @property {() => Content} [renderControls] Appears beside the title.
 * @property {boolean} [isPolled] Whether loadData is cheap enough to repeat.
 */

export const state = {
  summary: /** @type {Summary | null} */ (null),
  view: /** @type {View | null} */ (null),
  /** Why the last load failed, or ''. */
  failure: '',
};

/** Whether the view needs a load even if it is not polled. */
let isViewStale = false;

export const pollState = coalesceCalls(async () => {
  const includesView = isViewStale || state.view?.isPolled;
  isViewStale = false;
  try {
    state.summary = await callMethod('getSummary', {});
    if (includesView) await state.view?.loadData?.();
    state.failure = '';
  } catch (error) {
    if (!(error instanceof CallError)) throw error;
    state.failure = describeError(error);
    isViewStale = true;
  }
  renderPage();
}, 0);

export function refreshState() {
  isViewStale = true;
  return pollState();
}

/** @type {Caller} Calls a method, and resolves once the page shows its effect. */
export const applyChange = (method, parameters) => callMethod(method, parameters).then(async (result) => {
  await refreshState();
  return result;
});

/** @param {View} view */
export function openView(view) {
  state.view = view;
  showToast('');
  focusElement('main h1');
  return refreshState();
}

/** Returns moderation's agreed time, in Unix milliseconds. This computer's clock decides nothing. */
export function getCurrentTime() {
  return Number(state.summary?.now_unix_ms);
}
