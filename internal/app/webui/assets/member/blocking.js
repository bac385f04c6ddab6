// Blocking and unblocking a member.

import { confirmAction, renderButton } from '../shared/controls.js';
import { renderFingerprint, renderText } from '../shared/text.js';
import { h } from '../shared/vendor/preact.js';
import { state } from './state.js';
import { applyChange } from './store.js';
import { strings } from './strings/index.js';

/**
 * @param {string} member A fingerprint.
 * @param {string} name The confirmation of a block shows it.
 */
export function renderBlockButton(member, className = 'button', name = '') {
  const isBlocked = state.overview.blocked.includes(member);
  const toggleBlocked = () => applyChange('setBlocked', { member, is_enabled: !isBlocked });
  const confirmBlock = () => confirmAction(strings.block, strings.blockHint, toggleBlocked,
    [name && h('strong', { class: 'truncate' }, renderText(name)), renderFingerprint(member)]);
  return isBlocked
    ? renderButton(strings.unblock, toggleBlocked, { class: className })
    : renderButton(strings.block, confirmBlock, { class: `${className} danger` });
}
