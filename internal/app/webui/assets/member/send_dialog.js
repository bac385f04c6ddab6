// The dialog of everything that queues a message. It names the recipient, and closing it cancels what its submission has queued.

import { openFormDialog } from '../shared/controls.js';
import { sharedStrings } from '../shared/locale.js';
import { showToast } from '../shared/page.js';
import { renderText } from '../shared/text.js';
import { h } from '../shared/vendor/preact.js';
import { getConversationName, renderContactId } from './names.js';
import { findConversation } from './state.js';
import { applyChange, refreshState } from './store.js';
import { strings } from './strings/index.js';
/** @import { FormValues } from '../shared/controls.js' */
/** @import { Content } from '../shared/vendor/preact.js' */
/** @import { Message } from './api.js' */

/** @typedef {(send: () => Promise<Message>) => Promise<void>} MessageQueuer Once the dialog has closed, it rejects and sends nothing. */

/** @param {string} conversationId The dialog that holds the result closes when another chat opens. */
export function renderChatName(conversationId) {
  const conversation = findConversation(conversationId);
  return h('p', { class: 'row chat-name', 'data-conversation': conversationId }, h('small', {}, strings.chatLabel),
    h('strong', { class: 'truncate' }, renderText(getConversationName(conversation))), conversation && renderContactId(conversation));
}

/**
 * Returns whether the member sent the messages.
 * @param {string} title
 * @param {{conversationId?: string, submitLabel?: string, onSubmit: (values: FormValues, queueMessage: MessageQueuer) => Promise<unknown>}}
 *   options Without conversationId, a field chooses the recipient.
 * @param {(Content | (() => Content))[]} fields
 */
export async function openSendDialog(title, { conversationId, submitLabel = strings.send, onSubmit }, ...fields) {
  /** @type {(values: FormValues, signal: AbortSignal) => Promise<boolean>} */
  const submitMessages = async (values, signal) => {
    /** @type {string[]} */
    const queuedIds = [];
    const cancelQueued = () => queuedIds.splice(0).forEach(cancelMessage);
    signal.addEventListener('abort', cancelQueued);
    try {
      await onSubmit(values, async (send) => {
        signal.throwIfAborted();
        queuedIds.push((await send()).id);
      });
      await refreshState().catch(() => {}); // The messages are saved. The event stream reports a lost connection.
      signal.throwIfAborted();
      return true;
    } finally {
      signal.removeEventListener('abort', cancelQueued);
      if (signal.aborted) cancelQueued();
    }
  };
  return Boolean(await openFormDialog(title, { submitLabel, onSubmit: submitMessages },
    () => conversationId && renderChatName(conversationId), ...fields));
}

/** @param {string} id */
async function cancelMessage(id) {
  const message = await applyChange('cancelMessage', { id }).catch(() => undefined);
  if (message?.state !== 'cancelled' && !message?.is_cancelling) showToast(sharedStrings.tooLateToCancel);
}
