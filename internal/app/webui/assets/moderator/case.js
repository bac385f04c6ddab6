// The selected case.

import { renderButton, renderDefinitions } from '../shared/controls.js';
import { renderIcon } from '../shared/icons.js';
import { formatTime } from '../shared/locale.js';
import { focusElement } from '../shared/page.js';
import { CallError } from '../shared/rpc.js';
import { renderText } from '../shared/text.js';
import { h } from '../shared/vendor/preact.js';
import { canActOnCase, isSenior, renderActionButton } from './actions.js';
import { callMethod } from './api.js';
import { renderAttachmentFiles, selectAttachment } from './attachment.js';
import { isOthersClaim, renderClaim } from './claims.js';
import { renderCommitments, renderReportedText } from './evidence.js';
import { renderAdmittingInvite } from './invites.js';
import {
  formatAction, formatCount, formatTerms, formatTimeDistance, getKindLabel, isClosed, renderCaseBadges, renderExcerpt, renderSender,
  renderStanding,
} from './labels.js';
import { Resource } from './resource.js';
import { navigateTo, replaceRoute, state } from './store.js';
/** @import { Action, Target } from './actions.js' */
/** @import { AuditEntry, Case, CaseDetail } from './api.js' */

const maxBatchSize = 25;

const selection = new Resource(() => state.route.caseId || undefined, (id) => callMethod('getCase', { id }).catch((error) => {
  if (error instanceof CallError && error.code === 'NotFound') return null; // The case has been erased.
  throw error;
}));
/** The sender's most urgent cases, to which an action can also apply. */
const senderCases = new Resource(() => selection.response?.case.message.sender,
  (sender) => callMethod('listCases', { sender, page: { size: maxBatchSize } }));

/** @param {string} caseId */
export async function selectCase(caseId) {
  await navigateTo({ caseId });
  focusElement('.case h2');
  document.querySelector('.case h2')?.scrollIntoView({ block: 'nearest' });
}

export function getSelectedCase() {
  return selection.response?.case;
}

/**
 * Returns the selected case only if its sender has a row, so the pane never acts on a member whom the list does not show.
 * @param {Case[] | undefined} rows
 */
function findListedDetail(rows) {
  const detail = selection.response;
  return detail && rows?.some(({ message }) => message.sender === detail.case.message.sender) ? detail : null;
}

/**
 * A case that leaves the list is not replaced by another, so a new report cannot redirect a click on an action.
 * @param {() => Case[] | undefined} listRows It returns undefined while the list is loading.
 */
export async function loadSelectedCase(listRows) {
  if (state.route.caseId === undefined) replaceRoute({ caseId: listRows()?.[0]?.id });
  await selection.loadResponse();
  if (selection.response !== undefined && listRows() && !findListedDetail(listRows())) replaceRoute({ caseId: '' });
  selectAttachment(getSelectedCase());
  await senderCases.loadResponse();
}

/** @param {Case[] | undefined} rows */
export function renderSelectedCase(rows) {
  const detail = findListedDetail(rows);
  if (!detail) return h('div', { class: 'card' },
    h('div', { class: 'empty' }, renderIcon('shield'), 'The selected case and its proof appear here.'));
  const { case: selected, commitments, standing, history, invite } = detail;
  const { message } = selected;
  return h('article', { key: selected.id, class: 'card stack case' },
    h('div', { class: 'row wrap' }, h('h2', { class: 'grow', tabIndex: -1 }, `Reported ${getKindLabel(message).toLowerCase()}`),
      renderCaseBadges(selected), renderClaim(detail.claim)),
    h('div', { class: 'stack compact case-actions' },
      renderDefinitions([['Sender', [renderSender(message), ' ', renderStanding(standing)]]]),
      renderActions(detail)),
    renderReportedText(message),
    renderAttachmentFiles(selected),
    renderDefinitions([
      ['Sent', formatTime(Number(message.sent_unix_ms))],
      ['Reported', `${formatTimeDistance(selected.reported_unix_ms)} ago · ${formatCount(selected.report_count, 'report')}`],
      ['Due', formatTime(Number(selected.due_unix_ms))],
      ['Case', h('code', {}, selected.id)],
      ['Admitted by', message.sender && renderAdmittingInvite(invite)],
    ]),
    detail.context.length > 1 && renderContext(detail),
    renderCommitments(message, commitments),
    history.length > 0 && h('section', { class: 'stack compact history-entries' },
      h('h3', {}, 'History'),
      h('ol', { class: 'stack compact' }, history.map((entry) => renderHistoryEntry(entry, selected)))));
}

/** @param {CaseDetail} detail */
function renderContext({ case: selected, context }) {
  /** @param {Case} listed */
  const renderSummary = (listed) => [h('small', {}, formatTime(Number(listed.message.sent_unix_ms))),
    h('span', { class: 'grow truncate' }, renderExcerpt(listed.message)), renderCaseBadges(listed)];
  return h('section', { class: 'stack compact context' },
    h('h3', {}, 'This sender’s cases, in the order sent'),
    h('small', {}, 'They may come from different chats and reporters, and show no reply.'),
    h('ol', {}, context.map((listed) => h('li', { key: listed.id }, listed.id === selected.id
      ? h('div', { class: 'row', 'aria-current': true }, renderSummary(listed))
      : renderButton(renderSummary(listed), () => selectCase(listed.id), { class: 'row related-case' })))));
}

/**
 * @param {AuditEntry} entry
 * @param {Case} selected
 */
function renderHistoryEntry(entry, selected) {
  const { action, moderator, unix_ms, note, target, appeal_answer } = entry;
  const scope = target && target !== selected.id ? ' (in another case)' : '';
  const parts = [formatAction(action) + scope, formatTerms(entry), moderator, formatTime(Number(unix_ms))];
  return h('li', {}, h('small', {}, parts.filter(Boolean).join(' · ')), renderText(note || appeal_answer));
}

/** @param {CaseDetail} detail */
function getMemberAction({ case: selected, standing }) {
  return standing?.suspended ? 'reinstate' : selected.message.sender && isClosed(selected) && 'suspend';
}

/**
 * @param {Action} action
 * @param {string} caseId
 * @param {boolean} isOnMember
 * @returns {Target | undefined}
 */
function findTarget(action, caseId, isOnMember) {
  const detail = selection.response;
  if (detail?.case.id !== caseId) return undefined;
  const { case: selected, standing, invite } = detail;
  const claimant = isOthersClaim(detail.claim) ? detail.claim?.moderator : undefined;
  const target = { member: selected.message.sender, standing, invite, claimant };
  if (isOnMember) return action === getMemberAction(detail) ? { ...target, closedCaseId: caseId } : undefined;
  if (claimant && !isSenior()) return undefined;
  // Closing a batch of open cases must not include an escalated one.
  const otherCases = senderCases.response?.cases.filter(({ id, state }) => id !== caseId &&
    (state === 'CASE_STATE_OPEN' || state === selected.state));
  return canActOnCase(action, selected) ? { ...target, selectedCase: selected, otherCases } : undefined;
}

/** @param {CaseDetail} detail */
function renderActions(detail) {
  const { case: selected, senior_ruling } = detail;
  /** @type {Action[]} */
  const caseActions = selected.message.sender ? ['dismiss', 'warn', 'suspend', 'escalate'] : ['dismiss', 'escalate'];
  const memberAction = getMemberAction(detail);
  return h('div', { class: 'row wrap' },
    caseActions.map((action) => renderActionButton(action, () => findTarget(action, selected.id, false))),
    selected.state === 'CASE_STATE_ESCALATED' && !isSenior() && h('small', {}, 'Only a senior moderator can close an escalated case.'),
    memberAction && (senior_ruling && !isSenior()
      ? h('small', {}, `A senior moderator has ruled on this member, so only a senior moderator can ${memberAction} them.`)
      : renderActionButton(memberAction, () => findTarget(memberAction, selected.id, true))));
}
