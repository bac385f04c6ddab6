// Unsent text. The hush process keeps a copy in its memory, for a reload.

import { coalesceCalls } from '../shared/rpc.js';
import { callMethod } from './api.js';
import { getDraft, state } from './state.js';
/** @import { Draft } from './state.js' */

/** @type {Set<string>} Conversation IDs. */
const unsavedIds = new Set();

const saveDrafts = coalesceCalls(async () => {
  for (const conversation_id of unsavedIds) {
    unsavedIds.delete(conversation_id);
    const { text, replyTo } = getDraft(conversation_id);
    await callMethod('saveDraft', { conversation_id, text, reply_to: replyTo?.id }).catch(() => {}); // This tab still has the text.
  }
}, 0);

/**
 * @param {string} conversationId
 * @param {Partial<Draft>} changes
 */
export function updateDraft(conversationId, changes) {
  Object.assign(getDraft(conversationId), changes);
  unsavedIds.add(conversationId);
  void saveDrafts();
}

export async function loadDrafts() {
  state.drafts = await callMethod('listDrafts', {});
}
