// Finds controls as a user does: by their label, within the top dialog if there is one.

function listDisplayed(selector) {
  const layer = [...document.querySelectorAll('dialog[open]')].at(-1) ?? document;
  return [...layer.querySelectorAll(selector)].filter((element) => element.checkVisibility());
}

function findField(label) {
  return listDisplayed('label').find((element) => element.textContent.startsWith(label))?.control ??
    listDisplayed('input, textarea').find((element) => element.ariaLabel === label);
}

// Returns the last matching control, unless another element covers it.
function findControl(label) {
  const controls = listDisplayed('button, summary, label.checkbox');
  const control = controls.findLast((element) => (element.ariaLabel ?? element.textContent) === label) ??
    controls.find((element) => element.textContent.includes(label));
  if (!control) return null;
  control.scrollIntoView({ block: 'nearest' });
  const { x, y, width, height } = control.getBoundingClientRect();
  return control.contains(document.elementFromPoint(x + width / 2, y + height / 2)) ? control : null;
}

// The hit test and the click share one task, so that a live update cannot move the control between them.
function clickControl(label) {
  const control = findControl(label);
  if (!control || control.closest('[aria-busy]')) return false;
  control.dispatchEvent(new PointerEvent('pointerdown', { bubbles: true }));
  control.focus();
  control.click();
  return true;
}

function hasText(selector, text) {
  return [...document.querySelectorAll(selector)].some((element) => element.checkVisibility() && element.textContent.replace(/[\u2068\u2069]/g, '').includes(text));
}

function isMessageInView(text) {
  const bounds = document.querySelector('.history')?.getBoundingClientRect();
  const message = [...document.querySelectorAll('.message-text')].find((element) => element.textContent === text)?.getBoundingClientRect();
  return Boolean(message) && message.bottom > bounds.top && message.top < bounds.bottom;
}

// A checkbox's label is its target.
function listSmallControls(minPixels) {
  return listDisplayed('button, summary, select, textarea, label.checkbox, input:not([type=checkbox], [type=radio])').filter((element) => {
    const { width, height } = element.getBoundingClientRect();
    return Math.min(width, height) < minPixels - 0.5;
  }).map((element) => element.ariaLabel ?? element.textContent);
}
