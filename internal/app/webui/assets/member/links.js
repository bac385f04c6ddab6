// Contact links and group links: creating, showing and revoking them.

import { confirmAction, openFormDialog, renderBadge, renderButton, renderCheckbox, renderCopyableCode, renderField } from '../shared/controls.js';
import { renderIcon } from '../shared/icons.js';
import { formatTime } from '../shared/locale.js';
import { openDialog } from '../shared/page.js';
import { isolateText, renderFingerprint, renderText } from '../shared/text.js';
import { h } from '../shared/vendor/preact.js';
import { callMethod, nameAttributes } from './api.js';
import { renderPane } from './layout.js';
import { getConversationName } from './names.js';
import { findConversation, state } from './state.js';
import { applyChange } from './store.js';
import { strings } from './strings/index.js';
/** @import { Link } from './api.js' */

const quietZoneModules = 4;

export function renderLinks() {
  const { links } = state.overview;
  return renderPane(strings.links, renderButton(strings.newLink, () => openNewLinkDialog(), { class: 'button primary' }),
    h('p', { class: 'hint' }, strings.linksHint),
    links.length ? h('ul', { class: 'stack' }, links.toReversed().map(renderLink)) : h('div', { class: 'empty' }, renderIcon('link'), strings.noLinks));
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
      h('h2', { class: 'grow truncate' }, link.group_id ? [strings.groupLink, ': ', renderText(getConversationName(findConversation(link.group_id)))] : strings.contactLink),
      link.is_paused && renderBadge(strings.linkPaused),
      renderBadge(link.is_single_use ? strings.singleUse : strings.reusable)),
    link.label && h('p', {}, renderText(link.label)),
    h('small', {}, `${formatTime(link.created_at)} · ${strings.requestCount(link.request_count)}`),
    h('div', { class: 'row wrap' }, renderButton(strings.showLink, () => showLink(link)), renderButton(strings.revoke, revokeLink, { class: 'button danger' })));
}

/** @param {string} [groupId] Without it, the link is a contact link. */
export async function openNewLinkDialog(groupId) {
  const link = await openFormDialog(groupId ? strings.invitePeople : strings.shareLink, {
    submitLabel: strings.createLink,
    takesFocus: true,
    onSubmit: (values) => applyChange('createLink', { group_id: groupId, label: values.getText('name'), is_single_use: values.has('single') }),
  },
  renderField(strings.linkLabel, { ...nameAttributes, autofocus: true }, strings.onlyYouSeeThis),
  renderCheckbox(strings.singleUse, { name: 'single' }, strings.singleUseHint));
  if (link) await showLink(link);
}

/** @param {Link} link */
async function showLink(link) {
  const { size, path } = await callMethod('encodeQRCode', { link: link.code });
  const width = size + 2 * quietZoneModules;
  const title = link.group_id ? strings.groupLink : strings.contactLink;
  await openDialog(title, () => [
    h('p', {}, strings.showLinkHint),
    h('svg', { class: 'qr-code', role: 'img', 'aria-label': strings.qrCode, viewBox: `${-quietZoneModules} ${-quietZoneModules} ${width} ${width}` }, h('path', { d: path })),
    renderCopyableCode(strings.linkText, link.code),
  ]);
}
