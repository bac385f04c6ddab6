// Blocking and unblocking a member.

import { confirmAction, renderButton } from '../shared/controls.js';
import { renderFingerprint } from '../shared/text.js';
import { state } from './state.js';
import { applyChange } from './store.js';
import { strings } from './strings/index.js';

/** @param {string} member A fingerprint. */
export function renderBlockButton(member, className = 'button') {
  const isBlocked = state.overview.blocked.includes(member);
  const toggleBlocked = () => applyChange('setBlocked', { member, is_enabled: !isBlocked });
  const confirmBlock = () => confirmAction(strings.block, strings.blockHint, toggleBlocked, renderFingerprint(member));
  return isBlocked
    ? renderButton(strings.unblock, toggleBlocked, { class: className })
    : renderButton(strings.block, confirmBlock, { class: `${className} danger` });
}
