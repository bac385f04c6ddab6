// Selecting several messages of the open chat, to report them in one step.

import { renderButton } from '../shared/controls.js';
import { focusElement, renderPage, showToast } from '../shared/page.js';
import { isolateText } from '../shared/text.js';
import { h } from '../shared/vendor/preact.js';
import { callMethod } from './api.js';
import { reportMessages } from './edits.js';
import { summarizeMessage } from './message_summary.js';
import { state } from './state.js';
import { strings } from './strings/index.js';
/** @import { Message } from './api.js' */

const maxSelectedCount = 20;

/** @param {Message} message It starts the selection if there is none. */
export function toggleSelection(message) {
  if (!state.chat) return;
  const selection = state.chat.selection ??= new Set();
  if (selection.has(message.id)) selection.delete(message.id);
  else if (selection.size < maxSelectedCount) selection.add(message.id);
  else showToast(strings.selectionFull(maxSelectedCount));
  renderPage();
}

function endSelection() {
  if (state.chat) state.chat.selection = undefined;
  renderPage();
  focusElement('main h1');
}

/**
 * @param {Message} message
 * @param {boolean} checked
 */
export function renderSelectionBox(message, checked) {
  /** @param {Event} event */
  const onChange = ({ target }) => {
    toggleSelection(message);
    /** @type {HTMLInputElement} */ (target).checked = Boolean(state.chat?.selection?.has(message.id)); // It may have been refused.
  };
  return h('label', { class: 'checkbox selection-box' },
    h('input', { type: 'checkbox', checked, 'aria-label': isolateText(summarizeMessage(message)) || strings.deletedMessage, onChange }));
}

/** @param {Set<string>} selection */
export function renderSelectionBar(selection) {
  const reportSelected = async () => {
    const deletedIds = await callMethod('findDeletedMessages', { message_ids: [...selection] });
    for (const id of deletedIds) selection.delete(id);
    if (deletedIds.length > 0) showToast(strings.errors.not_found);
    else if (await reportMessages(...selection)) endSelection();
  };
  return h('div', { class: 'composer row selection-bar' },
    h('strong', { class: 'grow', role: 'status' }, strings.selectedCount(selection.size)),
    renderButton(strings.endSelection, endSelection),
    renderButton(strings.report, reportSelected, { class: 'button primary danger', disabled: selection.size === 0 }));
}
