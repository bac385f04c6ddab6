// The ways to start a conversation.

import { InputError, openFormDialog, renderButton, renderField } from '../shared/controls.js';
import { renderIcon } from '../shared/icons.js';
import { closeDialogs, renderPage, showToast } from '../shared/page.js';
import { CallError } from '../shared/rpc.js';
import { isolateText } from '../shared/text.js';
import { h } from '../shared/vendor/preact.js';
import { callMethod, nameAttributes } from './api.js';
import { openNewLinkDialog } from './links.js';
import { getConversationName } from './names.js';
import { takeOpenedLink } from './opened_link.js';
import { renderCodeField, scanCode } from './scanner.js';
import { findConversation, state } from './state.js';
import { applyChange, openConversation } from './store.js';
import { strings } from './strings/index.js';
/** @import { FormValues } from '../shared/controls.js' */
/** @import { IconName } from '../shared/icons.js' */
/** @import { Conversation } from './api.js' */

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
    ['scan', strings.scanCode, strings.scanCodeHint, scanLink],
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

/** Opening a link sends nothing: once the profile is open, the member confirms the request. */
export function showOpenedLink() {
  const link = state.isLoaded && takeOpenedLink();
  if (!link) return renderPage();
  closeDialogs();
  void openLink(link);
}

/** @param {string} link A member of its group needs no request, unless it has lost the group's key. */
export async function openLink(link) {
  const group = await findJoinedGroup(link);
  const { notices } = state.overview;
  const hasDiverged = notices.some(({ kind, conversation_id }) => kind === 'group_diverged' && conversation_id === group?.id);
  await (group && !group.may_be_stale && !hasDiverged ? openJoinedGroup(group) : openRequestDialog(link));
}

/** @param {string} link */
async function findJoinedGroup(link) {
  const group = findConversation(await callMethod('findLinkGroup', { link }));
  return group?.state === 'active' ? group : undefined;
}

/** @param {Conversation} group */
async function openJoinedGroup({ id }) {
  await openConversation(id);
  showToast(strings.alreadyMember);
}

async function scanLink() {
  const link = await scanCode();
  if (link) await openLink(link);
}

export async function openRequestDialog(defaultValue = '') {
  /**
   * @param {FormValues} values
   * @param {AbortSignal} signal
   */
  const onSubmit = async (values, signal) => {
    const request = { link: values.getText('link'), name: values.getText('name'), text: values.getText('note') };
    const owner = await callMethod('findLinkOwner', request);
    signal.throwIfAborted();
    if (state.overview.blocked.includes(owner)) throw new InputError(strings.linkOwnerBlocked);
    const contact = state.overview.conversations.find(({ member, state }) => member === owner && state === 'active');
    if (contact) return { conversation: contact, unsentRequest: request };
    try {
      return { conversation: await applyChange('sendRequest', request) };
    } catch (error) {
      const group = error instanceof CallError && ['own_link', 'exists'].includes(error.code) && await findJoinedGroup(request.link);
      if (!group || group.may_be_stale) throw error;
      return { conversation: group, isJoined: true };
    }
  };
  const options = { submitLabel: strings.sendRequest, takesFocus: true, onSubmit };
  const result = await openFormDialog(defaultValue ? strings.sendRequest : strings.useLink, options,
    renderCodeField(strings.contactOrGroupLink, { name: 'link', defaultValue, autofocus: !defaultValue, placeholder: 'hush-contact-…' }),
    renderField(strings.requestNote, { name: 'note', rows: 2 }, strings.requestNoteHint),
    renderField(strings.optionalNickname, nameAttributes, strings.onlyYouSeeThis));
  if (!result) return;
  const { conversation, unsentRequest, isJoined } = result;
  if (isJoined) return openJoinedGroup(conversation);
  await openConversation(conversation.id);
  if (!unsentRequest) return;
  await openFormDialog(strings.alreadyContactTitle,
    { submitLabel: strings.askAgain, onSubmit: () => applyChange('sendRequest', unsentRequest) },
    h('p', {}, strings.alreadyContact(isolateText(getConversationName(conversation)))));
}

async function openNewGroupDialog() {
  const group = await openFormDialog(strings.createGroup,
    { submitLabel: strings.create, takesFocus: true, onSubmit: (values) => applyChange('createGroup', { name: values.getText('name') }) },
    renderField(strings.groupName, { ...nameAttributes, required: true, autofocus: true }));
  if (group) await openConversation(group.id);
}
