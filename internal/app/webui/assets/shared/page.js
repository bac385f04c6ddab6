// The root of a page's Preact tree, and what lies above the page: dialogs, toasts and announcements.

import { captureControlPositions, guardClick } from './click_guard.js';
import { renderIcon } from './icons.js';
import { sharedStrings } from './locale.js';
import { CallError, isTransportCode } from './rpc.js';
import { useLayoutEffect, useRef } from './vendor/hooks.js';
import { h, render } from './vendor/preact.js';
/** @import { Content } from './vendor/preact.js' */

/**
 * @typedef {object} Page
 * @property {() => Content} renderContent
 * @property {(error: CallError) => string} describeError
 * @property {() => () => void} [captureScroll] Runs before a render, and its result runs after it.
 * @property {() => void} [onDialogsChange] Runs after a dialog has opened or closed.
 */
/** @typedef {(closeDialog: () => void) => Content} DialogBody */
/** @typedef {{id: number, title: string, renderBody: DialogBody, onClose: () => void}} OpenDialog */

const toastDurationMs = 6000;

/** @type {Page} */
let page;
/** @type {OpenDialog[]} In the order of opening. */
let dialogs = [];
let dialogCount = 0;
let toast = { text: '', className: '', timer: 0 };
let isRendering = false;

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

/** Makes the document match the state. It is synchronous, so that its caller can then focus or scroll. */
export function renderPage() {
  if (isRendering) return queueMicrotask(renderPage); // A render can move the focus, and so run a handler.
  const focused = document.activeElement;
  const recordMovedControls = captureControlPositions();
  const restoreScroll = page.captureScroll?.();
  isRendering = true;
  try {
    render([
      page.renderContent(), renderToast(dialogs.length === 0),
      dialogs.map((dialog) => h(Dialog, { key: dialog.id, dialog, isTop: dialog === dialogs.at(-1) })),
    ], document.body);
  } finally {
    isRendering = false;
  }
  restoreScroll?.();
  recordMovedControls();
  if (focused instanceof HTMLElement && focused !== document.body && document.activeElement === document.body) {
    if (focused.isConnected) focused.focus({ preventScroll: true }); // Moving an element removes its focus.
    else focusElement('main h1');
  }
}

/** @param {string} selector */
export function focusElement(selector) {
  const element = document.querySelector(selector);
  if (element instanceof HTMLElement) element.focus({ preventScroll: true });
}

/** @param {boolean} isTopLayer Everything outside the top dialog is inert, so that dialog holds the toast. */
function renderToast(isTopLayer) {
  return h('div', { role: 'status' }, isTopLayer && toast.text !== '' && h('p', { key: toast.timer, class: toast.className }, toast.text));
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

/** @param {{dialog: OpenDialog, isTop: boolean}} props */
function Dialog({ dialog: { id, title, renderBody, onClose }, isTop }) {
  const ref = useRef(/** @type {HTMLDialogElement | null} */ (null));
  useLayoutEffect(() => ref.current?.showModal(), []);
  const titleId = `dialog-title-${id}`;
  const closeDialog = () => ref.current?.close();
  // Only the backdrop has the dialog as its target. A stray tap must not discard input, or a code that is shown once.
  const onPointerDown = (/** @type {Event} */ { target }) => target === ref.current && !ref.current?.querySelector('form, textarea') &&
    closeDialog();
  return h('dialog', { ref, 'aria-labelledby': titleId, onClose, onPointerDown },
    h('div', { class: 'dialog-header' },
      h('h2', { id: titleId, tabIndex: -1 }, title),
      h('button', { class: 'icon-button', 'aria-label': sharedStrings.close, onClick: closeDialog }, renderIcon('close'))),
    h('div', { class: 'dialog-body stack' }, renderBody(closeDialog)),
    renderToast(isTop));
}

/**
 * Opens a modal dialog, whose body is rendered again with the page.
 * @param {string} title
 * @param {DialogBody} renderBody
 * @returns {Promise<void>} Resolves when the dialog closes.
 */
export function openDialog(title, renderBody) {
  const id = ++dialogCount;
  return new Promise((resolve) => {
    const onClose = () => {
      dialogs = dialogs.filter((dialog) => dialog.id !== id);
      renderPage();
      page.onDialogsChange?.();
      resolve();
    };
    dialogs.push({ id, title, renderBody, onClose });
    showToast('');
    page.onDialogsChange?.();
  });
}

export function closeDialogs() {
  for (const dialog of document.querySelectorAll('dialog')) dialog.close();
}
