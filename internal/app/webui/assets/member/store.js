// Loads the state, and changes it. The page never edits its copy of the profile: it loads it again.

import { setLanguage } from '../shared/locale.js';
import { closeDialogs, focusElement, renderPage, showToast } from '../shared/page.js';
import { coalesceCalls } from '../shared/rpc.js';
import { callMethod } from './api.js';
import { clearNames, hasStaleNames, loadGroupNames, recordHistoryNames, recordOverviewNames } from './confusable_names.js';
import { finishDialogEntryRemoval, isDialogEntryRemovalPending, updateDialogEntry } from './dialog_history.js';
import { loadDrafts } from './drafts.js';
import { isMemberActive, listAnchorIds, listVisibleMessageIds, scrollToMessage } from './scroll.js';
import { refreshSearch } from './search.js';
import { clearShownMessages, refreshShownMessages } from './shown_messages.js';
import { createEmptyOverview, findConversation, state } from './state.js';
import { phoneWidthQuery, touchQuery } from './touch.js';
/** @import { Caller, History, Overview, OverviewList, Preferences } from './api.js' */
/** @import { Chat, View } from './state.js' */

const refreshIntervalMs = 80;
const minRowHeightPixels = 30;
/** The time of a render is proportional to its new rows, so scrolling adds at most this many on each side. */
const scrollStepRowCount = 10;

/** Counts navigations, so that a slow one cannot replace a later one. */
let navigationCount = 0;
/** Counts the calls of unloadState, so that a load in progress cannot undo one. */
let unloadCount = 0;

/** The last call of openConversation, until its history has loaded. */
let opening = { id: '', navigation: -1 };

/** Returns the ID of the chat that is about to replace the view, if any. */
export function findOpeningChatId() {
  return opening.navigation === navigationCount && opening.id !== state.chat?.id ? opening.id : undefined;
}

/** Returns a function that tells whether a navigation has started since. A slow action must not replace that with its own. */
export function watchNavigation() {
  const navigation = navigationCount;
  return () => navigation !== navigationCount;
}

/**
 * The parts of the state to load again. A conversation includes its history and details, if it is open.
 * @typedef {{all?: boolean, history?: boolean, lists?: OverviewList[], conversationIds?: string[]}} StaleParts
 */
const createStaleParts = () => ({
  all: false, history: false, lists: new Set(/** @type {OverviewList[]} */ ([])), conversationIds: new Set(/** @type {string[]} */ ([])),
});
let stale = createStaleParts();

/** @param {StaleParts} parts Resolves once the page shows them. */
export function refreshState({ all = false, history = false, lists = [], conversationIds = [] } = { all: true }) {
  stale.all ||= all;
  stale.history ||= history;
  for (const list of lists) stale.lists.add(list);
  for (const id of conversationIds) stale.conversationIds.add(id);
  return loadStaleParts();
}

const loadStaleParts = coalesceCalls(async () => {
  const parts = stale;
  stale = createStaleParts();
  parts.all ||= !state.isLoaded;
  try {
    await loadParts(parts);
  } catch (error) {
    stale.all = true;
    throw error;
  }
}, refreshIntervalMs);

/** @param {typeof stale} parts */
async function loadParts(parts) {
  const generation = unloadCount;
  const isStale = (/** @type {string} */ id) => parts.all || parts.conversationIds.has(id);
  const hasMessageChange = parts.all || parts.conversationIds.size > 0;
  // The details come first. A change that they no longer list as pending is then in the overview. They fail if the chat is gone.
  const detailsChat = state.chat;
  const details = detailsChat?.details && isStale(detailsChat.id) &&
    await callMethod('getDetails', { conversation_id: detailsChat.id }).catch(() => undefined);
  const overview = await loadOverview(parts);
  if (hasMessageChange) await refreshShownMessages();
  const { chat } = state;
  if (chat && !overview.conversations.some(({ id }) => id === chat.id)) {
    delete state.drafts[chat.id];
    state.chat = null;
    state.view = 'home';
  } else if (chat && (parts.history || isStale(chat.id))) {
    await loadHistory(chat, isStale(chat.id) ? Infinity : scrollStepRowCount);
    if (chat === detailsChat) chat.details &&= details || chat.details;
  }
  if (generation !== unloadCount) return;
  state.overview = overview;
  recordOverviewNames();
  if (chat) recordHistoryNames(chat.id, chat.history);
  state.isLoaded = true;
  renderPage();
  for (const group of overview.conversations.filter(hasStaleNames)) void loadGroupNames(group).then(renderPage, () => {});
  void markVisibleRead();
  if (hasMessageChange) void refreshSearch().catch(() => {}); // The event stream reports a lost connection.
  // Deleting a conversation erases its stored draft, without has_draft_change.
  if (Object.entries(state.drafts).some(([id, { text }]) => text && !findConversation(id))) void loadDrafts().catch(() => {});
}

/**
 * @param {typeof stale} parts
 * @returns {Promise<Overview>}
 */
async function loadOverview({ all, lists, conversationIds }) {
  if (!all && lists.size + conversationIds.size === 0) return state.overview;
  const { conversation_ids, conversations: changed, ...loaded } =
    await callMethod('getOverview', { is_partial: !all, lists: [...lists], conversation_ids: [...conversationIds] });
  const byId = new Map([...state.overview.conversations, ...changed].map((conversation) => [conversation.id, conversation]));
  // A conversation that is missing here has an event on its way.
  const overview = { ...state.overview, ...loaded, conversations: conversation_ids.flatMap((id) => byId.get(id) ?? []) };
  if (!all && describeNames(overview) !== describeNames(state.overview)) void refreshState().catch(() => {});
  return overview;
}

/** @param {Overview} overview Its contacts' names and its blocks also appear in other conversations, whose events do not announce that. */
function describeNames({ conversations, blocked }) {
  const contacts = conversations.filter(({ member }) => member).map(({ id, name, display_name }) => [id, name, display_name]);
  return JSON.stringify([contacts.sort(), blocked]);
}

/**
 * @param {string} conversation_id
 * @param {string[]} anchor_ids
 */
function fetchHistory(conversation_id, anchor_ids) {
  return callMethod('getHistory', { conversation_id, anchor_ids, screen_row_count: Math.ceil(innerHeight / minRowHeightPixels) });
}

/**
 * Returns history with at most maxNewRowCount messages before, and as many after, those that it shares with previous.
 * @param {History} history
 * @param {History} previous
 * @param {number} maxNewRowCount
 * @returns {History}
 */
function trimHistory(history, previous, maxNewRowCount) {
  const previousIds = new Set(previous.messages.map(({ id }) => id));
  const isShared = history.messages.map(({ id }) => previousIds.has(id));
  if (!isShared.includes(true)) return history;
  const startIndex = Math.max(isShared.indexOf(true) - maxNewRowCount, 0), endIndex = isShared.lastIndexOf(true) + 1 + maxNewRowCount;
  const isEndTrimmed = endIndex < isShared.length;
  return {
    ...history, messages: history.messages.slice(startIndex, endIndex),
    events: history.events.filter(({ before_id }) => before_id || !isEndTrimmed),
    has_earlier: history.has_earlier || startIndex > 0, has_later: history.has_later || isEndTrimmed,
  };
}

/**
 * @param {Chat} chat An unchanged message keeps its identity, so that its row is not rendered again.
 * @param {number} maxNewRowCount
 */
async function loadHistory(chat, maxNewRowCount) {
  const fetched = await fetchHistory(chat.id, listAnchorIds());
  const history = trimHistory(fetched, chat.history, maxNewRowCount);
  const previous = new Map(chat.history.messages.map((message) => [JSON.stringify(message), message]));
  chat.history = { ...history, messages: history.messages.map((message) => previous.get(JSON.stringify(message)) ?? message) };
}

/** When the screen locks or the client stops, the page keeps only the texts that it alone has. */
export function unloadState() {
  Object.assign(state, { isLoaded: false, overview: createEmptyOverview(), chat: null, view: 'home', query: '', searchResults: null });
  state.newPassphrase = '';
  for (const draft of Object.values(state.drafts)) draft.replyTo = undefined;
  navigationCount++;
  unloadCount++;
  clearNames();
  clearShownMessages();
  closeDialogs();
  showToast('');
}

/** @type {Caller} Calls a method, and resolves once the page shows its effect. */
export const applyChange = async (method, parameters) => {
  const result = await callMethod(method, parameters);
  await refreshState().catch(() => {}); // The change is saved. The event stream reports a lost connection.
  return result;
};

/** Marking starts disappearing-message timers, so it names the versions that are on the screen of an active member. */
export const markVisibleRead = coalesceCalls(async () => {
  const { chat } = state;
  const conversation = findConversation(chat?.id);
  if (!chat || !conversation?.unread_count || !isMemberActive()) return;
  const { messages } = chat.history;
  const visibleIds = listVisibleMessageIds(), lastVisibleId = visibleIds.at(-1);
  const shown = messages.filter(({ id, is_unread }) => is_unread && visibleIds.includes(id)).map(({ id, edit_id }) => ({ id, edit_id }));
  // A message above the screen is marked too, unless it disappears, or has an edit in a chat that is not muted.
  const hasSkippedMessage = messages.slice(0, Math.max(messages.findIndex(({ id }) => id === lastVisibleId), 0))
    .some(({ is_unread, timer_seconds, has_unread_edit }) => is_unread && !timer_seconds && (!has_unread_edit || conversation.is_muted));
  if (lastVisibleId && (shown.length > 0 || hasSkippedMessage)) {
    // It fails if the last message has just disappeared. The next refresh then repeats it.
    await callMethod('markRead', { conversation_id: chat.id, id: lastVisibleId, shown }).catch(() => {});
  }
}, 250);

/**
 * A history entry. It is not part of the URL, which browsers synchronize and suggest.
 * @typedef {{view: View, routeKey?: string, depth?: number}} Route The depth is its distance from an entry of the home view, if known.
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
  if (isDialogEntryRemovalPending() || (view === state.view && id === state.chat?.id)) return;
  const depth = state.view === 'home' ? 0 : (history.state?.depth ?? 0) + 1;
  const route = { view: state.view, routeKey: findConversation(state.chat?.id)?.route_key, depth };
  if (history.state?.isDialog) history.replaceState(route, '');
  else history.pushState(route, '');
}

/** The Back button goes back in the browser's history too. Otherwise the back gesture would then reopen the view. */
export function returnHome() {
  const depth = history.state?.depth;
  if (depth > 0 && depth < history.length) history.go(-depth);
  else openView('home');
}

/** On a phone, a dialog fills the screen, so the back gesture closes only that. */
export async function handleTraversal() {
  if (!finishDialogEntryRemoval()) {
    const dialog = [...document.querySelectorAll('dialog')].at(-1);
    if (state.isLoaded && !(dialog && phoneWidthQuery.matches)) return restoreRoute();
    dialog?.close();
  }
  if (state.isLoaded) pushRoute();
  updateDialogEntry();
}

/** Opens the history entry's view, after a reload, Back or Forward. */
export async function restoreRoute() {
  const { view, id } = readRoute();
  closeDialogs();
  updateDialogEntry();
  if (id) await openConversation(id);
  else openView(view);
}

/** The open chat's files are fetched first. The event stream reports a failure's cause. */
const reportOpenChat = () => void callMethod('setOpenConversation', { conversation_id: state.chat?.id ?? '' }).catch(() => {});

/** @param {View} view */
export function openView(view) {
  const previousId = state.chat?.id ?? state.view;
  navigationCount++;
  state.view = view;
  state.chat = null;
  reportOpenChat();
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
  const conversation = findConversation(id);
  // During a catch-up, the first unread post is at the edge of the missing range. Skipping texts would start any timers.
  const skipsBacklog = conversation?.is_group && conversation.is_behind && !conversation.timer_seconds;
  const firstUnreadId = skipsBacklog ? undefined : conversation?.first_unread_id;
  const targetId = messageId ?? firstUnreadId;
  opening = { id, navigation };
  if (state.chat && findOpeningChatId()) renderPage(); // The previous chat takes no input that is meant for this one.
  const [history] = await Promise.all([
    fetchHistory(id, targetId ? [targetId] : []),
    conversation?.is_group && state.chat?.id !== id && loadGroupNames(conversation),
  ]).catch((error) => {
    if (navigation === navigationCount) opening.navigation = -1;
    renderPage();
    throw error;
  });
  if (navigation !== navigationCount) return;
  opening.navigation = -1;
  for (const dialog of document.querySelectorAll('dialog')) {
    if (dialog.querySelector(`[data-conversation]:not([data-conversation="${id}"])`)) dialog.close();
  }
  recordHistoryNames(id, history);
  const wasTyping = document.activeElement?.id === 'composer';
  state.view = 'conversation';
  state.chat = { id, history, firstUnreadId };
  reportOpenChat();
  pushRoute();
  renderPage();
  scrollToMessage(targetId);
  if (messageId) focusElement(`[data-message="${messageId}"]`);
  // On a touch screen, the focus would open the keyboard over the messages.
  else focusElement(findConversation(id)?.can_send && (wasTyping || !touchQuery.matches) ? '#composer' : 'main h1');
  void refreshState({ conversationIds: [id] });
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
