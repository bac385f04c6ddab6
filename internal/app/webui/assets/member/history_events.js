// The renames, joins, removals and other changes between a conversation's messages.

import { renderButton } from '../shared/controls.js';
import { formatDuration } from '../shared/locale.js';
import { isolateText } from '../shared/text.js';
import { h } from '../shared/vendor/preact.js';
import { needsId } from './confusable_names.js';
import { describeMember } from './names.js';
import { renderReportButton } from './report_dialog.js';
import { applyChange } from './store.js';
import { strings } from './strings/index.js';
/** @import { Conversation, HistoryEvent, Participant } from './api.js' */

/**
 * @param {Conversation} conversation
 * @param {Participant | undefined} participant
 */
function describeParticipant({ id }, participant) {
  if (!participant) return strings.anAdmin;
  const name = participant.is_unauthenticated ? strings.unconfirmedMember : participant.name || strings.unnamedMember;
  if (participant.is_self) return `${isolateText(name)} (${strings.you})`;
  return describeMember(name,
    needsId(id, participant.member, participant.is_unauthenticated ? '' : participant.name) ? participant.member : '');
}

/**
 * @param {Conversation} conversation
 * @param {HistoryEvent} event
 */
function describeEvent(conversation, { kind, actor, subject, text = '', timer_seconds, change }) {
  const words = {
    actor: describeParticipant(conversation, actor), subject: describeParticipant(conversation, subject),
    text: isolateText(text), duration: timer_seconds ? formatDuration(timer_seconds) : '',
  };
  if (kind === 'demoted' && actor?.member === subject?.member) return strings.selfDemotion(words);
  if (kind === 'unpinned' && !actor) return strings.anonymousUnpinning;
  return change ? `${strings.failedChanges[change.kind](words)} ${strings.failureCauses[change.cause ?? 'not_admin']}`
    : strings.historyEvents[kind](words);
}

/**
 * @param {Conversation} conversation
 * @param {HistoryEvent[]} events Those between two consecutive messages.
 */
export function renderEvents(conversation, events = []) {
  return events.map((event, index) =>
    h('li', { key: `event-${event.before_id}-${index}`, class: `divider event ${event.change ? 'failure' : ''}` },
    describeEvent(conversation, event), renderMessageButton(event)));
}

/** @param {HistoryEvent} event */
function renderMessageButton({ kind, message_id }) {
  if (!message_id || kind === 'pinned' || kind === 'unpinned') return null;
  if (kind === 'collapsed') return renderButton(strings.expandMessage, () => applyChange('expandMessage', { id: message_id }),
    { class: 'link-button' });
  return renderReportButton(message_id, 'link-button');
}
