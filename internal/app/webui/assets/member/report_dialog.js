// Making reports. Each holds one message, however many the member sends in one step.

import { openFormDialog, renderBadge, renderBanner, renderButton, renderCheckbox, renderDefinitions } from '../shared/controls.js';
import { formatTime } from '../shared/locale.js';
import { showToast } from '../shared/page.js';
import { renderEncodedText, renderEvidence, renderFingerprint } from '../shared/text.js';
import { h } from '../shared/vendor/preact.js';
import { callMethod } from './api.js';
import { PhotoThumbnail, hasFile } from './attachment.js';
import { canUploadNow, renderReportedFile, renderUploadChoice } from './report_copy.js';
import { state } from './state.js';
import { openView, refreshState } from './store.js';
import { strings } from './strings/index.js';
/** @import { FormValues } from '../shared/controls.js' */
/** @import { Methods, Report } from './api.js' */

/** @typedef {Methods['previewReport'][1] & {id: string}} ReportedItem */

/** The client keeps the file of a message that disappears for 15 minutes from each preview. */
const previewIntervalMs = 4 * 60_000;
/** It covers the first and the last version of each message of a full selection. */
const previewBatchSize = 40;

/** @type {Report['category'][]} The most urgent is first. */
export const categories = ['threat', 'harassment', 'spam', 'other'];

/** @param {Report['category'][]} choices The last is the default. */
export function renderCategories(choices) {
  return h('fieldset', { class: 'categories' },
    h('legend', {}, strings.category),
    choices.map((value) => renderCheckbox(strings.categories[value],
      { type: 'radio', name: 'category', value, defaultChecked: value === choices.at(-1) })));
}

/** @param {string} messageId */
export function isReported(messageId) {
  return state.overview.reports.some(({ id }) => id === messageId);
}

/**
 * @param {string} id
 * @param {string} className
 * @param {string[]} accompanyingIds They are reported with it.
 */
export function renderReportButton(id, className = 'button small danger', accompanyingIds = []) {
  return isReported(id) ? renderBadge(strings.reported)
    : renderButton(strings.report, () => openReportDialog(...accompanyingIds, id), { class: className });
}

/**
 * Returns whether the member sent the reports.
 * @param {string[]} ids Those of messages, names or requests.
 */
export function openReportDialog(...ids) {
  return chooseAndReport(ids, async () => ids);
}

/**
 * Is openReportDialog for the result of chooseIds. It loads the evidence of all ids meanwhile, because a timer can end during the choice.
 * @param {string[]} ids The most important come first.
 * @param {() => Promise<string[] | undefined>} chooseIds It returns some of ids, or undefined if the member cancels.
 */
export async function chooseAndReport(ids, chooseIds) {
  /** @type {Map<string, ReportedItem>} */
  const items = new Map();
  const loadItem = async (/** @type {string} */ id) => {
    const item = items.get(id) ?? { id, ...await callMethod('previewReport', { id }) };
    items.set(id, item);
    return item;
  };
  const listUnreported = (/** @type {string[]} */ listed) => [...new Set(listed)].filter((id) => !isReported(id));
  const unloadedIds = listUnreported(ids);
  const loadBatch = () => Promise.allSettled(unloadedIds.splice(0, previewBatchSize).map(loadItem));
  await loadBatch();
  void (async () => { // A sender can make thousands of edits, for which the dialog must not wait.
    while (unloadedIds.length > 0) await loadBatch();
  })();
  const timer = setInterval(() => [...items.values()].filter(hasAttachment)
    .forEach(({ id }) => callMethod('previewReport', { id }).catch(() => {})), previewIntervalMs);
  try {
    const chosenIds = await chooseIds().finally(() => unloadedIds.splice(0));
    return chosenIds ? await confirmReports(await Promise.all(listUnreported(chosenIds).map(loadItem))) : false;
  } finally {
    clearInterval(timer);
  }
}

/** @param {ReportedItem} item */
function hasAttachment({ preview }) {
  return Boolean(preview.attachment_kind);
}

/** @param {ReportedItem[]} items */
async function confirmReports(items) {
  if (items.length === 0) {
    openView('reports');
    return false;
  }
  const senders = [...new Set(items.map(({ preview }) => preview.sender))].filter((sender) => !state.overview.blocked.includes(sender));
  let isSent = false;
  /** @type {(values: FormValues, signal: AbortSignal) => Promise<boolean>} Submitting a report again changes nothing. */
  const onSubmit = async (values, signal) => {
    for (const { id, evidence, preview } of items) {
      const report = await callMethod('submitReport', { id, evidence, preview, category: values.getText('category') });
      isSent = true;
      signal.throwIfAborted();
      if (values.has('upload') && canUploadNow(report)) await callMethod('uploadReportCopy', { id: report.id });
      signal.throwIfAborted();
    }
    for (const member of values.has('block') ? senders : []) await callMethod('setBlocked', { member, is_enabled: true });
    await refreshState().catch(() => {}); // The reports are saved. The event stream reports a lost connection.
    return true;
  };
  const fileItems = items.filter(hasAttachment);
  const deadlineMs = Math.min(...items.map(({ preview }) => Date.parse(preview.reportable_until)));
  const describeDeadline = deadlineMs > Date.now() ? strings.reportableUntil : strings.reportWindowEnded;
  const isSingle = items.length === 1;
  const submitLabel = isSingle ? strings.sendReport : strings.sendReports(items.length);
  const isCompleted = await openFormDialog(strings.reportTitle, { submitLabel, isDestructive: true, onSubmit },
    renderCategories(categories), // It comes first, because the previews can fill the screen, on which the button stays.
    !isSingle && renderBanner('warning', strings.severalReportsWarning),
    h('div', { class: 'stack compact report-preview' },
      h('h3', {}, strings.reportPreview),
      items.map(renderReportedItem),
      h('small', {}, `${strings.reportPrivacy} ${describeDeadline(formatTime(deadlineMs, 'date'))}`)),
    fileItems.length > 0 && renderUploadChoice(fileItems.some(({ attachment }) => attachment && !hasFile(attachment))),
    senders.length > 0 &&
      renderCheckbox(senders.length > 1 ? strings.alsoBlockAll(senders.length) : strings.alsoBlock, { name: 'block' }, strings.blockHint));
  if (isSent) showToast(state.status?.is_suspended ? strings.reportHeld : strings.reportQueued);
  return Boolean(isCompleted);
}

/** @param {ReportedItem} item */
function renderReportedItem({ id, attachment, preview, name, text }) {
  return [
    attachment?.kind === 'photo' && h(PhotoThumbnail, { id, attachment }),
    text && renderEvidence(text),
    renderDefinitions([
      [strings.attachment, renderReportedFile(preview)],
      [strings.name, name && renderEncodedText(name)],
      [strings.sender, renderFingerprint(preview.sender)],
      [strings.sentAt, formatTime(preview.time)],
      [strings.kind, strings.kinds[preview.kind]],
    ]),
  ];
}
