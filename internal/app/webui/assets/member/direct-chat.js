// Asking a member of a group for a direct chat.

import { openFormDialog, renderButton, renderField } from '../shared/controls.js';
import { showToast } from '../shared/page.js';
import { h } from '../shared/vendor/preact.js';
import { describeMember } from './names.js';
import { state } from './state.js';
import { applyChange, openConversation } from './store.js';
import { strings } from './strings/index.js';

/**
 * @param {string} groupId
 * @param {string} member A fingerprint.
 * @param {string} name
 */
export function renderDirectChatButton(groupId, member, name) {
  const existing = state.overview.conversations.find((conversation) => conversation.member === member && conversation.state === 'active');
  /** @param {string} id */
  const openChat = (id) => {
    /** @type {HTMLDialogElement | null} */ (document.querySelector('dialog[open]'))?.close();
    return openConversation(id);
  };
  const askForChat = async () => {
    const link = await openFormDialog(strings.askForChat, {
      submitLabel: strings.sendRequest, takesFocus: true,
      onSubmit: (values) => applyChange('requestGroupContact', { conversation_id: groupId, member, text: values.getText('note') }),
    },
    h('p', {}, describeMember(name, member)),
    h('p', {}, strings.askForChatHint),
    renderField(strings.requestNote, { name: 'note', rows: 2, autofocus: true }, strings.requestNoteHint));
    if (link) showToast(strings.chatRequested);
  };
  return renderButton(existing ? strings.openDirectChat : strings.askForChat, existing ? () => openChat(existing.id) : askForChat,
    { class: 'button small' });
}
