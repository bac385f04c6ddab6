// The frame of the main pane.

import { renderIconButton } from '../shared/controls.js';
import { h } from '../shared/vendor/preact.js';
import { returnHome } from './store.js';
import { strings } from './strings/index.js';
/** @import { Content } from '../shared/vendor/preact.js' */

/** @param {Content[]} content */
export function renderHeader(...content) {
  return h('header', { class: 'pane-header' }, renderIconButton('back', strings.back, returnHome, { class: 'icon-button back' }), content);
}

/**
 * @param {string} title
 * @param {Content} action
 * @param {Content[]} content
 */
export function renderPane(title, action, ...content) {
  return [
    renderHeader(h('h1', { class: 'grow', tabIndex: -1 }, title), action),
    h('div', { class: 'pane-body' }, h('div', { class: 'stack' }, content)),
  ];
}
