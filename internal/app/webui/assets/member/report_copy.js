// The file of a reported message. Moderation never reads the original, so the reporter uploads a copy.

import { openFormDialog, renderBanner, renderButton, renderCheckbox } from '../shared/controls.js';
import { formatSize } from '../shared/locale.js';
import { renderText } from '../shared/text.js';
import { h } from '../shared/vendor/preact.js';
import { applyChange } from './store.js';
import { strings } from './strings/index.js';
/** @import { Report, ReportPreview } from './api.js' */

/** @param {ReportPreview | undefined} preview */
export function renderReportedFile(preview) {
  const { attachment_kind, file_name, file_size = 0 } = preview ?? {};
  return attachment_kind &&
    [strings.attachmentKinds[attachment_kind], ' · ', file_name && [renderText(file_name), ' · '], formatSize(file_size)];
}

/** @param {boolean} lacksFile Whether the upload needs a download first. */
function describeUploadRisk(lacksFile) {
  return lacksFile ? `${strings.uploadNowWarning} ${strings.downloadNowWarning}` : strings.uploadNowWarning;
}

/** @param {boolean} lacksFile */
export function renderUploadChoice(lacksFile) {
  return [
    lacksFile ? renderBanner('warning', strings.incompleteCopyHint) : h('small', {}, strings.copyHint),
    renderCheckbox(strings.uploadNow, { name: 'upload' }, describeUploadRisk(lacksFile)),
  ];
}

/** @param {Report} report */
export function canUploadNow({ copy_state, can_download_copy }) {
  return copy_state === 'waiting' || Boolean(can_download_copy);
}

/** @param {Report} report */
export function renderCopyState(report) {
  const { id, copy_state, is_copy_preview_only, can_download_copy = false } = report;
  const confirmUpload = () => openFormDialog(strings.uploadNow,
    { submitLabel: strings.uploadNow, takesFocus: true, onSubmit: () => applyChange('uploadReportCopy', { id }) },
    h('p', {}, describeUploadRisk(can_download_copy)));
  /** @type {Partial<typeof strings.copyStates>} */
  const previewStates = is_copy_preview_only ? strings.previewCopyStates : {};
  return copy_state && h('div', { class: 'row wrap' },
    h('small', { class: 'grow' }, previewStates[copy_state] ?? strings.copyStates[copy_state]),
    canUploadNow(report) && renderButton(strings.uploadNow, confirmUpload, { class: 'button small' }));
}
