// The render loop, and what lies above a page: dialogs, toasts and announcements.

import { captureControlPositions, guardClick } from './click_guard.js';
import { focusElement, html, renderInto } from './dom.js';
import { renderIcon } from './icons.js';
import { sharedStrings } from './locale.js';
import { CallError, isTransportCode } from './rpc.js';
/** @import { Content } from './dom.js' */

/**
 * @typedef {object} Page
 * @property {() => Content} renderContent
 * @property {(error: CallError) => string} describeError
 * @property {() => () => void} [captureScroll] Runs before a render, and its result runs after it.
 */
/** @typedef {(closeDialog: () => void) => Content} DialogBody */

const toastDurationMs = 6000;

/** @type {Page} */
let page;
/** @type {Map<HTMLDialogElement, () => Content>} In the order of opening. */
const dialogs = new Map();
let dialogCount = 0;
let toast = { text: '', className: '', timer: 0 };

/** @param {Page} definition */
export function startPage(definition) {
  page = definition;
  addEventListener('click', guardClick, { capture: true });
  // An event handler need not catch a failed call.
  addEventListener('unhandledrejection', (event) => {
    if (!(event.reason instanceof CallError)) return;
    event.preventDefault();
    showToast(describeError(event.reason), 'toast danger');
  });
}

/** @param {CallError} error */
export function describeError(error) {
  return isTransportCode(error.code) ? sharedStrings[error.code] : page.describeError(error);
}

/** Makes the document match the state. */
export function renderPage() {
  const focused = document.activeElement;
  const recordMovedControls = captureControlPositions();
  const restoreScroll = page.captureScroll?.();
  // Everything outside the top dialog is inert, so that dialog holds the toast.
  const topLayer = [...dialogs.keys()].at(-1) ?? document.body;
  for (const [layer, renderContent] of [/** @type {const} */ ([document.body, page.renderContent]), ...dialogs]) {
    const message = layer === topLayer && toast.text && html.p({ key: toast.timer, class: toast.className }, toast.text);
    renderInto(layer, [renderContent(), html.div({ role: 'status' }, message)]);
  }
  restoreScroll?.();
  recordMovedControls();
  if (focused instanceof HTMLElement && focused !== document.activeElement) {
    if (focused.isConnected) focused.focus({ preventScroll: true }); // Moving an element removes its focus.
    else focusElement('main h1');
  }
}

/**
 * Renders the page with a toast, or with none if text is empty.
 * @param {string} text
 * @param {string} className
 */
export function showToast(text, className = 'toast') {
  clearTimeout(toast.timer);
  toast = { text, className, timer: text ? setTimeout(() => showToast(''), toastDurationMs) : 0 };
  renderPage();
}

/** @param {string} text For screen readers only. It does not replace a visible toast. */
export function announceText(text) {
  if (!toast.text || toast.className === 'visually-hidden') showToast(text, 'visually-hidden');
}

/**
 * Opens a modal dialog, whose body is rendered again with the page.
 * @param {string} title
 * @param {DialogBody} renderBody
 * @returns {Promise<void>} Resolves when the dialog closes.
 */
export function openDialog(title, renderBody) {
  const dialog = document.body.appendChild(document.createElement('dialog'));
  const titleId = `dialog-title-${++dialogCount}`;
  const closeDialog = () => dialog.close();
  dialog.setAttribute('aria-labelledby', titleId);
  dialogs.set(dialog, () => [
    html.div({ class: 'dialog-header' },
      html.h2({ id: titleId }, title),
      html.button({ class: 'icon-button', 'aria-label': sharedStrings.close, onclick: closeDialog }, renderIcon('close'))),
    html.div({ class: 'dialog-body stack' }, renderBody(closeDialog)),
  ]);
  showToast('');
  dialog.showModal();
  return new Promise((resolve) => dialog.addEventListener('close', () => {
    dialogs.delete(dialog);
    dialog.remove();
    renderPage();
    resolve();
  }));
}

export function closeDialogs() {
  for (const dialog of dialogs.keys()) dialog.close();
}
