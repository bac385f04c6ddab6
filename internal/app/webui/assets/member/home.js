// The ways to start a conversation.

import { openFormDialog, renderButton, renderField } from '../shared/controls.js';
import { html } from '../shared/dom.js';
import { renderIcon } from '../shared/icons.js';
import { isolateText } from '../shared/text.js';
import { nameAttributes } from './api.js';
import { openNewLinkDialog } from './links.js';
import { state } from './state.js';
import { applyChange, openConversation } from './store.js';
import { strings } from './strings/index.js';
/** @import { IconName } from '../shared/icons.js' */

export function renderHome() {
  return html.div({ class: 'home stack' },
    html.h1({ tabindex: -1 }, strings.greeting(isolateText(state.overview.profile.name))),
    html.p({ class: 'tagline' }, strings.homeHint),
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
  return html.div({ class: 'stack compact' }, options.map(([icon, title, hint, openOption]) => renderButton(
    [html.span({ class: 'avatar color-0' }, renderIcon(icon)), html.span({}, html.strong({}, title), html.small({}, hint))],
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
