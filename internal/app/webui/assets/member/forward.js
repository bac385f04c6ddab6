// Sends a message's text or file to another conversation, as this member's own.

import { InputError, getInputValue, renderBanner, renderCheckbox, renderField } from '../shared/controls.js';
import { renderPage, showToast } from '../shared/page.js';
import { isolateText, renderText } from '../shared/text.js';
import { h } from '../shared/vendor/preact.js';
import { callMethod } from './api.js';
import { readRendition } from './attachment.js';
import { canAttach } from './file_sending.js';
import { matchesQuery } from './fold.js';
import { describeDeletion, renderPreview } from './message_summary.js';
import { getConversationName, renderContactId } from './names.js';
import { canReadCanvas, derivePhotoPreview } from './photo.js';
import { openSendDialog } from './send_dialog.js';
import { findShownMessage, followMessage } from './shown_messages.js';
import { findConversation, state } from './state.js';
import { strings } from './strings/index.js';
/** @import { FormValues } from '../shared/controls.js' */
/** @import { Message } from './api.js' */
/** @import { MessageQueuer } from './send_dialog.js' */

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
  /** The version on the screen, which is the only one that the client sends. */
  let shown = /** @type {Message | undefined} */ (message);
  let targetId = '';
  /** @type {(values: FormValues, queueMessage: MessageQueuer) => Promise<void>} */
  const onSubmit = async (values, queueMessage) => {
    if (!shown || shown.is_deleted) throw new InputError(shown ? describeDeletion(shown) : strings.errors.not_found);
    targetId = values.getText('target');
    if (!targetId) throw new InputError(strings.chooseChat);
    const forward = { id: message.id, edit_id: shown.edit_id, conversation_id: targetId };
    const renditions = shown.attachment?.kind === 'photo' ? await deriveRenditions(message.id) : {};
    await queueMessage(() => callMethod('forwardMessage', { ...forward, ...renditions }));
  };
  // Each edit gives these new keys. That clears the choice, so a click that was meant for the previous version sends nothing.
  const renderVersion = () => {
    shown = findShownMessage(message.id);
    const isEdited = shown && !shown.is_deleted && shown.edit_id !== message.edit_id;
    return h('div', { key: shown?.edit_id ?? message.id, class: 'stack compact', ref: isEdited ? scrollToVersion : undefined },
      isEdited && h('div', { role: 'alert' }, renderBanner('warning', strings.errors.message_changed)), renderPreview(message.id, true));
  };
  // The chats follow the whole message, so the member passes all of it before choosing one.
  const renderTargets = () => h('fieldset', { key: `targets ${shown?.edit_id}` }, h('legend', {}, strings.chats),
    h('ul', { class: 'stack compact' },
      targets.filter((conversation) => matchesQuery(getConversationName(conversation), query)).map((conversation) =>
        h('li', { key: conversation.id }, renderCheckbox(
          [renderText(getConversationName(conversation)), ' ', renderContactId(conversation)],
          { type: 'radio', name: 'target', value: conversation.id })))));
  const isSent = await followMessage(message, () => openSendDialog(strings.forward, { onSubmit },
    renderVersion,
    h('small', {}, strings.forwardHint),
    targets.length > maxUnsearchedCount && renderField(strings.search, { type: 'search', onInput }),
    renderTargets));
  if (isSent) showToast(strings.forwardedTo(isolateText(getConversationName(findConversation(targetId)))));
}

/** @param {Element | null} element */
function scrollToVersion(element) {
  element?.closest('dialog')?.scrollTo(0, 0);
}

/**
 * The member becomes reportable for all that is sent. So the preview and the placeholder come from the photo, and not from its sender.
 * @param {string} id A message with a photo.
 */
async function deriveRenditions(id) {
  if (!canReadCanvas()) throw new InputError(strings.blockedCanvas);
  const { preview, placeholder } = await derivePhotoPreview(await readRendition('readFile', id, 'image/jpeg')).catch(() => {
    throw new InputError(strings.attachmentFailures.invalid);
  });
  return { photo_preview: btoa(String.fromCharCode(...new Uint8Array(await preview.arrayBuffer()))), placeholder };
}
