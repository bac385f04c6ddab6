// The frame of the main pane.

import { renderIconButton } from '../shared/controls.js';
import { html } from '../shared/dom.js';
import { openView } from './store.js';
import { strings } from './strings/index.js';
/** @import { Content } from '../shared/dom.js' */

/** @param {Content[]} content */
export function renderHeader(...content) {
  return html.header({ class: 'pane-header' }, renderIconButton('back', strings.back, () => openView('home'), { class: 'icon-button back' }), content);
}

/**
 * @param {string} title
 * @param {Content} action
 * @param {Content[]} content
 */
export function renderPane(title, action, ...content) {
  return [
    renderHeader(html.h1({ class: 'grow', tabindex: -1 }, title), action),
    html.div({ class: 'pane-body' }, html.div({ class: 'stack' }, content)),
  ];
}
