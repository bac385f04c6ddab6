// Buttons, forms and the dialogs that both pages use.

import { getInputValue, html } from './dom.js';
import { renderIcon } from './icons.js';
import { sharedStrings } from './locale.js';
import { describeError, openDialog, renderPage, showToast } from './page.js';
import { CallError } from './rpc.js';
/** @import { Attributes, Content } from './dom.js' */
/** @import { IconName } from './icons.js' */

/** An error whose message is ready to show in a form. */
export class InputError extends Error {}

/** The values of a submitted form. */
export class FormValues extends FormData {
  /** @param {string} name */
  getText(name) {
    return String(this.get(name) ?? '');
  }

  /** @param {string} name */
  getFile(name) {
    return /** @type {File} */ (this.get(name));
  }
}

/**
 * Runs action unless an earlier action of element is unfinished. Unlike disabling, this keeps the focus.
 * @param {Element} element
 * @param {() => unknown} action
 */
async function runExclusively(element, action) {
  if (element.hasAttribute('aria-busy')) return;
  element.setAttribute('aria-busy', 'true');
  try {
    await action();
  } finally {
    element.removeAttribute('aria-busy');
  }
}

/**
 * @param {Content} label
 * @param {() => unknown} action
 * @param {Attributes} attributes
 */
export function renderButton(label, action, attributes = {}) {
  const onclick = (/** @type {Event} */ event) => runExclusively(/** @type {Element} */ (event.currentTarget), action);
  return html.button({ type: 'button', class: 'button', onclick, ...attributes }, label);
}

/**
 * @param {IconName} icon
 * @param {string} label
 * @param {() => unknown} action
 * @param {Attributes} attributes
 */
export function renderIconButton(icon, label, action, attributes = {}) {
  return renderButton(renderIcon(icon), action, { class: 'icon-button', 'aria-label': label, title: label, ...attributes });
}

/**
 * Renders an input, or a textarea if attributes has rows. The browser neither saves nor spell-checks its text.
 * @param {string} label
 * @param {Attributes} attributes
 * @param {string} [hint]
 */
export function renderField(label, attributes, hint) {
  return html.label({ class: 'field' },
    html.span({}, label),
    html[attributes.rows ? 'textarea' : 'input']({ autocomplete: 'off', spellcheck: 'false', dir: 'auto', ...attributes }),
    hint && html.small({}, hint));
}

/**
 * @param {Content} label
 * @param {Attributes} attributes
 * @param {string} [hint]
 */
export function renderCheckbox(label, attributes, hint) {
  return html.label({ class: 'checkbox' }, html.input({ type: 'checkbox', ...attributes }), html.span({}, label, hint && html.small({}, hint)));
}

/** @type {Map<string, {checked: boolean, saved: Promise<unknown>}>} The newest unfinished change of each switch, by label. */
const pendingSwitches = new Map();

/**
 * Shows a change at once, and saves changes in the order of the clicks.
 * @param {string} label
 * @param {boolean | undefined} isChecked
 * @param {(isChecked: boolean) => unknown} onChange
 * @param {string} [hint]
 */
export function renderSwitch(label, isChecked, onChange, hint) {
  const onchange = async (/** @type {Event} */ event) => {
    const { checked } = /** @type {HTMLInputElement} */ (event.target);
    const change = { checked, saved: Promise.allSettled([pendingSwitches.get(label)?.saved]).then(() => onChange(checked)) };
    pendingSwitches.set(label, change);
    await change.saved.finally(() => {
      if (pendingSwitches.get(label) === change) pendingSwitches.delete(label);
      renderPage();
    });
  };
  return renderCheckbox(label, { role: 'switch', checked: pendingSwitches.get(label)?.checked ?? Boolean(isChecked), onchange }, hint);
}

/**
 * @param {string} label
 * @param {string} value
 * @param {[value: string, label: string][]} options
 * @param {(value: string) => unknown} onChange
 */
export function renderSelect(label, value, options, onChange) {
  return html.label({ class: 'field' },
    html.span({}, label),
    html.select({ value, onchange: (/** @type {Event} */ event) => onChange(getInputValue(event)) },
      options.map(([value, label]) => html.option({ key: value, value }, label))));
}

/**
 * @typedef {object} FormOptions
 * @property {string} submitLabel
 * @property {(values: FormValues) => Promise<unknown>} onSubmit Its InputError or CallError appears in the form.
 * @property {boolean} [isDestructive]
 * @property {boolean} [isInline] Puts a single field and the button on one row.
 * @property {boolean} [resetsAfterSubmit] Unless they were edited meanwhile, the fields then follow their defaultValue again.
 * @property {() => void} [onCancel]
 */

/**
 * @param {FormOptions} options
 * @param {Content[]} fields
 */
export function renderForm({ submitLabel, onSubmit, isDestructive, isInline, resetsAfterSubmit, onCancel }, ...fields) {
  /** @param {SubmitEvent} event */
  const onsubmit = (event) => {
    event.preventDefault();
    const form = /** @type {HTMLFormElement} */ (event.target);
    return runExclusively(form, () => submitForm(form, async (values) => {
      await onSubmit(values);
      if (resetsAfterSubmit && [...new FormData(form)].every(([name, value]) => value === values.get(name))) form.reset();
    }));
  };
  const variant = isDestructive ? 'primary danger' : 'primary';
  return html.form({ class: isInline ? 'inline-form' : 'stack', novalidate: true, onsubmit },
    fields,
    html.p({ class: 'form-error', role: 'alert' }),
    html.div({ class: 'form-buttons' },
      onCancel && renderButton(sharedStrings.cancel, onCancel),
      html.button({ type: 'submit', class: isInline ? 'button' : `button ${variant}` }, submitLabel)));
}

/**
 * Validates in the page's language; the browser's own messages would be in the browser's.
 * @param {HTMLFormElement} form
 * @param {FormOptions['onSubmit']} onSubmit
 */
async function submitForm(form, onSubmit) {
  const output = form.querySelector('.form-error');
  output?.replaceChildren();
  try {
    const invalid = /** @type {HTMLInputElement | null} */ (form.querySelector('input:invalid, textarea:invalid'));
    invalid?.focus();
    if (invalid) throw new InputError(invalid.value.trim() ? sharedStrings.invalid : sharedStrings.required);
    await onSubmit(new FormValues(form));
  } catch (error) {
    if (!(error instanceof CallError || error instanceof InputError)) throw error;
    const text = error instanceof CallError ? describeError(error) : error.message;
    if (!form.isConnected) return showToast(text, 'toast danger');
    output?.replaceChildren(text);
    if (!form.querySelector(':invalid:focus')) output?.scrollIntoView({ block: 'nearest' });
  }
}

/**
 * Opens a form in a dialog, which closes once options.onSubmit succeeds. Closing it cannot undo a
 * submission in progress, so the caller still gets that result. With options.takesFocus it gets undefined, and
 * the user a toast, because they may be typing elsewhere by then.
 * @template Result
 * @param {string} title
 * @param {Omit<FormOptions, 'onSubmit'> & {onSubmit: (values: FormValues) => Promise<Result>, takesFocus?: boolean}} options
 * @param {Content[]} fields
 * @returns {Promise<Result | undefined>} The result of options.onSubmit, or undefined if the user cancels.
 */
export async function openFormDialog(title, options, ...fields) {
  /** @type {Promise<Result> | undefined} */
  let submission;
  let isCompleted = false;
  await openDialog(title, (closeDialog) => renderForm({
    ...options,
    onCancel: closeDialog,
    onSubmit: async (values) => {
      await (submission = options.onSubmit(values));
      isCompleted = true;
      closeDialog();
    },
  }, fields));
  const wasCancelled = !isCompleted;
  const result = await submission?.catch(() => undefined); // submitForm shows the error.
  if (!(wasCancelled && isCompleted && options.takesFocus)) return result;
  showToast(sharedStrings.tooLateToCancel);
  return undefined;
}

/**
 * Asks before an action that cannot be undone.
 * @param {string} label
 * @param {string} consequence
 * @param {() => Promise<unknown>} action
 * @param {Content} [subject] What the action applies to. A list can move under the pointer just before the click.
 */
export function confirmAction(label, consequence, action, subject) {
  void openFormDialog(label, { submitLabel: label, isDestructive: true, onSubmit: action }, subject, html.p({}, consequence));
}

/**
 * @param {string} label
 * @param {string} code
 */
export function renderCopyableCode(label, code) {
  const selectCode = (/** @type {Event} */ event) => /** @type {HTMLTextAreaElement} */ (event.target).select();
  const copyCode = () => navigator.clipboard.writeText(code).then(() => showToast(sharedStrings.copied));
  return [
    renderField(label, { class: 'code', rows: 3, readonly: true, value: code, onfocus: selectCode }),
    renderButton(sharedStrings.copy, copyCode, { class: 'button primary', autofocus: true }),
  ];
}

/**
 * @param {string} fileName
 * @param {Blob} contents
 */
export function downloadFile(fileName, contents) {
  const href = URL.createObjectURL(contents);
  Object.assign(document.createElement('a'), { href, download: fileName }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
}

/** @typedef {'neutral' | 'success' | 'warning' | 'danger'} Tone */

/**
 * @param {Content} label
 * @param {Tone} tone
 */
export function renderBadge(label, tone = 'neutral') {
  return html.span({ class: `badge ${tone}` }, label);
}

/**
 * @param {Tone} tone
 * @param {string} text
 * @param {Content} [control]
 */
export function renderBanner(tone, text, control) {
  return html.div({ class: `banner ${tone}` }, renderIcon(tone === 'warning' || tone === 'danger' ? 'alert' : 'info'), html.p({ class: 'grow' }, text), control);
}

/** @param {[term: string, definition: Content][]} rows Those with an empty definition are omitted. */
export function renderDefinitions(rows) {
  return html.dl({}, rows.map(([term, definition]) => definition && [html.dt({}, term), html.dd({}, definition)]));
}

/** @param {string} name */
export function renderBrand(name) {
  return html.span({ class: 'brand' }, html.img({ src: '/shared/icon.svg', alt: '' }), name);
}
