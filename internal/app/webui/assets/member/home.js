// The ways to start a conversation.

import { openFormDialog, renderButton, renderField } from '../shared/controls.js';
import { renderIcon } from '../shared/icons.js';
import { isolateText } from '../shared/text.js';
import { h } from '../shared/vendor/preact.js';
import { nameAttributes } from './api.js';
import { openNewLinkDialog } from './links.js';
import { state } from './state.js';
import { applyChange, openConversation } from './store.js';
import { strings } from './strings/index.js';
/** @import { IconName } from '../shared/icons.js' */

export function renderHome() {
  return h('div', { class: 'home stack' },
    h('h1', { tabIndex: -1 }, strings.greeting(isolateText(state.overview.profile.name))),
    h('p', { class: 'tagline' }, strings.homeHint),
    renderStartOptions());
}

/** @param {() => void} [closeDialog] */
export function renderStartOptions(closeDialog) {
  /** @type {[IconName, string, string, () => Promise<void>][]} */
  const options = [
    ['link', strings.shareLink, strings.shareLinkHint, () => openNewLinkDialog()],
    ['plus', strings.useLink, strings.useLinkHint, openRequestDialog],
    ['group', strings.createGroup, strings.createGroupHint, openNewGroupDialog],
  ];
  return h('div', { class: 'stack compact' }, options.map(([icon, title, hint, openOption]) => renderButton(
    [h('span', { class: 'avatar color-0' }, renderIcon(icon)), h('span', {}, h('strong', {}, title), h('small', {}, hint))],
    () => {
      closeDialog?.();
      return openOption();
    },
    { class: 'list-row card' })));
}

async function openRequestDialog() {
  const conversation = await openFormDialog(strings.useLink, {
    submitLabel: strings.sendRequest,
    takesFocus: true,
    onSubmit: (values) => applyChange('sendRequest', { link: values.getText('link'), name: values.getText('name'), text: values.getText('note') }),
  },
  renderField(strings.contactOrGroupLink, { name: 'link', class: 'code', rows: 3, required: true, autofocus: true, placeholder: 'hush-contact-…' }),
  renderField(strings.requestNote, { name: 'note', rows: 2 }, strings.requestNoteHint),
  renderField(strings.optionalNickname, nameAttributes, strings.onlyYouSeeThis));
  if (conversation) await openConversation(conversation.id);
}

async function openNewGroupDialog() {
  const group = await openFormDialog(strings.createGroup,
    { submitLabel: strings.create, takesFocus: true, onSubmit: (values) => applyChange('createGroup', { name: values.getText('name') }) },
    renderField(strings.groupName, { ...nameAttributes, required: true, autofocus: true }));
  if (group) await openConversation(group.id);
}
