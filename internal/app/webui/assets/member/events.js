// Follows the client's events, and notifies the member. Nothing here may change the slot schedule:
// the entry would see that a message had arrived.

import { announceText, renderPage, showToast } from '../shared/page.js';
import { CallError, followStream, isTransportCode, waitMilliseconds } from '../shared/rpc.js';
import { isolateText } from '../shared/text.js';
import { callMethod } from './api.js';
import { loadDrafts, saveDrafts } from './drafts.js';
import { showOpenedLink } from './home.js';
import { describeMember, getSenderName } from './names.js';
import { findConversation, state } from './state.js';
import { applyPreferences, refreshState, restoreRoute, unloadState } from './store.js';
import { strings } from './strings/index.js';
/** @import { ClientEvent, EventBatch, OverviewList } from './api.js' */

const reconnectDelayMs = 1000;
/** A process that does not answer for this long after the end of its event stream counts as stopped. */
const stopTimeoutMs = 2000;
/** An offline client deletes expired messages only when it is called, and dates change with no event. */
const idleRefreshIntervalMs = 15_000;
/** @type {Record<string, OverviewList[]>} The lists that an event changes, besides the conversation that it names. */
const listsByEventKind = {
  message_received: ['requests'], conversation: ['requests'], links: ['links'], notices: ['notices'], report: ['reports'],
};

/** Loads the session, and follows its events if the profile is open. */
export async function loadSession() {
  state.session = await callMethod('getSession', {});
  applyPreferences(state.session.preferences);
  if (state.session.phase !== 'open') return;
  await Promise.all([loadDrafts(), refreshState()]);
  void followEvents();
  if (history.state) await restoreRoute().catch(() => {}); // The event stream reports a lost connection.
  showOpenedLink();
}

/** @param {unknown} error */
export function showDisconnection(error) {
  state.disconnection = error instanceof CallError && isTransportCode(error.code) ? error.code : 'disconnected';
  renderPage();
}

async function followEvents() {
  const refreshVisiblePage = () => state.disconnection || document.hidden || refreshState();
  setInterval(refreshVisiblePage, idleRefreshIntervalMs);
  document.addEventListener('visibilitychange', refreshVisiblePage);
  for (;;) {
    let isConnected = false;
    await followStream('watchEvents', (message) => {
      const { events, has_draft_change, has_profile_change } = /** @type {EventBatch} */ (message);
      if (!isConnected) {
        isConnected = true;
        state.disconnection = '';
        void (state.isLoaded ? refreshState() : refreshState().then(restoreRoute));
        void saveDrafts();
      }
      if (has_draft_change) void loadDrafts().catch(() => {}); // The stream reports a lost connection.
      if (has_profile_change) void refreshState();
      if (events) void handleEvents(events);
    });
    if (!state.disconnection) showDisconnection(null);
    const stopTimer = setTimeout(unloadState, stopTimeoutMs);
    await callMethod('getSession', {}).catch((error) => { // A WebSocket does not tell why it was refused.
      showDisconnection(error);
      unloadState();
    });
    clearTimeout(stopTimer);
    await waitMilliseconds(reconnectDelayMs);
  }
}

/** @param {ClientEvent[]} events */
async function handleEvents(events) {
  state.status = events.findLast(({ status }) => status)?.status ?? state.status;
  if (events.every(({ status }) => status)) return renderPage();

  const previousRequestCount = state.overview.request_count;
  await refreshState({
    lists: events.flatMap(({ kind }) => listsByEventKind[kind] ?? []),
    conversationIds: events.flatMap(({ conversation_id }) => conversation_id ?? []),
  });
  const message = events.findLast(({ kind }) => kind === 'message_received')?.message;
  if (message) {
    const sender = findConversation(message.conversation_id)?.is_group ? describeMember(getSenderName(message), message.sender) : isolateText(getSenderName(message));
    announceText(message.conversation_id === state.chat?.id ? `${sender}: ${isolateText(message.text)}` : strings.messageFrom(sender));
    showNotification(strings.newMessage);
  } else if (state.overview.request_count > previousRequestCount) {
    announceText(strings.newRequest);
    showNotification(strings.newRequest);
  }
  if (events.some(({ report }) => report?.resolution)) showToast(strings.reportResolved);
}

export function areNotificationsEnabled() {
  return 'Notification' in window && Notification.permission === 'granted' && !state.session?.preferences.is_muted;
}

/** @param {string} body It names nobody and quotes nothing, because the operating system stores it. */
function showNotification(body) {
  if (areNotificationsEnabled() && !document.hasFocus()) new Notification('Hush', { body, tag: 'hush' }).onclick = () => window.focus();
}
