// Follows the client's events, and notifies the member. Nothing here may change the slot schedule:
// the entry would see that a message had arrived.

import { announceText, renderPage, showToast } from '../shared/page.js';
import { CallError, followStream, isClientInPage, isTransportCode, waitMilliseconds } from '../shared/rpc.js';
import { isolateText } from '../shared/text.js';
import { callMethod } from './api.js';
import { loadDrafts, saveDrafts } from './drafts.js';
import { showOpenedLink } from './home.js';
import { summarizeMessage } from './message_summary.js';
import { describeMember, getSenderName, showsSenderId } from './names.js';
import { resumeRecorder } from './recorder.js';
import { handOverLink } from './opened_link.js';
import { findConversation, hasUnsentWork, state } from './state.js';
import { applyPreferences, refreshState, restoreRoute, unloadState, watchNavigation } from './store.js';
import { strings } from './strings/index.js';
import { touchQuery } from './touch.js';
/** @import { ClientEvent, EventBatch, OverviewList, Session, Status } from './api.js' */

const reconnectDelayMs = 1000;
/** A process that does not answer for this long after the end of its event stream counts as stopped. */
const stopTimeoutMs = 2000;
/** Most messages leave sooner, and cause no warning. */
const unsentDelayMs = 1000;
const idleRefreshIntervalMs = 15_000;
const movedPollIntervalMs = 2000;
/** @type {Record<string, OverviewList[]>} The lists that an event changes, besides the conversation that it names. */
const listsByEventKind = {
  message_received: ['requests'], conversation: ['requests'], links: ['links'], notices: ['notices'], report: ['reports'],
};

let isFollowing = false;
let unsentTimer = 0;

/** Loads the session, and shows the profile if it is open. */
export async function loadSession() {
  const session = await callMethod('getSession', {});
  const wasOpen = state.session?.phase === 'open';
  applySession(session);
  if (session.phase === 'screen_locked') void followEvents();
  if (session.phase !== 'open' || wasOpen) return;
  await Promise.all([loadDrafts(), loadStateAndRoute()]).finally(() => void followEvents()); // After a failure, the stream says why.
  void saveDrafts();
  showOpenedLink();
  resumeRecorder();
}

/** The chat list takes clicks as soon as it is rendered, so nothing is awaited between that and the restoration of the route. */
async function loadStateAndRoute() {
  const hasRoute = Boolean(history.state), hasNavigated = watchNavigation();
  await refreshState();
  if (hasRoute && !hasNavigated()) await restoreRoute().catch(ignoreCallError); // The event stream reports a lost connection.
}

/** @param {Session} session */
function applySession(session) {
  const wasOpen = state.session?.phase === 'open';
  state.session = session;
  if (wasOpen && session.phase !== 'open') unloadState();
  applyPreferences(session.preferences);
}

/** An offline client deletes expired messages only when it is called, and dates change with no event. */
export function watchIdleTime() {
  const refreshVisiblePage = () => state.isLoaded && !state.disconnection && !document.hidden && refreshState().catch(ignoreCallError);
  setInterval(refreshVisiblePage, idleRefreshIntervalMs);
  // Another tab can cancel or finish a move, and no event stream runs meanwhile.
  setInterval(() => state.session?.phase === 'moved' && !document.hidden && loadSession().catch(ignoreCallError), movedPollIntervalMs);
  document.addEventListener('visibilitychange', refreshVisiblePage);
}

/** @param {unknown} error */
export function showDisconnection(error) {
  state.disconnection = error instanceof CallError && isTransportCode(error.code) ? error.code : 'disconnected';
  if (state.disconnection === 'other_tab') handOverLink();
  renderPage();
}

/** It ends once the profile has moved or was erased. */
async function followEvents() {
  if (isFollowing) return;
  for (isFollowing = true; isFollowing;) {
    let isConnected = false;
    await followStream('watchEvents', (message) => {
      state.disconnection = '';
      handleBatch(/** @type {EventBatch} */ (message), !isConnected);
      isConnected = true;
    });
    if (!state.disconnection) showDisconnection(null);
    const stopTimer = setTimeout(unloadState, stopTimeoutMs);
    const session = await callMethod('getSession', {}).catch((error) => { // A WebSocket does not tell why it was refused.
      showDisconnection(error);
      unloadState();
    });
    clearTimeout(stopTimer);
    if (session && session.phase !== 'open' && session.phase !== 'screen_locked') {
      Object.assign(state, { disconnection: '', drafts: {}, status: null });
      isFollowing = false;
      return applySession(session);
    }
    await waitMilliseconds(reconnectDelayMs);
  }
}

/**
 * @param {EventBatch} batch
 * @param {boolean} isFirst The page has missed the events before it.
 */
function handleBatch({ events = [], has_draft_change, has_profile_change, is_locked = false }, isFirst) {
  const status = events.findLast((event) => event.status)?.status;
  if (status) applyStatus(status);
  // The stream reports a lost connection or a lock, so a failed load needs no message.
  if (is_locked !== (state.session?.phase === 'screen_locked') || has_profile_change) void loadSession().catch(ignoreCallError);
  if (is_locked && events.some(({ kind }) => kind === 'message_received')) showNotification(strings.newMessage);
  else if (is_locked && events.some(({ kind }) => kind === 'unread_edit')) showNotification(strings.messageEdited);
  if (is_locked || state.session?.phase !== 'open') return;
  if (isFirst) void (state.isLoaded ? refreshState() : loadStateAndRoute()).catch(ignoreCallError);
  if (isFirst) void saveDrafts();
  if (has_draft_change) void loadDrafts().catch(ignoreCallError);
  if (has_profile_change) void refreshState().catch(ignoreCallError);
  if (events.length > 0) void handleEvents(events).catch(ignoreCallError);
}

/** @param {unknown} error */
function ignoreCallError(error) {
  if (!(error instanceof CallError)) throw error;
}

/** @param {Status} status */
function applyStatus(status) {
  state.isReinstated = !status.is_suspended && (state.isReinstated || Boolean(state.status?.is_suspended));
  state.status = status;
  if (state.session) state.session.preferences.lock_seconds = status.lock_seconds; // A restore can recover it later.
  if (hasUnsentWork()) {
    unsentTimer ||= setTimeout(() => {
      state.isOutboxDelayed = true;
      renderPage();
    }, unsentDelayMs);
  } else {
    clearTimeout(unsentTimer);
    unsentTimer = 0;
    state.isOutboxDelayed = false;
  }
}

/** @param {ClientEvent[]} events */
async function handleEvents(events) {
  if (events.every(({ status }) => status)) return renderPage();

  const previousRequestCount = state.overview.request_count;
  await refreshState({
    lists: events.flatMap(({ kind }) => listsByEventKind[kind] ?? []),
    conversationIds: events.flatMap(({ conversation_id }) => conversation_id ?? []),
  });
  const message = events.findLast(isAnnounced)?.message;
  if (message) {
    const sender = describeMember(getSenderName(message), showsSenderId(message) ? message.sender : '');
    const summary = isolateText(summarizeMessage(message));
    announceText(message.conversation_id === state.chat?.id ? `${sender}: ${summary}` : strings.messageFrom(sender));
    showNotification(strings.newMessage);
  } else if (events.some(({ kind, conversation_id }) => kind === 'unread_edit' && !findConversation(conversation_id)?.is_muted)) {
    announceText(strings.messageEdited);
    showNotification(strings.messageEdited);
  }
  if (state.overview.request_count > previousRequestCount) {
    showToast(strings.newRequest); // A dialog, or a phone's open view, covers the count in the chat list.
    if (!message) showNotification(strings.newRequest);
  }
  if (events.some(({ report }) => report?.resolution)) showToast(strings.reportResolved);
}

/** @param {ClientEvent} event A muted chat announces only mentions, unless it is open. */
function isAnnounced({ kind, conversation_id, message }) {
  const isMuted = findConversation(conversation_id)?.is_muted && !(conversation_id === state.chat?.id && document.hasFocus());
  return kind === 'message_received' && (!isMuted || message?.mentions_me);
}

/** A phone suspends the page, and Android refuses a notification that has no service worker. */
export function supportsNotifications() {
  return 'Notification' in window && !(isClientInPage && touchQuery.matches);
}

export function areNotificationsEnabled() {
  return supportsNotifications() && Notification.permission === 'granted' && !state.session?.preferences.is_muted;
}

/** @param {string} body It names nobody and quotes nothing, because the operating system stores it. */
function showNotification(body) {
  if (areNotificationsEnabled() && !document.hasFocus()) new Notification('Hush', { body, tag: 'hush' }).onclick = () => window.focus();
}
