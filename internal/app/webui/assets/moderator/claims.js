// The moderator's claim on a sender's cases, which lasts while they use the page.

import { renderBadge, renderButton } from '../shared/controls.js';
import { focusElement, showToast } from '../shared/page.js';
import { callMethod } from './api.js';
import { getCaseFilter } from './filters.js';
import { applyChange, getCurrentTime, openView, state } from './store.js';
/** @import { Claim } from './api.js' */

/** A lease has 10 minutes. It is renewed once less than this remains. */
const renewalMarginMs = 9 * 60_000;
const maxSkippedCount = 100;
/** Everyone who has moderation's directory signs in under this name, and so shares one claim. */
const administratorName = 'admin';

/** @type {string[]} The cases that the moderator has passed over, oldest first. */
let skippedCaseIds = [];
let hasRecentInput = false;

for (const type of ['keydown', 'pointerdown', 'wheel']) addEventListener(type, () => (hasRecentInput = true), { passive: true });

/** It passes over the claimed case, if that is the selected one. */
export async function claimNextCase() {
  const held = state.summary?.claim, { viewTitle, category, age, caseId } = state.route;
  if (held && held.case_id === caseId) skippedCaseIds = [...skippedCaseIds, held.case_id].slice(-maxSkippedCount);
  const isQueue = viewTitle === 'Queue';
  const claim = await callMethod('claimCase', { filter: isQueue ? getCaseFilter() : {}, skipped_case_ids: skippedCaseIds });
  await openView({ viewTitle: 'Queue', caseId: claim.case_id, ...(isQueue && { category, age }) });
  if (claim.case_id) return focusElement('.case h2');
  showToast(skippedCaseIds.length > 0 ? 'No other case is free. Claim again to return to those that you skipped.' : 'No case is free.');
  skippedCaseIds = [];
}

export function releaseClaim() {
  return applyChange('releaseClaim', {});
}

/** Runs with each poll, so that the claim of a moderator who has walked away expires. */
export async function renewClaim() {
  const claim = state.summary?.claim;
  if (!claim || !hasRecentInput || Number(claim.expires_unix_ms) - getCurrentTime() > renewalMarginMs) return;
  hasRecentInput = false;
  await callMethod('renewClaim', { id: claim.case_id }).catch(() => (hasRecentInput = true)); // The poll shows an outage.
}

/** @param {Claim | null | undefined} claim */
export function isOthersClaim(claim) {
  return Boolean(claim) && claim?.moderator !== state.summary?.moderator.name;
}

/** @param {Claim | null | undefined} claim */
export function renderClaim(claim) {
  if (claim?.moderator === administratorName && !isOthersClaim(claim)) return renderBadge('Claimed by you or another administrator');
  return claim && (isOthersClaim(claim) ? renderBadge(`Claimed by ${claim.moderator}`) : renderBadge('Claimed by you', 'success'));
}

export function renderClaimControls() {
  return [
    state.summary?.claim && renderButton('Release claim', releaseClaim, { key: 'release', 'aria-keyshortcuts': 'X' }),
    renderButton('Claim next case', claimNextCase, { key: 'claim', class: 'button primary', 'aria-keyshortcuts': 'N' }),
  ];
}
