// The page's state. Only the view and a conversation's route_key are written to the browser's history.

/** @import { Conversation, Details, History, Message, Overview, SearchResults, Session, Status } from './api.js' */

/** @typedef {'home' | 'conversation' | 'requests' | 'links' | 'reports' | 'settings'} View */
/**
 * The open conversation.
 * @typedef {object} Chat
 * @property {string} id
 * @property {History} history
 * @property {string} [firstUnreadId] As of opening, so that the divider stays while the member reads.
 * @property {string} [activeMessageId] The one message whose buttons are in the tab order.
 * @property {Set<string>} [selection] The selected messages' IDs, while the member selects.
 * @property {Details} [details] Set while the details dialog is open.
 */
/** @typedef {{text: string, replyTo?: Message}} Draft */
/** @typedef {Draft & {conversationId: string, number: number, isDelayed?: boolean}} PendingSend */

/** @returns {Overview} */
export function createEmptyOverview() {
  return { profile: { member: '', name: '' }, conversations: [], requests: [], request_count: 0, notices: [], links: [], reports: [],
    blocked: [] };
}

export const state = {
  session: /** @type {Session | null} */ (null),
  status: /** @type {Status | null} */ (null),
  /** Why the page has no connection to the hush process. */
  disconnection: /** @type {'' | import('../shared/transport.js').TransportCode} */ (''),
  /** The passphrase of a profile that has just joined. It is kept only while the page offers the first backup. */
  newPassphrase: '',
  /** Whether a suspension has ended since the page loaded, until the member has seen that. */
  isReinstated: false,
  /** Whether hasUnsentWork has held for a while. */
  isOutboxDelayed: false,
  isLoaded: false,
  overview: createEmptyOverview(),
  view: /** @type {View} */ ('home'),
  chat: /** @type {Chat | null} */ (null),
  /** @type {Record<string, Draft>} By conversation ID. */
  drafts: {},
  /** @type {PendingSend[]} The texts that the hush process has not confirmed, oldest first. Only the first can have reached it. */
  pendingSends: [],
  query: '',
  /** It is null until the first search for a query ends. */
  searchResults: /** @type {SearchResults | null} */ (null),
};

/** Reports whether another member or a moderator waits for something that leaves only while the client runs. */
export function hasUnsentWork() {
  const { unsent_text_count = 0, unsent_control_count = 0, is_suspended } = state.status ?? {};
  return unsent_text_count + unsent_control_count > 0 && !is_suspended;
}

/**
 * A restore recovers a group from this member's request, and only then reads whether an admin has accepted that.
 * @param {Conversation | undefined} conversation
 */
export function isRestoringGroup(conversation) {
  const { status, overview: { profile } } = state;
  return Boolean(conversation?.is_group && conversation.state === 'pending' && profile.restored_from && !profile.is_moved &&
    (status?.state !== 'online' || status.is_catching_up));
}

/** @param {string | undefined} id */
export function findConversation(id) {
  return state.overview.conversations.find((conversation) => conversation.id === id);
}

/** @param {string} id A message in the open chat's window or pins. A dialog that shows it stops doing so once it has disappeared. */
export function findMessage(id) {
  const history = state.chat?.history;
  return history?.messages.find((message) => message.id === id) ?? history?.pins?.posts?.find(({ message }) => message?.id === id)?.message;
}

/** @param {string} conversationId */
export function getDraft(conversationId) {
  return (state.drafts[conversationId] ??= { text: '' });
}
