// A group's description and pinned posts.

import { openFormDialog, renderBanner, renderButton, renderField } from '../shared/controls.js';
import { renderIcon } from '../shared/icons.js';
import { formatTime } from '../shared/locale.js';
import { openDialog, showToast } from '../shared/page.js';
import { renderText } from '../shared/text.js';
import { h } from '../shared/vendor/preact.js';
import { renderAttachment } from './attachment.js';
import { reportMessages } from './edits.js';
import { summarizeMessage } from './message_summary.js';
import { renderAuthor } from './names.js';
import { openPhotoViewer } from './photo_viewer.js';
import { renderReportButton } from './report_dialog.js';
import { renderChatName } from './send_dialog.js';
import { findConversation, state } from './state.js';
import { applyChange, openConversation } from './store.js';
import { strings } from './strings/index.js';
import { findLinkSpans } from './text_links.js';
/** @import { FormValues } from '../shared/controls.js' */
/** @import { Content } from '../shared/vendor/preact.js' */
/** @import { Conversation, Pin } from './api.js' */
/** @import { Chat } from './state.js' */

/**
 * @param {string} conversation_id
 * @param {string} id
 * @param {boolean} isPinned
 */
export async function setPinned(conversation_id, id, isPinned) {
  await applyChange(isPinned ? 'pinMessage' : 'unpinMessage', { conversation_id, id });
  showToast(strings.applyingChanges);
}

/** @param {Pin} pin */
function summarizePin({ message, state }) {
  return message ? summarizeMessage(message) : strings.missingPins[state === 'waiting' ? state : 'unavailable'];
}

/**
 * Shows the newest pin, or else the description.
 * @param {Chat} chat
 * @param {Conversation} conversation
 */
export function renderPinBar({ history: { pins } }, { id }) {
  const posts = pins?.posts ?? [], shown = posts.at(-1) ?? pins?.description;
  const count = posts.length + (pins?.description ? 1 : 0);
  return shown && renderButton([
    renderIcon(posts.length > 0 ? 'pin' : 'info', posts.length > 0 ? strings.pinned : strings.description),
    h('span', { class: 'grow truncate' }, renderText(summarizePin(shown))), count > 1 && h('strong', {}, strings.showNotices(count)),
  ], () => openPinsDialog(id), { class: 'banner pin-bar' });
}

/** @param {string} groupId */
function openPinsDialog(groupId) {
  return openDialog(strings.pinsTitle, (closeDialog) => {
    const group = findConversation(groupId), posts = state.chat?.history.pins?.posts ?? [];
    /** @param {Pin} pin */
    const renderPost = (pin) => h('li', { key: pin.message_id, class: 'stack compact' }, renderPin(pin, group?.is_admin, [
      pin.is_in_history && renderButton(strings.goToMessage, () => {
        closeDialog();
        return openConversation(groupId, pin.message_id);
      }, { class: 'button small' }),
      group?.is_admin && renderButton(strings.unpinMessage, () => setPinned(groupId, pin.message_id, false), { class: 'button small' }),
    ]));
    return group && h('div', { class: 'details', 'data-conversation': groupId },
      renderDescription(group),
      posts.length > 0 && h('section', { class: 'stack compact' },
        h('h3', {}, strings.pinnedMessages), h('ul', { class: 'stack' }, posts.toReversed().map(renderPost))));
  });
}

/** @param {Conversation} group The open chat's. */
export function renderDescription({ id, is_admin }) {
  const description = state.chat?.history.pins?.description;
  const editButton = is_admin && renderButton(description ? strings.editDescription : strings.addDescription,
    () => openDescriptionDialog(id, description?.message?.text ?? ''), { class: 'button small' });
  return (description || editButton) && h('section', { class: 'stack compact' },
    h('h3', {}, strings.description),
    description ? renderPin(description, is_admin, editButton) : h('div', { class: 'row' }, editButton));
}

/**
 * @param {Pin} pin
 * @param {boolean | undefined} isAdmin
 * @param {Content} buttons
 */
function renderPin(pin, isAdmin, buttons) {
  const { message, is_in_history } = pin, attachment = message?.attachment;
  const summary = attachment ? message.text : summarizePin(pin);
  const reportButton = message?.direction === 'in' && (message.edit_id && is_in_history
    ? renderButton(strings.report, () => reportMessages(message.id), { class: 'button small danger' }) : renderReportButton(message.id));
  return [
    message && h('p', { class: 'row wrap' }, renderAuthor(message),
      h('small', {}, [formatTime(message.time), message.edit_id && strings.edited].filter(Boolean).join(' · '))),
    attachment && renderAttachment({ id: message.id, attachment }, 0, () => openPhotoViewer(message.id)),
    summary && h('p', { class: message ? 'evidence' : 'hint' }, renderText(summary, findLinkSpans(summary, 0))),
    message && pin.message_id && !is_in_history && h('small', {}, strings.copiedPin),
    isAdmin && pin.is_unshared && renderBanner('neutral', strings.unsharedPin),
    h('div', { class: 'row wrap' }, buttons, reportButton),
  ];
}

/**
 * @param {string} conversation_id
 * @param {string} defaultValue
 */
async function openDescriptionDialog(conversation_id, defaultValue) {
  /** @param {FormValues} values */
  const onSubmit = (values) => applyChange('setGroupDescription', { conversation_id, text: values.getText('text') }).then(() => true);
  const isSaved = await openFormDialog(strings.description, { submitLabel: strings.save, takesFocus: true, onSubmit },
    renderChatName(conversation_id),
    renderField(strings.description, { name: 'text', rows: 3, class: 'growing', defaultValue, autofocus: true }, strings.descriptionHint));
  if (isSaved) showToast(strings.applyingChanges);
}
