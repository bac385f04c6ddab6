// Measures what the member can see of a history. The list is in column-reverse, so scrollTop is 0 at
// the newest message, and negative above it.

const bottomTolerancePixels = 40;
const idleTimeoutMs = 60_000;

let lastInputTime = 0;

function getScroller() {
  return document.querySelector('.history');
}

/** @param {() => void} onInput */
export function watchInput(onInput) {
  for (const type of ['focus', 'keydown', 'input', 'pointerdown', 'pointermove', 'wheel']) { // Dictation presses no key.
    addEventListener(type, () => {
      lastInputTime = Date.now();
      onInput();
    }, { passive: true });
  }
}

export function isMemberActive() {
  return document.hasFocus() && !document.hidden && !document.querySelector('dialog[open]') && Date.now() - lastInputTime < idleTimeoutMs;
}

export function isScrolledToNewest() {
  const scroller = getScroller();
  return !scroller || (scroller.scrollTop > -bottomTolerancePixels && !scroller.hasAttribute('data-has-later'));
}

/** New messages scroll the list, unless that would move a disappearing message out of view unread. */
export function isFollowingNewest() {
  return isScrolledToNewest() && (isMemberActive() || !document.querySelector('[data-timer-pending]'));
}

/** Reports whether an unread disappearing message is in the loaded window, or may follow it. */
export function mayHaveUnreadTimer() {
  return Boolean(document.querySelector('[data-timer-pending], .history[data-has-later]'));
}

function listVisibleMessages() {
  const bounds = getScroller()?.getBoundingClientRect();
  return [...document.querySelectorAll('[data-message]')].filter((element) => {
    const { top, bottom } = element.getBoundingClientRect();
    return bounds && bottom > bounds.top && top < bounds.bottom - bottomTolerancePixels / 2;
  });
}

export function listVisibleMessageIds() {
  return listVisibleMessages().map((element) => element.getAttribute('data-message') ?? '');
}

/** Returns the messages whose position a render keeps, in order of priority. A catch-up inserts older messages above the newer ones. */
function listAnchors() {
  if (isFollowingNewest()) return [];
  return getScroller()?.hasAttribute('data-is-behind') ? listVisibleMessages().reverse() : listVisibleMessages();
}

export function listAnchorIds() {
  return listAnchors().map((element) => element.getAttribute('data-message') ?? '');
}

/** Returns a function that puts the visible messages back at their offsets, after a render. If all are gone, it shows the first unread one. */
export function captureScroll() {
  const anchors = listAnchors().map((element) => ({ element, top: element.getBoundingClientRect().top }));
  return () => {
    const anchor = anchors.find(({ element }) => element.isConnected);
    const distance = anchor ? anchor.element.getBoundingClientRect().top - anchor.top : 0;
    if (distance) getScroller()?.scrollBy(0, distance);
    if (!anchor && anchors.length > 0) document.querySelector('[data-is-unread]')?.scrollIntoView({ block: 'start' });
  };
}

/** @param {string | undefined} messageId Without it, the newest message. */
export function scrollToMessage(messageId) {
  const element = document.querySelector(`[data-message="${messageId}"]`);
  if (element) element.scrollIntoView({ block: 'start' });
  else getScroller()?.scrollTo(0, 0);
}
