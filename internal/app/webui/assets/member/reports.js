// The member's reports, and their progress.

import { downloadFile, openFormDialog, renderBadge, renderButton, renderDefinitions } from '../shared/controls.js';
import { renderIcon } from '../shared/icons.js';
import { formatTime } from '../shared/locale.js';
import { showToast } from '../shared/page.js';
import { renderFingerprint, renderText } from '../shared/text.js';
import { h } from '../shared/vendor/preact.js';
import { callMethod } from './api.js';
import { renderPane } from './layout.js';
import { renderCopyState, renderReportedFile } from './report_copy.js';
import { categories, renderCategories } from './report_dialog.js';
import { renderDismissedRequestsButton } from './requests.js';
import { state } from './state.js';
import { applyChange } from './store.js';
import { strings } from './strings/index.js';
/** @import { FormValues, Tone } from '../shared/controls.js' */
/** @import { Report } from './api.js' */

/** @type {Record<Report['state'], Tone>} */
const stateTones = { queued: 'neutral', submitted: 'neutral', verified: 'warning', overdue: 'danger', resolved: 'success',
  rejected: 'danger', expired: 'danger' };

/** @param {Report} report A message's newest report can be repeated in a higher category, and a rejected one also in its own. */
function renderRepeatButton({ id, message_id, category, state: reportState }) {
  const choices = categories.slice(0, categories.indexOf(category) + (reportState === 'rejected' ? 1 : 0));
  /** @param {FormValues} values */
  const onSubmit = (values) => applyChange('submitReport', { id, category: values.getText('category') });
  const openDialog = () => openFormDialog(strings.reportAgain, { submitLabel: strings.sendReport, isDestructive: true, onSubmit },
    renderCategories(choices));
  return id === message_id && reportState !== 'expired' && choices.length > 0 && renderButton(strings.reportAgain, openDialog);
}

export function renderReports() {
  const { reports } = state.overview;
  const refreshReports = () => applyChange('refreshReports', {})
    .then(({ is_complete }) => showToast(is_complete ? strings.reportsRefreshed : strings.reportsRefreshing));
  const hasOpenCase = reports.some((report) => report.state === 'verified' || report.state === 'overdue');
  const isRecovering = Boolean(state.status?.is_recovering_reports);
  return renderPane(strings.reports, (hasOpenCase || isRecovering) && !state.status?.is_suspended &&
    renderButton(strings.checkNow, refreshReports, { class: 'button slow' }),
    h('p', { class: 'hint' }, strings.reportsHint),
    isRecovering && h('p', {}, strings.recoveringReports),
    reports.length ? h('ul', { class: 'stack' }, reports.map(renderReport))
      : !isRecovering && h('div', { class: 'empty' }, renderIcon('flag'), strings.noReports),
    renderDismissedRequestsButton());
}

/** @param {Report} report */
function renderReport(report) {
  const { id, preview, resolution, due_at } = report;
  const explanation = report.state === 'queued' && state.status?.is_suspended ? strings.reportHeld
    : strings.reportExplanations[report.state];
  const saveProof = async () => {
    downloadFile('hush-report-proof.json', new Blob([JSON.stringify(await callMethod('getReportProof', { id }))]));
    showToast(strings.proofSaved);
  };
  return h('li', { key: id, class: 'card stack report-card' },
    h('div', { class: 'row' }, h('h2', { class: 'grow' }, strings.categories[report.category]),
      renderBadge(strings.reportStates[report.state], stateTones[report.state])),
    preview && (preview.name || preview.text) &&
      h('p', { class: 'evidence' }, preview.name && renderText(preview.name), renderText(preview.text)),
    h('p', {}, resolution ? strings.resolutions[resolution] : explanation, report.verdict === 'entry_fault' && ` ${strings.entryFault}`),
    renderDefinitions([
      [strings.attachment, renderReportedFile(preview)],
      [strings.sender, preview && renderFingerprint(preview.sender)],
      [strings.kind, preview && strings.kinds[preview.kind]],
      [strings.reportedAt, formatTime(report.created_at)],
      [strings.dueAt, !resolution && due_at && formatTime(due_at)],
    ]),
    renderCopyState(report),
    report.state !== 'queued' && h('div', { class: 'row' }, renderButton(strings.saveProof, saveProof), renderRepeatButton(report)));
}
