// The selected case.

import { renderButton, renderDefinitions } from '../shared/controls.js';
import { focusElement, html } from '../shared/dom.js';
import { renderIcon } from '../shared/icons.js';
import { formatTime } from '../shared/locale.js';
import { CallError } from '../shared/rpc.js';
import { renderText } from '../shared/text.js';
import { canActOnCase, isSenior, renderActionButton } from './actions.js';
import { callMethod } from './api.js';
import { renderCommitments, renderReportedText } from './evidence.js';
import { renderAdmittingInvite } from './invites.js';
import { formatAction, formatCount, formatTimeDistance, isClosed, kindLabels, reasonLabels, renderCaseBadges, renderExcerpt, renderSender, renderStanding } from './labels.js';
import { Pager } from './pager.js';
import { Resource } from './resource.js';
import { navigateTo, replaceRoute, state } from './store.js';
/** @import { Action } from './actions.js' */
/** @import { AuditEntry, Case, CaseDetail } from './api.js' */

const selection = new Resource(() => state.route.caseId || undefined, (id) => callMethod('getCase', { id }).catch((error) => {
  if (error instanceof CallError && error.code === 'NotFound') return null; // The case has been erased.
  throw error;
}));
const senderCases = new Pager('senderCases', () => (selection.response ? { sender: selection.response.case.message.sender } : undefined),
  (filter, page) => callMethod('listCases', { ...filter, page }), (response) => response.cases);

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
  await senderCases.loadPage();
}

/** @param {Case[] | undefined} rows */
export function renderSelectedCase(rows) {
  const detail = findListedDetail(rows);
  if (!detail) return html.div({ class: 'card' }, html.div({ class: 'empty' }, renderIcon('shield'), 'The selected case and its proof appear here.'));
  const { case: selected, commitments, standing, history, invite } = detail;
  const { message } = selected;
  const others = senderCases.items?.filter(({ id }) => id !== selected.id) ?? [];
  const pagerControls = senderCases.renderControls();
  return html.article({ key: selected.id, class: 'card stack case' },
    html.div({ class: 'row wrap' }, html.h2({ class: 'grow', tabindex: -1 }, `Reported ${kindLabels[message.kind]?.toLowerCase()}`), renderCaseBadges(selected)),
    html.div({ class: 'stack compact case-actions' },
      renderDefinitions([['Sender', [renderSender(message), ' ', renderStanding(standing)]]]),
      renderActions(detail, others)),
    renderReportedText(message),
    renderDefinitions([
      ['Sent', formatTime(Number(message.sent_unix_ms))],
      ['Reported', `${formatTimeDistance(selected.reported_unix_ms)} ago · ${formatCount(selected.report_count, 'report')}`],
      ['Due', formatTime(Number(selected.due_unix_ms))],
      ['Case', html.code({}, selected.id)],
      ['Admitted by', message.sender && renderAdmittingInvite(invite)],
    ]),
    renderCommitments(message, commitments),
    history.length > 0 && html.section({ class: 'stack compact history-entries' },
      html.h3({}, 'History'),
      html.ol({ class: 'stack compact' }, history.map((entry) => renderHistoryEntry(entry, selected)))),
    (others.length > 0 || pagerControls) && html.section({ class: 'stack compact' },
      html.h3({}, 'Other cases against this sender'),
      html.ul({}, others.map((other) => html.li({ key: other.id },
        renderButton([html.span({ class: 'grow truncate' }, renderExcerpt(other.message)), renderCaseBadges(other)], () => selectCase(other.id), { class: 'row related-case' })))),
      pagerControls));
}

/**
 * @param {AuditEntry} entry
 * @param {Case} selected
 */
function renderHistoryEntry({ action, moderator, unix_ms, note, target, reason }, selected) {
  const scope = target && target !== selected.id ? ' (in another case)' : '';
  const reasonText = reason > 1 ? ` · ${reasonLabels[reason]}` : '';
  return html.li({}, html.small({}, `${formatAction(action)}${scope}${reasonText} · ${moderator} · ${formatTime(Number(unix_ms))}`), renderText(note));
}

/**
 * @param {CaseDetail} detail
 * @param {Case[]} others
 */
function renderActions({ case: selected, standing, invite, senior_ruling }, others) {
  // Closing a batch of open cases must not include an escalated one.
  const otherCases = others.filter((other) => other.state === 'CASE_STATE_OPEN' || other.state === selected.state);
  const member = selected.message.sender;
  /** @type {Action[]} */
  const caseActions = member ? ['dismiss', 'warn', 'suspend', 'escalate'] : ['dismiss', 'escalate'];
  const memberAction = standing?.suspended ? 'reinstate' : member && isClosed(selected) && 'suspend';
  const isMemberLocked = senior_ruling && !isSenior();
  return html.div({ class: 'row wrap' },
    caseActions.map((action) => canActOnCase(action, selected) && renderActionButton(action, { member, standing, invite, selectedCase: selected, otherCases })),
    selected.state === 'CASE_STATE_ESCALATED' && !isSenior() && html.small({}, 'Only a senior moderator can close an escalated case.'),
    memberAction && (isMemberLocked
      ? html.small({}, `A senior moderator has ruled on this member, so only a senior moderator can ${memberAction} them.`)
      : renderActionButton(memberAction, { member, standing, invite, closedCaseId: selected.id })));
}
