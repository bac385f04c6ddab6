// The page's state. None of it is written to the browser's storage or history.

/** @import { Details, History, Message, Overview, Session, Status } from './api.js' */

/** @typedef {'home' | 'conversation' | 'requests' | 'links' | 'reports' | 'settings'} View */
/**
 * The open conversation.
 * @typedef {object} Chat
 * @property {string} id
 * @property {History} history
 * @property {string} [firstUnreadId] As of opening, so that the divider stays while the member reads.
 * @property {string} [activeMessageId] The one message whose buttons are in the tab order.
 * @property {Details} [details] Set while the details dialog is open.
 */
/** @typedef {{text: string, replyTo?: Message}} Draft */

export const state = {
  session: /** @type {Session | null} */ (null),
  status: /** @type {Status | null} */ (null),
  isDisconnected: false,
  isLoaded: false,
  /** @type {Overview} */
  overview: { profile: { member: '', name: '' }, conversations: [], requests: [], request_count: 0, notices: [], links: [], reports: [], blocked: [] },
  view: /** @type {View} */ ('home'),
  chat: /** @type {Chat | null} */ (null),
  /** @type {Record<string, Draft>} By conversation ID. */
  drafts: {},
  query: '',
  /** It is null until the first search for a query ends. */
  searchResults: /** @type {Message[] | null} */ (null),
};

/** @param {string | undefined} id */
export function findConversation(id) {
  return state.overview.conversations.find((conversation) => conversation.id === id);
}

/** @param {string} conversationId */
export function getDraft(conversationId) {
  return (state.drafts[conversationId] ??= { text: '' });
}
