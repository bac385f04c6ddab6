// Loads the state, and changes it. The page never edits its copy of the profile: it loads it again.

import { focusElement } from '../shared/dom.js';
import { setLanguage } from '../shared/locale.js';
import { closeDialogs, renderPage, showToast } from '../shared/page.js';
import { coalesceCalls } from '../shared/rpc.js';
import { callMethod } from './api.js';
import { loadDrafts } from './drafts.js';
import { isFollowingNewest, isMemberActive, listVisibleMessageIds, scrollToMessage } from './scroll.js';
import { refreshSearch } from './search.js';
import { createEmptyOverview, findConversation, state } from './state.js';
/** @import { Caller, Preferences } from './api.js' */
/** @import { View } from './state.js' */

const refreshIntervalMs = 80;

/** Counts navigations, so that a slow one cannot replace a later one. */
let navigationCount = 0;

/** Returns a function that tells whether a navigation has started since. A slow action must not replace that with its own. */
export function watchNavigation() {
  const navigation = navigationCount;
  return () => navigation !== navigationCount;
}

export const refreshState = coalesceCalls(async () => {
  // The details come first. A change that they no longer list as pending is then in the overview.
  const detailsChat = state.chat;
  const details = detailsChat?.details && await callMethod('getDetails', { conversation_id: detailsChat.id }).catch(() => undefined); // The chat may be gone.
  const overview = await callMethod('getOverview', {});
  await dropDeletedQuotes();
  const { chat } = state;
  if (chat && overview.conversations.some(({ id }) => id === chat.id)) {
    chat.history = await callMethod('getHistory', { conversation_id: chat.id, anchor_ids: isFollowingNewest() ? [] : listVisibleMessageIds() });
    if (chat === detailsChat) chat.details &&= details ?? chat.details;
  } else if (chat) {
    delete state.drafts[chat.id];
    state.chat = null;
    state.view = 'home';
  }
  state.overview = overview;
  state.isLoaded = true;
  renderPage();
  void markVisibleRead();
  void refreshSearch().catch(() => {}); // The event stream reports a lost connection.
  // Deleting a conversation erases its stored draft, without has_draft_change.
  if (Object.entries(state.drafts).some(([id, { text }]) => text && !findConversation(id))) void loadDrafts().catch(() => {});
}, refreshIntervalMs);

/** Without the hush process, the profile is locked and no timer runs. So the page keeps only the texts that it alone has. */
export function unloadState() {
  Object.assign(state, { isLoaded: false, overview: createEmptyOverview(), chat: null, view: 'home', query: '', searchResults: null });
  for (const draft of Object.values(state.drafts)) draft.replyTo = undefined;
  navigationCount++;
  closeDialogs();
  showToast('');
}

/** Removes the quotes whose messages have disappeared or were deleted. */
async function dropDeletedQuotes() {
  const drafts = Object.values(state.drafts);
  const message_ids = drafts.flatMap(({ replyTo }) => replyTo?.id ?? []);
  if (message_ids.length === 0) return;
  const deletedIds = await callMethod('findDeletedMessages', { message_ids });
  for (const draft of drafts) {
    if (draft.replyTo && deletedIds.includes(draft.replyTo.id)) draft.replyTo = undefined;
  }
}

/** @type {Caller} Calls a method, and resolves once the page shows its effect. */
export const applyChange = async (method, parameters) => {
  const result = await callMethod(method, parameters);
  await refreshState().catch(() => {}); // The change is saved. The event stream reports a lost connection.
  return result;
};

/** Marking starts disappearing-message timers, so it needs a message on the screen of an active member. */
export const markVisibleRead = coalesceCalls(async () => {
  const { chat } = state;
  if (!chat || !findConversation(chat.id)?.unread_count || !isMemberActive()) return;
  const { messages } = chat.history;
  const visibleIds = listVisibleMessageIds(), lastVisibleId = visibleIds.at(-1);
  const firstVisibleIndex = messages.findIndex(({ id }) => id === visibleIds[0]);
  // A late disappearing text can be inserted above the screen, before texts that are read. Marking would start its timer.
  const firstTimedIndex = messages.findIndex(({ is_unread, timer_seconds }) => is_unread && timer_seconds);
  const lastReadIndex = messages.findLastIndex(({ direction, is_unread }) => direction === 'in' && !is_unread);
  const hasLateText = firstTimedIndex >= 0 && firstTimedIndex < Math.min(lastReadIndex, firstVisibleIndex);
  const firstUnreadIndex = messages.findIndex(({ is_unread, timer_seconds }, index) =>
    is_unread && !(hasLateText && timer_seconds && index < firstVisibleIndex));
  if (lastVisibleId && firstUnreadIndex >= 0 && firstUnreadIndex <= messages.findIndex(({ id }) => id === lastVisibleId)) {
    // It fails if that message has just disappeared. The next refresh then repeats it.
    await callMethod('markRead', { conversation_id: chat.id, id: lastVisibleId, first_id: hasLateText ? visibleIds[0] : '' }).catch(() => {});
  }
}, 250);

/**
 * A history entry. It is not part of the URL, which browsers synchronize and suggest.
 * @typedef {{view: View, routeKey?: string}} Route
 */

/** Returns the history entry. A conversation that no longer exists gives the home view. */
function readRoute() {
  const { view, routeKey } = /** @type {Route} */ (history.state ?? { view: 'home' });
  const id = state.overview.conversations.find(({ route_key }) => route_key === routeKey)?.id;
  return { view: view === 'conversation' && !id ? 'home' : view, id };
}

/** Adds a history entry, unless the current one is for the open view. */
function pushRoute() {
  const { view, id } = readRoute();
  if (view !== state.view || id !== state.chat?.id) history.pushState({ view: state.view, routeKey: findConversation(state.chat?.id)?.route_key }, '');
}

/** Opens the history entry's view, after a reload, Back or Forward. */
export async function restoreRoute() {
  const { view, id } = readRoute();
  closeDialogs();
  if (id) await openConversation(id);
  else openView(view);
}

/** @param {View} view */
export function openView(view) {
  const previousId = state.chat?.id ?? state.view;
  navigationCount++;
  state.view = view;
  state.chat = null;
  pushRoute();
  showToast('');
  focusElement(view === 'home' ? `[data-target="${previousId}"]` : 'main h1');
}

/**
 * @param {string} id
 * @param {string} [messageId] The message to show: '' for the newest, and by default the first unread one.
 */
export async function openConversation(id, messageId) {
  const navigation = ++navigationCount;
  const firstUnreadId = findConversation(id)?.first_unread_id;
  const targetId = messageId ?? firstUnreadId;
  const history = await callMethod('getHistory', { conversation_id: id, anchor_ids: targetId ? [targetId] : [] });
  if (navigation !== navigationCount) return;
  state.view = 'conversation';
  state.chat = { id, history, firstUnreadId };
  pushRoute();
  renderPage();
  scrollToMessage(targetId);
  if (messageId) focusElement(`[data-message="${messageId}"]`);
  else focusElement(findConversation(id)?.can_send ? '#composer' : 'main h1');
  void refreshState();
}

/** @param {Preferences} preferences */
export function applyPreferences({ language, theme }) {
  setLanguage(language);
  document.documentElement.dataset.theme = theme;
  renderPage();
}

/** @param {Partial<Preferences>} changes */
export async function savePreferences(changes) {
  if (!state.session) return;
  applyPreferences(Object.assign(state.session.preferences, changes));
  // Another tab may have saved other preferences since this one loaded them.
  const { preferences } = await callMethod('getSession', {});
  await callMethod('setPreferences', { ...preferences, ...changes });
}
