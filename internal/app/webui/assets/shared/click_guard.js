// Keeps a click from acting on a control that came under the pointer after the user had aimed, and a double click from acting twice.

const controlSelector = 'button, a, input, summary, label';
const listSelector = 'ul, ol, table, .history';
/** A user needs about this long to notice that a row has moved. */
const reactionTimeMs = 400;

/** @type {{control: HTMLElement, list: Element, bounds: DOMRect, time: number}[]} The areas that controls have left, oldest first. */
let vacatedAreas = [];
/** @type {Element | null} */
let previousControl = null;

/** Runs before a render. Its result runs after it, and records the controls of lists that have moved or gone. */
export function captureControlPositions() {
  const areas = [...document.querySelectorAll(`:is(${listSelector}) :is(${controlSelector})`)].map((control) => ({
    control: /** @type {HTMLElement} */ (control), list: /** @type {Element} */ (control.closest(listSelector)),
    bounds: control.getBoundingClientRect(),
  }));
  return () => {
    const moved = areas.filter(({ control, bounds }) => !control.isConnected || control.getBoundingClientRect().top !== bounds.top);
    vacatedAreas = [...vacatedAreas.filter(isRecent), ...moved.map((area) => ({ ...area, time: performance.now() }))];
  };
}

/** @param {{time: number}} area */
function isRecent({ time }) {
  return performance.now() - time < reactionTimeMs;
}

/** @param {MouseEvent} event A click in its capture phase. */
export function guardClick(event) {
  if (event.detail === 0) return; // The keyboard acts on the focused control, wherever that is.
  const { clientX: x, clientY: y } = event;
  const target = /** @type {Element} */ (event.target);
  const clicked = target.closest('label') ?? target.closest(controlSelector);
  // A button's second action often undoes its first, as with a vote. The browser's own controls show each click at once.
  const isStrayRepeat = event.detail > 1 && (clicked !== previousControl || Boolean(clicked?.matches('button:not(.pager button)')));
  if (!isStrayRepeat) previousControl = clicked;
  const intended = vacatedAreas.find((area) => isRecent(area) && area.list.contains(clicked) &&
    area.bounds.left <= x && x < area.bounds.right && area.bounds.top <= y && y < area.bounds.bottom)?.control ?? clicked;
  if (!(clicked instanceof HTMLElement) || (!isStrayRepeat && intended === clicked)) return;
  event.preventDefault();
  event.stopPropagation();
  if (clicked !== previousControl || !isStrayRepeat) clicked.blur(); // Otherwise the next Enter or Space would act on it.
  // Only a navigation is safe to perform on a guess.
  if (!isStrayRepeat && intended instanceof HTMLElement && intended.isConnected && intended.dataset.target) intended.click();
}
