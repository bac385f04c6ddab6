// Labels for the values that moderation returns.

import { renderBadge, renderButton } from '../shared/controls.js';
import { formatDuration, formatTime } from '../shared/locale.js';
import { renderEncodedText, renderFingerprint } from '../shared/text.js';
import { h } from '../shared/vendor/preact.js';
import { getCurrentTime, openView } from './store.js';
/** @import { Tone } from '../shared/controls.js' */
/** @import { Content } from '../shared/vendor/preact.js' */
/** @import { AuditEntry, Case, ReportedAttachment, ReportedMessage, Standing } from './api.js' */

export const secondsPerDay = 86400;
/** @type {Record<number, [string, Tone]>} By reportwire.Category. */
export const categories = { 1: ['Other', 'neutral'], 2: ['Spam', 'neutral'], 3: ['Harassment', 'warning'], 4: ['Threat', 'danger'] };
/** @type {Record<number, string>} By TakeActionRequest.reason. */
export const reasonLabels = { 0: 'Breaking this network’s rules', 2: 'Spam', 3: 'Harassment', 4: 'Threats' };
/** By reportwire.Resolution. */
const resolutionLabels = ['', 'Dismissed', 'Closed with a warning', 'Closed with a suspension'];
/** @type {Record<number, string>} By franking.ContentKind. */
const kindLabels = {
  1: 'Message', 2: 'Member name', 3: 'Group name', 4: 'Request', 7: 'Edited message', 8: 'Reaction', 9: 'Poll', 10: 'Group description',
};
/** @type {Record<number, string>} By franking.MediaType. */
const mediaLabels = { 1: 'Photo', 2: 'Voice note', 3: 'Voice note', 4: 'Voice note' };
/** By franking.Verdict. Index 0 is a report that could not be decrypted. */
export const verdictLabels = ['Unreadable', 'Verified', 'Rejected', 'Expired', 'Unavailable', 'Entry fault'];

/**
 * @param {string | number} count
 * @param {string} noun
 */
export function formatCount(count, noun) {
  return `${Number(count).toLocaleString('en')} ${noun}${Number(count) === 1 ? '' : 's'}`;
}

/** @param {ReportedAttachment} attachment */
export function getAttachmentLabel({ file }) {
  return mediaLabels[file.type] ?? 'File';
}

/** @param {ReportedMessage} message */
export function getKindLabel({ kind, attachment }) {
  return attachment ? getAttachmentLabel(attachment) : kindLabels[kind] ?? 'Content';
}

/** @param {string} unixMs */
export function formatTimeDistance(unixMs) {
  return formatDuration(Math.abs(getCurrentTime() - Number(unixMs)) / 1000, true);
}

/** @param {string} action An action of the audit log, such as create_invite. */
export function formatAction(action) {
  return action.charAt(0).toUpperCase() + action.slice(1).replaceAll('_', ' ');
}

/** @param {AuditEntry} entry Returns what it told the member, other than an answer. */
export function formatTerms({ reason, duration_seconds }) {
  const length = duration_seconds > 0 && `For ${formatDuration(duration_seconds, true)}`;
  return [reason > 1 && reasonLabels[reason], length].filter(Boolean).join(' · ');
}

/** @param {Standing} standing */
export function formatSuspensionEnd(standing) {
  return Number(standing?.ends_unix_ms) > 0 ? formatTime(Number(standing?.ends_unix_ms)) : 'When reinstated';
}

/** @param {Case} listed */
export function isClosed(listed) {
  return listed.state === 'CASE_STATE_CLOSED';
}

/** @param {Case} listed */
export function renderCaseBadges(listed) {
  const category = categories[listed.category];
  return [
    category && renderBadge(...category),
    !isClosed(listed) && [
      listed.priority > 0 && renderBadge('Priority', 'warning'),
      listed.reopen_count > 0 && renderBadge(`Reopened · was: ${resolutionLabels[listed.previous_resolution]}`),
    ],
    listed.state === 'CASE_STATE_ESCALATED' && renderBadge('Escalated', 'warning'),
    isClosed(listed) ? renderBadge(resolutionLabels[listed.resolution], 'success')
      : Number(listed.due_unix_ms) < getCurrentTime() && renderBadge('Overdue', 'danger'),
  ];
}

/**
 * @param {Case} listed
 * @param {number} highestCategory Among the cases of its sender.
 */
export function renderHigherCategory(listed, highestCategory) {
  const category = categories[highestCategory];
  return highestCategory > listed.category && category && renderBadge(`Also: ${category[0]}`, category[1]);
}

/** @param {Standing | undefined} standing */
export function renderStanding(standing) {
  return standing?.suspended
    ? renderBadge(Number(standing.ends_unix_ms) > 0 ? `Suspended until ${formatSuspensionEnd(standing)}` : 'Suspended', 'danger')
    : Number(standing?.warned_unix_ms) > 0 && renderBadge('Warned', 'warning');
}

/** @param {{sender: string}} message */
export function renderSender({ sender }) {
  return sender ? renderFingerprint(sender) : renderBadge('Entry fault: no sender', 'danger');
}

/** @param {ReportedMessage} message Its text is cut by the style sheet: the first characters may be invisible, or displayed last. */
export function renderExcerpt(message) {
  const { name, text } = message, label = getKindLabel(message);
  return [label !== 'Message' && renderBadge(label), name && [renderEncodedText(name), text && ': '], renderEncodedText(text)];
}

/**
 * @param {Content} label
 * @param {string} query
 */
function renderSearchLink(label, query) {
  return renderButton(label, () => openView({ viewTitle: 'Cases', query }), { class: 'link-button' });
}

/** @param {string} caseId */
export function renderCaseLink(caseId) {
  return renderSearchLink(h('code', {}, caseId), caseId);
}

/** @param {string} member A fingerprint. */
export function renderMemberLink(member) {
  return renderSearchLink(renderFingerprint(member), member);
}
