// Draws a QR code of package qrpath.

import { h } from './vendor/preact.js';

const quietZoneModules = 4;

/**
 * @param {{size: number, path: string}} code
 * @param {string} label
 */
export function renderQRCode({ size, path }, label) {
  const width = size + 2 * quietZoneModules;
  const viewBox = `${-quietZoneModules} ${-quietZoneModules} ${width} ${width}`;
  return h('svg', { class: 'qr-code', role: 'img', 'aria-label': label, viewBox }, h('path', { d: path }));
}
