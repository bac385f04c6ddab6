// What a valid report proves.

import { renderBadge, renderDefinitions } from '../shared/controls.js';
import { renderIcon } from '../shared/icons.js';
import { formatBytes, renderEvidence } from '../shared/text.js';
import { h } from '../shared/vendor/preact.js';
import { renderAttachmentSummary } from './attachment.js';
/** @import { Commitment, ReportedMessage } from './api.js' */

/** franking.KindPoll. */
const pollKind = 9;

/** @param {ReportedMessage} message */
export function renderReportedText({ kind, name, text, attachment }) {
  if (kind === pollKind) { // Its first line is the question, and each other one is an option.
    return atob(text).split('\n').map((line, index) => renderEvidence(btoa(line), index > 0 ? `Option ${index}` : 'Question'));
  }
  return [
    attachment && renderAttachmentSummary(attachment),
    name && renderEvidence(name, attachment ? 'File name' : 'Name in the request'),
    text && renderEvidence(text, attachment ? 'Caption' : undefined),
  ];
}

/**
 * @param {ReportedMessage} message
 * @param {Commitment[]} commitments
 */
export function renderCommitments({ sender, round }, commitments) {
  const renderBytes = (/** @type {string} */ base64) => h('code', {}, formatBytes(base64));
  return h('section', { class: 'stack compact' },
    h('h3', {}, 'Proof'),
    h('ol', { class: 'row wrap commitments' },
      commitments.map((_, index) => h('li', {}, renderBadge([renderIcon('check', 'Verified'), `Hop ${index + 1}`], 'success')))),
    h('small', {}, sender
      ? `The sender and all five hops signed this exact text in round ${round}. The reporter is anonymous.`
      : `All five hops signed this text in round ${round}, but the entry recorded no valid sender. This is evidence against the entry’s operator.`),
    h('details', { class: 'signatures' },
      h('summary', {}, 'Keys and signatures'),
      h('div', { class: 'stack' }, commitments.map(({ franking_key, root, signature }, index) => renderDefinitions([
        [`Hop ${index + 1} key`, renderBytes(franking_key)], ['Root', renderBytes(root)], ['Signature', renderBytes(signature)],
      ])))));
}
