// What differs on a touch screen: the long press and the on-screen keyboard.

import { renderButton } from '../shared/controls.js';
import { renderIcon } from '../shared/icons.js';
import { openDialog } from '../shared/page.js';
import { h } from '../shared/vendor/preact.js';
/** @import { IconName } from '../shared/icons.js' */
/** @import { Content } from '../shared/vendor/preact.js' */

/** @typedef {{name: string, icon: IconName, label: string, run: () => unknown}} MenuAction */

const longPressMs = 450;
const moveTolerancePixels = 10;

export const touchQuery = matchMedia('(pointer: coarse)');
/** At this width, which style.css repeats, one pane shows at a time. */
export const phoneWidthQuery = matchMedia('(max-width: 45rem)');

/** @type {{x: number, y: number, timer: number, onLongPress?: () => unknown} | null} */
let press = null;
let hasLongPressed = false;

function cancelPress() {
  clearTimeout(press?.timer);
  press = null;
}

function completePress() {
  const onLongPress = press?.onLongPress;
  if (!press || !onLongPress) return;
  press.onLongPress = undefined;
  hasLongPressed = true;
  void onLongPress();
}

/** @param {(() => unknown) | undefined} onLongPress It needs a timer, because iOS has no contextmenu event. */
export function createLongPressHandlers(onLongPress) {
  return {
    onPointerDown: (/** @type {PointerEvent} */ { pointerType, isPrimary, clientX: x, clientY: y }) => {
      cancelPress();
      if (pointerType !== 'mouse' && isPrimary) press = { x, y, onLongPress, timer: setTimeout(completePress, longPressMs) };
    },
  };
}

export function watchTouches() {
  for (const type of ['pointerup', 'pointercancel']) addEventListener(type, cancelPress, { capture: true });
  addEventListener('pointermove', ({ clientX, clientY }) => {
    if (press && Math.hypot(clientX - press.x, clientY - press.y) > moveTolerancePixels) cancelPress();
  }, { passive: true });
  // Otherwise lifting the finger would click whatever the menu has put under it.
  addEventListener('touchend', (event) => hasLongPressed && event.cancelable && event.preventDefault(), { passive: false });
  addEventListener('pointerdown', () => { hasLongPressed = false; }, { capture: true });
  addEventListener('contextmenu', (event) => { // Android's own long press can end before or after the timer.
    if (press) event.preventDefault();
    completePress();
  });
}

/**
 * @param {string} title
 * @param {() => MenuAction[]} listActions
 * @param {Content | ((closeDialog: () => void) => Content)} [subject]
 */
export async function openMenu(title, listActions, subject) {
  /** @type {MenuAction | undefined} */
  let chosen;
  await openDialog(title, (closeDialog) => [
    typeof subject === 'function' ? subject(closeDialog) : subject,
    h('div', { class: 'menu' }, listActions().map((action) => renderButton([renderIcon(action.icon), action.label], () => {
      chosen = action;
      closeDialog();
    }, { key: action.name, class: `list-row ${action.name}` }))),
  ]);
  await chosen?.run(); // The dialog has returned the focus by now, so the action can move it.
}

/** On iOS, the keyboard covers the page without resizing it. The style sheet confines the page to the part that is left. */
export function watchKeyboard() {
  const viewport = window.visualViewport;
  const { style } = document.documentElement;
  const fitViewport = () => {
    const isCovered = viewport && viewport.scale === 1 && viewport.height < document.documentElement.clientHeight - 1;
    style.setProperty('--visible-top', isCovered ? `${viewport.offsetTop}px` : null);
    style.setProperty('--visible-height', isCovered ? `${viewport.height}px` : null);
    style.setProperty('--inset-bottom', isCovered ? '0px' : null);
  };
  for (const type of ['resize', 'scroll']) viewport?.addEventListener(type, fitViewport);
}
