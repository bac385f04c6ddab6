// Web addresses in a text. No element has one as its href, so the browser resolves and fetches nothing before the confirmation.

import { openFormDialog } from '../shared/controls.js';
import { find } from '../shared/vendor/linkify.js';
import { h } from '../shared/vendor/preact.js';
import { openLink } from './home.js';
import { strings } from './strings/index.js';
/** @import { TextSpan } from '../shared/text.js' */

/** The later addresses of a text stay plain text. */
const maxLinkCount = 32;

/**
 * @param {string} text
 * @param {number} tabIndex
 * @returns {TextSpan[]}
 */
export function findLinkSpans(text, tabIndex) {
  if (!/[.:]\S/.test(text)) return []; // Most texts need no tokenizer.
  return find(text, 'url', { defaultProtocol: 'https' }).slice(0, maxLinkCount).flatMap(({ href, start, end }) => {
    if (!/^https?:/i.test(href) || !URL.canParse(href)) return [];
    const onClick = () => confirmLink(new URL(href));
    const onKeyDown = (/** @type {KeyboardEvent} */ event) => {
      if (event.key !== 'Enter') return;
      event.preventDefault(); // Otherwise the key would also act on the dialog's first button.
      void onClick();
    };
    return { start, end, wrapContent: (content) => h('a', { class: 'text-link', role: 'link', tabIndex, onClick, onKeyDown }, content) };
  });
}

/** @param {URL} url Its host is in Punycode, so it cannot imitate another script. A join link opens within this page. */
function confirmLink(url) {
  if (/^#hush-join-/i.test(url.hash)) return openLink(url.href);
  const onSubmit = async () => void open(url, '_blank', 'noreferrer');
  return openFormDialog(strings.openLinkTitle, { submitLabel: strings.openLink, onSubmit },
    h('div', { class: 'stack compact report-preview' },
      h('h3', { class: 'link-host', dir: 'ltr' }, url.host),
      h('p', { class: 'evidence', dir: 'ltr', tabIndex: 0 }, h('code', {}, url.href))),
    h('p', {}, strings.openLinkHint));
}
