// Contact links and group links: creating, showing and revoking them.

import {
  InputError, confirmAction, openFormDialog, renderBadge, renderButton, renderCheckbox, renderCopyableCode, renderField,
} from '../shared/controls.js';
import { renderIcon } from '../shared/icons.js';
import { formatTime } from '../shared/locale.js';
import { openDialog } from '../shared/page.js';
import { renderQRCode } from '../shared/qr_code.js';
import { isClientInPage } from '../shared/rpc.js';
import { isolateText, renderFingerprint, renderText } from '../shared/text.js';
import { h } from '../shared/vendor/preact.js';
import { callMethod, nameAttributes } from './api.js';
import { renderPane } from './layout.js';
import { getConversationName } from './names.js';
import { renderCodeField } from './scanner.js';
import { findConversation, state } from './state.js';
import { applyChange } from './store.js';
import { strings } from './strings/index.js';
/** @import { FormValues } from '../shared/controls.js' */
/** @import { Content } from '../shared/vendor/preact.js' */
/** @import { Link } from './api.js' */

const defaultAdmissionLimit = 30;
/** client.MaxGroupSize. */
const maxGroupSize = 1000;

export function renderLinks() {
  const { links } = state.overview;
  return renderPane(strings.links, renderButton(strings.newLink, () => openNewLinkDialog(), { class: 'button primary' }),
    h('p', { class: 'hint' }, strings.linksHint),
    links.length ? h('ul', { class: 'stack' }, links.toReversed().map(renderLink))
      : h('div', { class: 'empty' }, renderIcon('link'), strings.noLinks));
}

/** @param {Link} link */
function renderLink(link) {
  const revokeLink = () => confirmAction(strings.revoke, strings.revokeHint, () => applyChange('revokeLink', { id: link.id }),
    h('p', {}, renderText(link.label || link.member_name || ''), ' ', h('small', {}, formatTime(link.created_at))));
  if (link.member) {
    return h('li', { key: link.id, class: 'card stack compact' },
      h('h2', { class: 'truncate' }, strings.chatRequestTo(isolateText(link.member_name || strings.unnamedMember))),
      h('small', {}, `${formatTime(link.created_at)} · `, renderFingerprint(link.member)),
      h('div', { class: 'row' }, renderButton(strings.revoke, revokeLink, { class: 'button danger' })));
  }
  return h('li', { key: link.id, class: 'card stack compact' },
    h('div', { class: 'row' },
      h('h2', { class: 'grow truncate' },
        link.group_id ? [strings.groupLink, ': ', renderText(getConversationName(findConversation(link.group_id)))] : strings.contactLink),
      link.is_paused && renderBadge(strings.linkPaused),
      renderBadge(link.is_single_use ? strings.singleUse : strings.reusable)),
    link.label && h('p', {}, renderText(link.label)),
    h('small', {}, `${formatTime(link.created_at)} · ${strings.requestCount(link.request_count)}`),
    link.is_shared && h('small', {},
      link.admission_limit ? strings.admittedCount(link.admitted_count ?? 0, link.admission_limit) : strings.linkModes.shared),
    h('div', { class: 'row wrap' }, renderButton(strings.showLink, () => showLink(link)),
      renderButton(strings.revoke, revokeLink, { class: 'button danger' })));
}

/** @param {string} [groupId] Without it, the link is a contact link. */
export async function openNewLinkDialog(groupId) {
  const link = await openFormDialog(groupId ? strings.invitePeople : strings.shareLink, {
    submitLabel: strings.createLink,
    takesFocus: true,
    onSubmit: (values) => applyChange('createLink',
      { group_id: groupId, label: values.getText('name'), ...readLinkMode(values) }),
  },
  renderField(strings.linkLabel, { ...nameAttributes, autofocus: true }, strings.onlyYouSeeThis),
  groupId ? renderGroupLinkModes() : renderCheckbox(strings.singleUse, { name: 'mode', value: 'single' }, strings.singleUseHint));
  if (link) await showLink(link);
}

function renderGroupLinkModes() {
  const modes = /** @type {const} */ (['shared', 'open', 'own', 'single']);
  const limitAttributes = { name: 'limit', inputMode: 'numeric', defaultValue: String(defaultAdmissionLimit) };
  return h('fieldset', { class: 'stack compact link-modes' }, h('legend', {}, strings.linkApproval), modes.map((value) => [
    renderCheckbox(strings.linkModes[value], { type: 'radio', name: 'mode', value, defaultChecked: value === 'shared' },
      strings.linkModeHints[value]),
    value === 'open' && renderField(strings.admissionLimit, limitAttributes),
  ]));
}

/** @param {FormValues} values */
function readLinkMode(values) {
  const mode = values.getText('mode'), admission_limit = mode === 'open' ? Number(values.getText('limit')) : 0;
  const isValid = Number.isInteger(admission_limit) && admission_limit >= 1 && admission_limit < maxGroupSize;
  if (mode === 'open' && !isValid) throw new InputError(strings.invalidAdmissionLimit);
  return { is_single_use: mode === 'single', is_shared: mode === 'shared' || mode === 'open', admission_limit };
}

/** @param {Link} link */
function showLink(link) {
  const joinLinkButton = link.group_id && h('div', { class: 'stack compact dialog-section' },
    h('small', {}, strings.joinLinkOffer), renderButton(strings.makeJoinLink, () => openJoinLinkDialog(link)));
  return showCode(link.group_id ? strings.groupLink : strings.contactLink, strings.showLinkHint, link.code, joinLinkButton);
}

/** @param {Link} link A group link. */
async function openJoinLinkDialog(link) {
  /** @param {FormValues} values */
  const onSubmit = (values) => callMethod('buildJoinLink', {
    link: link.code, invite_code: values.getText('invite'), app_url: isClientInPage ? location.origin : values.getText('app'),
  });
  const code = await openFormDialog(strings.makeJoinLink, { submitLabel: strings.createLink, takesFocus: true, onSubmit },
    renderCodeField(strings.inviteCode, { name: 'invite', autofocus: true, placeholder: 'hush-invite-…' }, strings.joinLinkInviteHint),
    !isClientInPage && renderField(strings.appAddress, { name: 'app', inputMode: 'url', placeholder: 'https://…' },
      strings.appAddressHint));
  if (code) await showCode(strings.joinLink, strings.joinLinkHint, code);
}

/**
 * @param {string} title
 * @param {string} hint
 * @param {string} code
 * @param {Content} [footer]
 */
async function showCode(title, hint, code, footer) {
  const qrCode = await callMethod('encodeQRCode', { link: code });
  const shareCode = () => navigator.share({ text: code }).catch(() => {}); // It rejects if the member cancels.
  await openDialog(title, () => [
    h('p', {}, hint),
    renderQRCode(qrCode, strings.qrCode),
    renderCopyableCode(strings.linkText, code, 'share' in navigator && renderButton([renderIcon('share'), strings.share], shareCode)),
    footer,
  ]);
}
