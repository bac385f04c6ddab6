// Sends a message's text or file to another conversation, as this member's own.

import { InputError, getInputValue, openFormDialog, renderCheckbox, renderField } from '../shared/controls.js';
import { renderPage, showToast } from '../shared/page.js';
import { isolateText, renderText } from '../shared/text.js';
import { h } from '../shared/vendor/preact.js';
import { readRendition } from './attachment.js';
import { canAttach, sendFile } from './file_sending.js';
import { matchesQuery } from './fold.js';
import { renderPreview } from './message_summary.js';
import { getConversationName, renderContactId } from './names.js';
import { derivePhotoPreview } from './photo.js';
import { findConversation, state } from './state.js';
import { applyChange } from './store.js';
import { strings } from './strings/index.js';
/** @import { FormValues } from '../shared/controls.js' */
/** @import { Message } from './api.js' */

/** A longer list gets a search field. */
const maxUnsearchedCount = 6;

/** @param {Message} message */
export async function openForwardDialog(message) {
  // The order is fixed, so that no row moves under the finger.
  const targets = state.overview.conversations.filter(({ id, can_send }) => (message.attachment ? canAttach(id) : can_send));
  let query = '';
  /** @param {Event} event */
  const onInput = (event) => {
    query = getInputValue(event);
    renderPage();
  };
  /** @param {FormValues} values */
  const onSubmit = async (values) => {
    const conversation_id = values.getText('target');
    if (!conversation_id) throw new InputError(strings.chooseChat);
    if (message.attachment?.kind === 'photo') await forwardPhoto(message, conversation_id);
    else await applyChange('forwardMessage', { id: message.id, conversation_id });
    return findConversation(conversation_id);
  };
  const target = await openFormDialog(strings.forward, { submitLabel: strings.send, onSubmit },
    renderPreview(message),
    h('small', {}, strings.forwardHint),
    targets.length > maxUnsearchedCount && renderField(strings.search, { type: 'search', onInput }),
    () => h('fieldset', {}, h('legend', {}, strings.chats), h('ul', { class: 'stack compact' },
      targets.filter((conversation) => matchesQuery(getConversationName(conversation), query)).map((conversation) =>
        h('li', { key: conversation.id }, renderCheckbox(
          [renderText(getConversationName(conversation)), ' ', renderContactId(conversation)],
          { type: 'radio', name: 'target', value: conversation.id }))))));
  if (target) showToast(strings.forwardedTo(isolateText(getConversationName(target))));
}

/**
 * The member becomes reportable for all that is sent. So the preview and the placeholder come from the photo, and not from its sender.
 * @param {Message} message
 * @param {string} conversationId
 */
async function forwardPhoto({ id, text }, conversationId) {
  const data = await readRendition('readFile', id, 'image/jpeg');
  const derived = await derivePhotoPreview(data).catch(() => {
    throw new InputError(strings.attachmentFailures.invalid);
  });
  await sendFile(conversationId, { name: '', data, ...derived }, text);
}
