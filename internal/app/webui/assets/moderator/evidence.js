// What a valid report proves.

import { renderBadge, renderDefinitions } from '../shared/controls.js';
import { html } from '../shared/dom.js';
import { renderIcon } from '../shared/icons.js';
import { formatBytes, renderEvidence } from '../shared/text.js';
/** @import { Commitment, ReportedMessage } from './api.js' */

/** @param {ReportedMessage} message */
export function renderReportedText({ name, text }) {
  return [
    name && renderEvidence(name, 'Name in the request'),
    text && renderEvidence(text),
  ];
}

/**
 * @param {ReportedMessage} message
 * @param {Commitment[]} commitments
 */
export function renderCommitments({ sender, round }, commitments) {
  const renderBytes = (/** @type {string} */ base64) => html.code({}, formatBytes(base64));
  return html.section({ class: 'stack compact' },
    html.h3({}, 'Proof'),
    html.ol({ class: 'row wrap commitments' }, commitments.map((_, index) => html.li({}, renderBadge([renderIcon('check', 'Verified'), `Hop ${index + 1}`], 'success')))),
    html.small({}, sender
      ? `The sender and all five hops signed this exact text in round ${round}. The reporter is anonymous.`
      : `All five hops signed this text in round ${round}, but the entry recorded no valid sender. This is evidence against the entry’s operator.`),
    html.details({ class: 'signatures' },
      html.summary({}, 'Keys and signatures'),
      html.div({ class: 'stack' }, commitments.map(({ franking_key, root, signature }, index) => renderDefinitions([
        [`Hop ${index + 1} key`, renderBytes(franking_key)], ['Root', renderBytes(root)], ['Signature', renderBytes(signature)],
      ])))));
}
