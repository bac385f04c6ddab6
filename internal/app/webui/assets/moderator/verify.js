// The verification of an exported report, or of a reporter's proof.

import { InputError, renderDefinitions, renderField, renderForm } from '../shared/controls.js';
import { formatTime } from '../shared/locale.js';
import { renderPage } from '../shared/page.js';
import { h } from '../shared/vendor/preact.js';
import { verifyFile } from './api.js';
import { renderCommitments, renderReportedText } from './evidence.js';
import { getKindLabel, renderSender, verdictLabels } from './labels.js';
import { state } from './store.js';
/** @import { Verification } from './api.js' */
/** @import { View } from './store.js' */

/** Twice reportfile.MaxSize, which UTF-16 can need. */
const maxFileSize = 8 << 20;

/** @type {Record<number, string>} By franking.Verdict. */
const explanations = {
  2: 'The file is forged, altered or not a report.',
  3: 'The message is older than the report window.',
  4: 'Moderation cannot decide now. Try again later.',
};

/** @type {WeakMap<File, Verification>} A verdict is shown only while its file is the chosen one. */
const verifications = new WeakMap();
/** @type {{file?: File, visitCount: number}} */
let choice = { visitCount: 0 };

/** @type {View} */
export const verifyView = {
  title: 'Verify a file',
  icon: 'shield',
  renderContent: () => h('div', { class: 'case-columns' },
    h('div', { class: 'card' }, renderForm({ submitLabel: 'Verify', onSubmit: submitFile },
      renderField('Proof or exported report',
        { name: 'report', type: 'file', required: true, onChange: recordChoice, onCancel: recordChoice },
        'A member creates it with “Save proof”, or with “hush report ID” and --proof or --export. Verifying opens no case, and revealing a sender is audited.'))),
    h('div', { role: 'status' }, renderChosenVerification())),
};

/** @param {Event} event Choosing the same path again gives a cancel event, although its contents may have changed. */
function recordChoice(event) {
  choice = { file: /** @type {HTMLInputElement} */ (event.target).files?.[0], visitCount: state.visitCount };
  if (choice.file) verifications.delete(choice.file);
  renderPage();
}

async function submitFile() {
  const { file } = choice;
  if (!file) return;
  verifications.delete(file);
  renderPage();
  if (file.size > maxFileSize) throw new InputError('This file is too large to be a report.');
  verifications.set(file, await verifyFile(file));
  renderPage();
}

function renderChosenVerification() {
  const verification = choice.visitCount === state.visitCount && choice.file && verifications.get(choice.file);
  return verification && renderVerification(verification);
}

/** @param {Verification} result */
function renderVerification({ verdict, message, commitments }) {
  return h('article', { class: 'card stack case' },
    h('h2', {}, `Verdict: ${verdictLabels[verdict]}`),
    message ? [
      renderReportedText(message),
      renderDefinitions([['Sender', renderSender(message)], ['Sent', formatTime(Number(message.sent_unix_ms))],
        ['Type', getKindLabel(message)]]),
      renderCommitments(message, commitments),
    ] : h('p', {}, explanations[verdict]));
}
