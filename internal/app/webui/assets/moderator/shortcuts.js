// Keyboard shortcuts. No single key changes a case: each action still opens its dialog.

import { renderButton, renderDefinitions, renderSwitch } from '../shared/controls.js';
import { focusElement, openDialog, renderPage } from '../shared/page.js';
import { h } from '../shared/vendor/preact.js';
import { claimNextCase, releaseClaim } from './claims.js';
import { isInviter } from './store.js';

/** @type {Record<string, [description: string, run: () => unknown]>} By KeyboardEvent.key, in lower case. */
const shortcuts = {
  n: ['Claim the next case', claimNextCase],
  x: ['Release your claim', releaseClaim],
  j: ['Select the next row', () => selectRow(1)],
  k: ['Select the previous row', () => selectRow(-1)],
  d: ['Dismiss', () => clickAction('dismiss')],
  w: ['Warn', () => clickAction('warn')],
  s: ['Suspend', () => clickAction('suspend')],
  e: ['Escalate', () => clickAction('escalate')],
  '/': ['Search', () => focusElement('.filters [name="query"]')],
  '?': ['List the shortcuts', showShortcuts],
};

/** Speech input can type letters by accident, so they can be turned off. */
let areLettersEnabled = true;
/** It is true during a shortcut's call, when the selected case may be about to change. */
let isBusy = false;

/** @param {string} action */
function clickAction(action) {
  /** @type {HTMLElement | null} */ (document.querySelector(`.case-actions [data-action="${action}"]`))?.click();
}

/** @param {number} offset */
function selectRow(offset) {
  const rows = /** @type {HTMLElement[]} */ ([...document.querySelectorAll('.case-row')]);
  const row = rows[Math.max(rows.findIndex((listed) => listed.hasAttribute('aria-current')) + offset, 0)];
  row?.scrollIntoView({ block: 'nearest' });
  row?.click();
}

function showShortcuts() {
  const setLettersEnabled = (/** @type {boolean} */ isEnabled) => {
    areLettersEnabled = isEnabled;
    renderPage();
  };
  void openDialog('Keyboard shortcuts', () => [
    renderDefinitions([
      ...Object.entries(shortcuts).map(([key, [description]]) => /** @type {[string, string]} */ ([key.toUpperCase(), description])),
      ['Ctrl+Enter', 'Confirm a dialog'],
    ]),
    renderSwitch('Use single-key shortcuts', areLettersEnabled, setLettersEnabled),
  ]);
}

export function renderShortcutsButton() {
  return h('small', {}, renderButton('Keyboard shortcuts', showShortcuts, { class: 'link-button' }));
}

/** @param {KeyboardEvent} event */
export async function handleShortcut(event) {
  const target = /** @type {HTMLElement} */ (event.target), hasModifier = event.ctrlKey || event.metaKey;
  if (event.repeat || event.isComposing) return;
  if (event.key === 'Enter' && hasModifier) return target.closest('dialog')?.querySelector('form')?.requestSubmit();
  const shortcut = shortcuts[event.key?.toLowerCase()];
  if (!shortcut || !areLettersEnabled || isBusy || isInviter() ||
    hasModifier || event.altKey || document.querySelector('dialog') ||
    target.matches('input, textarea, select')) return;
  event.preventDefault();
  isBusy = true;
  try {
    await shortcut[1]();
  } finally {
    isBusy = false;
  }
}
