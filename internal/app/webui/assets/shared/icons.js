// Stroked icons on a grid of 24 units.

import { h } from './vendor/preact.js';

const circle = 'M3 12a9 9 0 1 0 18 0a9 9 0 1 0-18 0';

const paths = {
  alert: 'M12 4 2.5 20h19zM12 10v4M12 17v.1',
  back: 'M15 5l-7 7 7 7',
  camera: 'M3 7h4.5L9 4.5h6L16.5 7H21v12H3zM8.5 13a3.5 3.5 0 1 0 7 0a3.5 3.5 0 1 0-7 0',
  chart: 'M4 4v16h16M9 16v-5M13.5 16V7M18 16v-3',
  chat: 'M7 4h10a4 4 0 0 1 4 4v5a4 4 0 0 1-4 4h-6l-5 4v-4.1A4 4 0 0 1 3 13V8a4 4 0 0 1 4-4zM9 10.5h6',
  check: 'M5 12.5l4.5 4.5L19 7.5',
  clock: `${circle}M12 7v5l3 2`,
  close: 'M6 6l12 12M18 6 6 18',
  copy: 'M9 9h11v11H9zM5 15H4V4h11v1',
  doubleCheck: 'M2 12.5 6.5 17 16 7.5M12 16.5l.5.5L22 7.5',
  down: 'M12 5v14M6 13l6 6 6-6',
  download: 'M12 4v11M7 10l5 5 5-5M5 20h14',
  edit: 'M4 20l1-4.5L16.5 4 20 7.5 8.5 19zM14 6.5l3.5 3.5',
  file: 'M6 3h8l5 5v13H6zM14 3v5h5',
  flag: 'M5 21V4h14l-3 4.5 3 4.5H5',
  forward: 'M15 5l5 5-5 5M20 10h-9a7 7 0 0 0-7 7v2',
  group: 'M5.5 8a3.5 3.5 0 1 0 7 0a3.5 3.5 0 1 0-7 0M2.5 20a6.5 5.5 0 0 1 13 0M16 4.7a3.5 3.5 0 0 1 0 6.6M18 15a6 5.5 0 0 1 3.5 5',
  image: 'M4 4h16v16H4zM4 17l5-5 4 4 2.5-2.5L20 18M15.5 8.5v.1',
  inbox: 'M3 13l3-8h12l3 8v6H3zM3 13h5l1.5 3h5l1.5-3h5',
  info: `${circle}M12 11v5M12 8v.1`,
  link: 'M9.5 14.5l5-5M11 7l2-2a4.2 4.2 0 0 1 6 6l-2 2M13 17l-2 2a4.2 4.2 0 0 1-6-6l2-2',
  list: 'M9 6h11M9 12h11M9 18h11M4.5 6v.1M4.5 12v.1M4.5 18v.1',
  lock: 'M5 11h14v10H5zM8 11V7a4 4 0 0 1 8 0v4',
  microphone: 'M9 6a3 3 0 0 1 6 0v5a3 3 0 0 1-6 0zM5.5 11a6.5 6.5 0 0 0 13 0M12 17.5V21',
  more: 'M5 11.5v1M12 11.5v1M19 11.5v1',
  mute: 'M8.5 5A6 6 0 0 1 18 10v3.5M17 17H4l2-3v-4.5M10 20.5h4M4 4l16 16',
  pause: 'M8.5 5v14M15.5 5v14',
  pin: 'M8 3h8M9.5 3v6L6 15h12l-3.5-6V3M12 15v6',
  play: 'M8 5v14l11-7z',
  plus: 'M12 5v14M5 12h14',
  reply: 'M9 5 4 10l5 5M4 10h9a7 7 0 0 1 7 7v2',
  scan: 'M4 8V6a2 2 0 0 1 2-2h2M16 4h2a2 2 0 0 1 2 2v2M20 16v2a2 2 0 0 1-2 2h-2M8 20H6a2 2 0 0 1-2-2v-2M7 12h10',
  search: 'M4 10.5a6.5 6.5 0 1 0 13 0a6.5 6.5 0 1 0-13 0M15.5 15.5 20 20',
  send: 'M12 19V5M6 11l6-6 6 6',
  settings: 'M4 7h8M18 7h2M4 17h2M12 17h8M12 7a3 3 0 1 0 6 0a3 3 0 1 0-6 0M6 17a3 3 0 1 0 6 0a3 3 0 1 0-6 0',
  share: 'M12 15V3M8 7l4-4 4 4M8 10H5v11h14V10h-3',
  shield: 'M12 3l8 3v6c0 4.5-3.5 7.5-8 9-4.5-1.5-8-4.5-8-9V6zM8.5 12l2.5 2.5 4.5-5',
  smile: `${circle}M8.5 14.5a4.5 4.5 0 0 0 7 0M9 9.5v.5M15 9.5v.5`,
  trash: 'M4 7h16M9 7V4h6v3M6 7l1 13h10l1-13',
};

/** @typedef {keyof typeof paths} IconName */

/**
 * @param {IconName} name
 * @param {string} [label] Without it, the icon is decorative.
 */
export function renderIcon(name, label) {
  return h('svg', { class: 'icon', viewBox: '0 0 24 24', role: label ? 'img' : undefined, 'aria-label': label, 'aria-hidden': !label }, h('path', { d: paths[name] }));
}
