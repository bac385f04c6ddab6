// The file of a reported message. Moderation never reads the original, so the reporter uploads a copy.

import { openFormDialog, renderButton, renderCheckbox } from '../shared/controls.js';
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

export function renderUploadChoice() {
  return [h('small', {}, strings.copyHint), renderCheckbox(strings.uploadNow, { name: 'upload' }, strings.uploadNowWarning)];
}

/** @param {Report} report */
export function renderCopyState({ id, copy_state }) {
  const confirmUpload = () => openFormDialog(strings.uploadNow,
    { submitLabel: strings.uploadNow, onSubmit: () => applyChange('uploadReportCopy', { id }) }, h('p', {}, strings.uploadNowWarning));
  return copy_state && h('div', { class: 'row wrap' },
    h('small', { class: 'grow' }, strings.copyStates[copy_state]),
    copy_state === 'waiting' && renderButton(strings.uploadNow, confirmUpload, { class: 'button small' }));
}
