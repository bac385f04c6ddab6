// The messages that dialogs and drafts show. Each follows its edits, its deletion and its timer, also outside the history's window.

import { callMethod } from './api.js';
import { findMessage, state } from './state.js';
/** @import { Message } from './api.js' */

/** @type {string[]} The message of each open dialog. */
const dialogIds = [];
/** @type {Map<string, Message>} */
let loaded = new Map();

/** @param {string} id Returns undefined once the message has been erased. */
export function findShownMessage(id) {
  return findMessage(id) ?? loaded.get(id);
}

/**
 * Keeps the result of findShownMessage current until the dialog has closed.
 * @template Result
 * @param {Message} message
 * @param {() => Promise<Result>} openMessageDialog
 */
export async function followMessage(message, openMessageDialog) {
  dialogIds.push(message.id);
  loaded.set(message.id, findShownMessage(message.id) ?? message);
  try {
    return await openMessageDialog();
  } finally {
    dialogIds.splice(dialogIds.indexOf(message.id), 1);
  }
}

/** Loads them again, and removes the quotes whose messages have been erased. */
export async function refreshShownMessages() {
  const drafts = Object.values(state.drafts), previous = loaded;
  const listIds = () => [...dialogIds, ...drafts.flatMap(({ replyTo }) => replyTo?.id ?? [])];
  const message_ids = listIds();
  const messages = message_ids.length > 0 ? await callMethod('findMessages', { message_ids }) : {};
  if (loaded !== previous) return; // The state was unloaded meanwhile.
  const addedIds = listIds().filter((id) => !message_ids.includes(id));
  loaded = new Map([...previous].filter(([id]) => addedIds.includes(id)));
  for (const [id, message] of Object.entries(messages)) loaded.set(id, message);
  for (const draft of drafts) {
    if (draft.replyTo && message_ids.includes(draft.replyTo.id) && !loaded.has(draft.replyTo.id)) draft.replyTo = undefined;
  }
}

export function clearShownMessages() {
  loaded = new Map();
}
