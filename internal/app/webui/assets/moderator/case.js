// The selected case, and the actions on it.

import { openFormDialog, renderButton, renderCheckbox, renderDefinitions, renderField } from '../shared/controls.js';
import { focusElement, html } from '../shared/dom.js';
import { renderIcon } from '../shared/icons.js';
import { formatTime } from '../shared/locale.js';
import { showToast } from '../shared/page.js';
import { CallError } from '../shared/rpc.js';
import { renderText } from '../shared/text.js';
import { callMethod } from './api.js';
import { renderCommitments, renderReportedText } from './evidence.js';
import { formatAction, formatCount, formatTimeDistance, isClosed, kindLabels, renderCaseBadges, renderExcerpt, renderSender, renderStanding } from './labels.js';
import { Pager } from './pager.js';
import { applyChange, refreshState, state } from './store.js';
/** @import { FormValues } from '../shared/controls.js' */
/** @import { Case, CaseDetail } from './api.js' */

const consequences = {
  dismiss: 'The case closes with no sanction. The reporter is told, and the sender is not.',
  warn: 'The sender sees a warning, which names no message and no reporter.',
  suspend: 'The sender cannot send or receive until a moderator reinstates them.',
  reinstate: 'The member can send and receive again.',
  escalate: 'The case moves to the top of the queue, and only a senior moderator can close it.',
};

/** Only the moderator changes the selection, so a new report cannot redirect a click on an action. */
let selectedId = '';
/** @type {CaseDetail | null} */
let detail = null;
const senderCases = new Pager((page) => callMethod('listCases', { page, sender: detail?.case.message.sender }));

/** @param {string} id */
export async function selectCase(id) {
  selectedId = id;
  await refreshState();
  focusElement('.case h2');
  document.querySelector('.case h2')?.scrollIntoView({ block: 'nearest' });
}

export function getSelectedCase() {
  return detail?.case;
}

/** @param {string | undefined} defaultId Selected if no case is. */
export async function loadSelectedCase(defaultId) {
  selectedId ||= defaultId ?? '';
  if (!selectedId) return;
  const previousSender = detail?.case.message.sender;
  try {
    detail = await callMethod('getCase', { id: selectedId });
  } catch (error) {
    if (!(error instanceof CallError) || error.code !== 'NotFound') throw error;
    [selectedId, detail] = ['', null]; // The case has been erased.
    return;
  }
  if (detail.case.message.sender !== previousSender) senderCases.resetPages();
  await senderCases.loadPage();
}

export function renderSelectedCase() {
  if (!detail) return html.div({ class: 'card' }, html.div({ class: 'empty' }, renderIcon('shield'), 'The selected case and its proof appear here.'));
  const { case: selected, commitments, standing, history } = detail;
  const { message } = selected;
  const others = senderCases.response?.cases.filter(({ id }) => id !== selected.id) ?? [];
  const pagerControls = senderCases.renderControls();
  return html.article({ key: selected.id, class: 'card stack case' },
    html.div({ class: 'row wrap' }, html.h2({ class: 'grow', tabindex: -1 }, `Reported ${kindLabels[message.kind]?.toLowerCase()}`), renderCaseBadges(selected)),
    renderReportedText(message),
    renderDefinitions([
      ['Sender', [renderSender(message), ' ', renderStanding(standing)]],
      ['Sent', formatTime(Number(message.sent_unix_ms))],
      ['Reported', `${formatTimeDistance(selected.reported_unix_ms)} ago · ${formatCount(selected.report_count, 'report')}`],
      ['Due', formatTime(Number(selected.due_unix_ms))],
      ['Case', html.code({}, selected.id)],
    ]),
    renderActions(detail, others),
    renderCommitments(message, commitments),
    history.length > 0 && html.section({ class: 'stack compact' },
      html.h3({}, 'History'),
      html.ol({ class: 'stack compact' }, history.map(({ action, moderator, unix_ms, note }) => html.li({},
        html.small({}, `${formatAction(action)} · ${moderator} · ${formatTime(Number(unix_ms))}`), renderText(note))))),
    (others.length > 0 || pagerControls) && html.section({ class: 'stack compact' },
      html.h3({}, 'Other cases against this sender'),
      html.ul({}, others.map((other) => html.li({ key: other.id },
        renderButton([html.span({ class: 'grow truncate' }, renderExcerpt(other.message)), renderCaseBadges(other)], () => selectCase(other.id), { class: 'row related-case' })))),
      pagerControls));
}

/**
 * @param {CaseDetail} caseDetail
 * @param {Case[]} others
 */
function renderActions({ case: selected, standing }, others) {
  const hasSender = selected.message.sender !== '';
  const isRestricted = selected.state === 'CASE_STATE_ESCALATED' && !state.summary?.moderator.senior;
  const canClose = !isClosed(selected) && !isRestricted;
  /** @type {[keyof typeof consequences, boolean | undefined][]} */
  const availability = [
    ['dismiss', canClose],
    ['warn', canClose && hasSender],
    ['suspend', hasSender && (canClose || (isClosed(selected) && !standing?.suspended))],
    ['escalate', selected.state === 'CASE_STATE_OPEN'],
    ['reinstate', standing?.suspended],
  ];
  return html.div({ class: 'row wrap' },
    availability.map(([action, isAvailable]) => isAvailable &&
      renderButton(formatAction(action), () => openActionDialog(action, selected, others), { class: action === 'suspend' ? 'button danger' : 'button' })),
    isRestricted && html.small({}, 'Only a senior moderator can close an escalated case.'));
}

/**
 * @param {keyof typeof consequences} action
 * @param {Case} selected
 * @param {Case[]} others
 */
async function openActionDialog(action, selected, others) {
  const isOnMember = action === 'reinstate' || isClosed(selected);
  const candidates = isOnMember ? [] : others.filter((other) => other.state === 'CASE_STATE_OPEN');
  /** @param {FormValues} values */
  const onSubmit = (values) => applyChange('takeAction', {
    action: `ACTION_${action.toUpperCase()}`,
    note: values.getText('note'),
    ...(isOnMember ? { member: selected.message.sender } : { case_ids: [selected.id, ...values.getAll('case').map(String)] }),
  });
  const selectAll = () => document.querySelectorAll('dialog [name="case"]').forEach((input) => Object.assign(input, { checked: true }));
  const label = formatAction(action);
  const result = await openFormDialog(label, { submitLabel: label, isDestructive: action === 'suspend', onSubmit },
    html.p({}, consequences[action]),
    renderDefinitions([['Sender', renderSender(selected.message)]]),
    renderField('Note (optional)', { name: 'note', rows: 2, autofocus: true }, 'It goes into the audit log. Members never see it.'),
    candidates.length > 0 && html.fieldset({ class: 'stack compact' },
      html.legend({}, 'Also apply to these open cases'),
      html.div({}, renderButton('Select all', selectAll, { class: 'link-button' })),
      // The whole text is shown, so that a harmless first line cannot hide a threat.
      candidates.map((other) => renderCheckbox([renderCaseBadges(other), renderReportedText(other.message)], { name: 'case', value: other.id }))));
  if (result) showToast('Done, and recorded in the audit log.');
}
