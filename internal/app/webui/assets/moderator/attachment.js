// A reported file. Only a photo or a voice note that the program has checked is displayed. Anything else can only be saved.

import { downloadFile, renderBanner, renderButton } from '../shared/controls.js';
import { renderPage } from '../shared/page.js';
import { formatBytes } from '../shared/text.js';
import { h } from '../shared/vendor/preact.js';
import { callMethod } from './api.js';
import { formatCount, getAttachmentLabel } from './labels.js';
import { getCurrentTime } from './store.js';
/** @import { Case, CaseFile, ReportedAttachment } from './api.js' */

/** A read that closely follows a report would show the mailbox operator that this report has a file. */
const minAutomaticAgeMs = 10 * 60_000;
const placeholderWidth = 4;

/**
 * @typedef {object} LoadedFile
 * @property {Omit<CaseFile, 'data'>} [response] It is absent while the call is in progress.
 * @property {Blob} [contents]
 * @property {string} [url] Set if contents can be displayed.
 * @property {boolean} [isRevealed]
 */

/** The files of the selected case, by whether each is the preview. */
let selection = { caseId: '', files: /** @type {Map<boolean, LoadedFile>} */ (new Map()) };

/** @param {Case | undefined} selected The files of any other case are discarded. */
export function selectAttachment(selected) {
  if (selection.caseId === (selected?.id ?? '')) return;
  selection.files.forEach(({ url }) => url && URL.revokeObjectURL(url));
  selection = { caseId: selected?.id ?? '', files: new Map() };
  const attachment = selected?.message.attachment;
  if (attachment && getAttachmentLabel(attachment) !== 'File' && getCurrentTime() - Number(selected.reported_unix_ms) > minAutomaticAgeMs) {
    loadMissingFiles(attachment).catch(() => {}); // The button remains, and shows the error of its own call.
  }
}

/** @param {ReportedAttachment} attachment */
function listPreviewFlags({ preview }) {
  return preview ? [false, true] : [false];
}

/** @param {ReportedAttachment} attachment */
function loadMissingFiles(attachment) {
  return Promise.all(listPreviewFlags(attachment).filter((isPreview) => !selection.files.get(isPreview)?.contents).map(loadFile));
}

/** @param {boolean} isPreview */
async function loadFile(isPreview) {
  const { caseId, files } = selection;
  files.set(isPreview, {});
  renderPage();
  try {
    const { data, ...response } = await callMethod('getCaseFile', { id: caseId, is_preview: isPreview });
    const contents = data
      ? new Blob([Uint8Array.from(atob(data), (byte) => byte.charCodeAt(0))], { type: response.checked_type || 'application/octet-stream' })
      : undefined;
    const url = contents && response.checked_type && files === selection.files ? URL.createObjectURL(contents) : undefined;
    files.set(isPreview, { response, contents, url });
  } catch (error) {
    files.delete(isPreview);
    throw error;
  } finally {
    renderPage();
  }
}

/** @param {ReportedAttachment} attachment What the franked content says about it. */
export function renderAttachmentSummary(attachment) {
  const { file, width, height, duration_ms, placeholder } = attachment;
  const details = [getAttachmentLabel(attachment), formatCount(file.size, 'byte'), width > 0 && `${width} × ${height} pixels`,
    duration_ms > 0 && formatCount(Math.ceil(duration_ms / 1000), 'second')];
  return h('div', { class: 'row attachment-summary' },
    placeholder && h('svg', { viewBox: `0 0 ${placeholderWidth} ${placeholderWidth}`, role: 'img', 'aria-label': 'Placeholder' },
      formatBytes(placeholder).match(/.{6}/g)?.map((color, index) =>
        h('rect', { x: index % placeholderWidth, y: Math.floor(index / placeholderWidth), width: 1, height: 1, fill: `#${color}` }))),
    h('div', {}, details.filter(Boolean).join(' · '), h('small', {}, 'SHA-256 ', h('code', {}, formatBytes(file.digest)))));
}

/** @param {Case} selected */
export function renderAttachmentFiles({ id, message: { attachment } }) {
  if (!attachment || id !== selection.caseId) return null;
  const files = listPreviewFlags(attachment).map((isPreview) => selection.files.get(isPreview));
  const isLoading = files.some((file) => file && !file.response);
  return h('div', { class: 'stack compact attachment-files' },
    // A sender can make the preview and the photo differ, so both are shown.
    h('div', { class: 'renditions' }, files.map((file, index) =>
      file?.response && renderFile(file, index > 0 ? 'Preview' : getAttachmentLabel(attachment)))),
    isLoading ? h('small', { role: 'status' }, 'Loading…') : files.some((file) => !file?.contents) &&
      h('div', {}, renderButton(files.some(Boolean) ? 'Check again' : 'Load the reporter’s copy', () => loadMissingFiles(attachment))));
}

/**
 * @param {LoadedFile} file
 * @param {string} label
 */
function renderFile(file, label) {
  const { response, contents, url, isRevealed } = file;
  if (!contents) {
    return renderBanner('warning', [
      response?.is_shard_unavailable ? `${label}: the file store did not answer.`
        : `${label}: no reporter’s copy is stored. It can arrive days after the report, and never does if no reporter has downloaded it.`,
      response?.wrong_copy_count ? ` Refused: ${formatCount(response.wrong_copy_count, 'upload')} of another file.` : '',
    ].join(''));
  }
  const toggleBlur = () => {
    file.isRevealed = !isRevealed;
    renderPage();
  };
  // The sender's name for the file could make the system run it.
  const saveFile = () => downloadFile(`${selection.caseId}-${label.toLowerCase().replace(' ', '-')}.bin`, contents.slice());
  return h('figure', { class: 'stack compact' },
    !url ? h('p', {}, 'This file cannot be shown here. It may be harmful, so open it only on an isolated computer.')
      : contents.type.startsWith('audio/') ? h('audio', { src: url, controls: true, 'aria-label': label })
        : renderButton([h('img', { src: url, alt: label }), !isRevealed && h('span', {}, `Show ${label.toLowerCase()}`)], toggleBlur,
          { class: 'reported-image', 'aria-pressed': Boolean(isRevealed) }),
    h('figcaption', { class: 'row wrap' }, h('small', { class: 'grow' }, `${label}: it matches the signed SHA-256.`),
      renderButton('Save', saveFile, { class: 'button small' })));
}
