// Choosing files, and the dialog that shows them before they are sent.

import { InputError, renderBanner, renderCheckbox, renderField, renderIconButton, renderSelect } from '../shared/controls.js';
import { renderIcon } from '../shared/icons.js';
import { formatSize } from '../shared/locale.js';
import { renderPage, showToast } from '../shared/page.js';
import { postRequest } from '../shared/rpc.js';
import { renderText } from '../shared/text.js';
import { h } from '../shared/vendor/preact.js';
import { useBlobURL } from './blob_url.js';
import { showSentMessage } from './composer.js';
import { updateDraft } from './drafts.js';
import { canReadCanvas, preparePhotos } from './photo.js';
import { isAnimation, isCameraFormat } from './picture_formats.js';
import { openSendDialog } from './send_dialog.js';
import { findConversation, getDraft, state } from './state.js';
import { findOpeningChatId } from './store.js';
import { strings } from './strings/index.js';
/** @import { FormValues } from '../shared/controls.js' */
/** @import { Message } from './api.js' */
/** @import { Photo } from './photo.js' */
/** @import { MessageQueuer } from './send_dialog.js' */
/** @import { MenuAction } from './touch.js' */

/** @typedef {{name: string, data: Blob, preview?: Blob, placeholder?: string, durationMs?: number}} PreparedFile */
/**
 * @typedef {object} ChosenFile
 * @property {File} file
 * @property {Blob} [data] The contents of file when it was chosen. A browser refuses to read a file that has changed since.
 * @property {Photo[]} [photos] It is set once file is prepared, and is empty unless file became photos.
 * @property {string} [pictureNotice] Why a picture, which may hold a location, became no photo.
 * @property {number} sentCount
 */

/** client.MaxFileSize. */
export const maxFileSize = 4 << 20;
const maxFileCount = 10;

const pickers = /** @type {const} */ ({
  camera: { accept: 'image/*', capture: 'environment' }, image: { accept: 'image/*', multiple: true }, file: { multiple: true },
});

/** @param {string | undefined} conversationId A request through a link has no attachment. */
export function canAttach(conversationId) {
  const conversation = findConversation(conversationId);
  return Boolean(conversation?.can_send && conversation.state === 'active');
}

/** @param {string} conversationId The inputs stay in the document while the system's picker or camera covers the page. */
export function renderFilePickers(conversationId) {
  /** @param {Event} event */
  const onChange = (event) => {
    const input = /** @type {HTMLInputElement} */ (event.target), files = [...input.files ?? []];
    input.value = ''; // Otherwise choosing the same file again would be no change.
    return openFilesDialog(conversationId, files);
  };
  return Object.entries(pickers).map(([name, attributes]) =>
    h('input', { id: `pick-${name}`, type: 'file', hidden: true, onChange, ...attributes }));
}

/**
 * @param {boolean} hasCamera
 * @returns {MenuAction[]}
 */
export function listPickerActions(hasCamera) {
  return /** @type {const} */ (['camera', 'image', 'file']).slice(hasCamera ? 0 : 1)
    .map((name) => ({ name, icon: name, label: strings.pickers[name], run: () => document.getElementById(`pick-${name}`)?.click() }));
}

/** Takes the files that are pasted or dropped anywhere in an open chat. A browser would replace the page with a dropped file. */
export function watchFileTransfers() {
  /**
   * @param {Event} event
   * @param {DataTransfer | null} transfer
   */
  const takeFiles = (event, transfer) => {
    const isFileInput = event.target instanceof HTMLInputElement && event.target.type === 'file';
    if (!transfer?.types.includes('Files') || isFileInput) return;
    event.preventDefault();
    const id = findOpeningChatId() ?? state.chat?.id;
    if (id && canAttach(id) && !document.querySelector('dialog[open]')) void openFilesDialog(id, [...transfer.files]);
  };
  for (const type of /** @type {const} */ (['dragover', 'drop'])) addEventListener(type, (event) => takeFiles(event, event.dataTransfer));
  addEventListener('paste', (event) => { // An office program copies a text together with a picture of it.
    if (!event.clipboardData?.types.includes('text/rtf')) takeFiles(event, event.clipboardData);
  });
}

/**
 * @param {string} conversationId
 * @param {File[]} files
 */
async function openFilesDialog(conversationId, files) {
  if (files.length === 0) return;
  if (files.length > maxFileCount) return showToast(strings.tooManyFiles(maxFileCount), 'toast danger');
  /** @type {ChosenFile[]} Those that are not yet sent. */
  let chosen = files.map((file) => ({ file, sentCount: 0 }));
  let quality = 'standard', preparation = prepareFiles(chosen, false);
  /** @type {(item: ChosenFile) => PreparedFile[]} A camera's file name has the time, so a photo has none. */
  const listPrepared = ({ file, data = file, photos, sentCount }) => (photos?.length && quality !== 'original'
    ? photos.slice(sentCount).map((photo) => ({ name: '', ...photo })) : [{ name: file.name, data }]);
  const isUnchanged = (/** @type {ChosenFile} */ { photos }) => quality === 'original' || photos?.length === 0;
  const listPictureNotices = () => (quality === 'original' ? [] : [...new Set(chosen.flatMap(({ pictureNotice }) => pictureNotice ?? []))]);
  const removeFile = (/** @type {ChosenFile} */ item) => {
    chosen = chosen.filter((other) => other !== item);
    renderPage();
  };
  const hasPhoto = () => chosen.some(({ photos }) => photos?.length);
  let isCaptionSent = false;
  /** @type {(values: FormValues, queueMessage: MessageQueuer) => Promise<void>} */
  const onSubmit = async (values, queueMessage) => {
    const warnedItems = chosen.filter(isUnchanged); // The dialog's warning has covered only these.
    const checkChoice = () => {
      if (chosen.flatMap(listPrepared).some(describeProblem)) throw new InputError(strings.unsendableFile);
      if (chosen.some((item) => isUnchanged(item) && !warnedItems.includes(item))) throw new InputError(strings.checkFilesAgain);
      if (listPictureNotices().length > 0 && !values.has('unchanged')) throw new InputError(strings.confirmUnchanged);
    };
    await preparation;
    for (const item of chosen) { // A second submission, after a refusal, sends only the rest.
      checkChoice(); // The member can remove a file, or change the quality, while another is sent.
      for (const prepared of listPrepared(item)) {
        if (!chosen.includes(item)) break;
        await queueMessage(() => sendDraftFile(conversationId, prepared, isCaptionSent ? '' : values.getText('caption')));
        isCaptionSent = true;
        item.sentCount++;
      }
      if (chosen.length > 1) removeFile(item);
    }
  };
  const setQuality = (/** @type {string} */ value) => {
    quality = value;
    if (value !== 'original') preparation = preparation.then(() => prepareFiles(chosen, value === 'detailed'));
    renderPage();
  };
  const isSent = await openSendDialog(strings.sendFiles, { conversationId, onSubmit }, () => [
    h('ul', { class: 'stack compact chosen-files' }, chosen.map((item) => h('li', { key: files.indexOf(item.file), class: 'row' },
      item.photos ? listPrepared(item).map(renderPreparedFile) : h('progress', { class: 'grow', 'aria-label': strings.preparingFile }),
      chosen.length > 1 && renderIconButton('close', strings.removeFile, () => removeFile(item))))),
    chosen.some((item) => listPrepared(item).length > 1) && h('small', {}, strings.slicedPicture),
    chosen.some(isUnchanged) ? renderBanner('warning', [strings.metadataWarning, ...listPictureNotices()].join(' '))
      : hasPhoto() && h('small', {}, strings.metadataRemoved),
    listPictureNotices().length > 0 && renderCheckbox(strings.sendUnchanged, { name: 'unchanged' }),
    renderField(strings.caption, { name: 'caption', rows: 1, class: 'growing' }),
    hasPhoto() && renderSelect(strings.photoQuality, quality, Object.entries(strings.photoQualities), setQuality),
  ]);
  if (isSent) await showSentMessage(conversationId);
}

/**
 * Decodes one file at a time, to bound the memory.
 * @param {ChosenFile[]} chosen
 * @param {boolean} isDetailed
 */
async function prepareFiles(chosen, isDetailed) {
  for (const item of chosen) {
    const { file } = item;
    // A file that cannot be read, such as a directory, counts as empty.
    item.data ??= file.size > maxFileSize ? file : new Blob([await file.arrayBuffer().catch(() => '')]);
    const photos = await preparePhotos(item.data, isDetailed);
    item.pictureNotice = photos.length > 0 ? undefined : await explainPicture(item.data).catch(() => undefined);
    item.photos = photos;
    renderPage();
  }
}

/** @param {Blob} data It became no photo. Returns undefined unless it may be a camera's picture. */
async function explainPicture(data) {
  if (!await isCameraFormat(data)) return undefined;
  if (await isAnimation(data)) return strings.animatedPicture;
  return canReadCanvas() ? strings.unconvertedPicture : strings.blockedCanvas;
}

/** @param {PreparedFile} file */
function describeProblem({ data }) {
  if (data.size === 0) return strings.emptyFile;
  return data.size > maxFileSize ? strings.errors.file_too_large : '';
}

/** @param {PreparedFile} file */
function renderPreparedFile(file) {
  const { name, data, preview } = file;
  return preview ? h(PreparedPhoto, { data }) : [
    h('span', { class: 'avatar color-0' }, renderIcon('file')),
    h('span', { class: 'grow' }, renderText(name), h('small', {}, formatSize(data.size)),
      h('small', { class: 'failure', role: 'alert' }, describeProblem(file))),
  ];
}

/** @param {{data: Blob}} props It shows the bytes that will be sent. */
function PreparedPhoto({ data }) {
  const src = useBlobURL(() => data, [data]);
  return h('span', { class: 'grow' }, src && h('img', { src, alt: strings.attachmentKinds.photo }));
}

/**
 * Resolves once the client has stored the file.
 * @param {string} conversation_id
 * @param {PreparedFile} file
 * @param {string} text The caption.
 * @param {string} [reply_to]
 * @returns {Promise<Message>}
 */
async function sendFile(conversation_id, { name, data, preview, placeholder, durationMs = 0 }, text, reply_to) {
  const header = { conversation_id, name, text, reply_to, placeholder, preview_size: preview?.size, duration_ms: Math.ceil(durationMs) };
  return (await postRequest('sendFile', new Blob([JSON.stringify(header), preview ?? '', data]))).json();
}

/**
 * Sends a file that answers the message that the conversation's draft quotes.
 * @param {string} conversationId
 * @param {PreparedFile} file
 * @param {string} text
 */
export async function sendDraftFile(conversationId, file, text) {
  const { replyTo } = getDraft(conversationId);
  const message = await sendFile(conversationId, file, text, replyTo?.id);
  if (replyTo) updateDraft(conversationId, { replyTo: undefined });
  return message;
}
