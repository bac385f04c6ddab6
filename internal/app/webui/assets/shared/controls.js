// Buttons, forms and the dialogs that both pages use.

import { renderIcon } from './icons.js';
import { sharedStrings } from './locale.js';
import { describeError, openDialog, showToast } from './page.js';
import { CallError } from './rpc.js';
import { useLayoutEffect, useRef, useState } from './vendor/hooks.js';
import { h } from './vendor/preact.js';
/** @import { Attributes, Content } from './vendor/preact.js' */
/** @import { IconName } from './icons.js' */

/**
 * @typedef {{
 *   type?: 'radio', role?: 'switch', name?: string, value?: string, checked?: boolean, defaultChecked?: boolean,
 *   onChange?: (event: Event) => unknown,
 *   disabled?: boolean,
 * }} CheckboxAttributes
 */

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

/** @param {Event} event An event of an input, a select or a textarea. */
export function getInputValue(event) {
  return /** @type {HTMLInputElement} */ (event.target).value;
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
 * @param {Attributes<'button'>} attributes
 */
export function renderButton(label, action, attributes = {}) {
  const onClick = (/** @type {Event} */ event) => runExclusively(/** @type {Element} */ (event.currentTarget), action);
  return h('button', { type: 'button', class: 'button', onClick, ...attributes }, label);
}

/**
 * @param {IconName} icon
 * @param {string} label
 * @param {() => unknown} action
 * @param {Attributes<'button'>} attributes
 */
export function renderIconButton(icon, label, action, attributes = {}) {
  return renderButton(renderIcon(icon), action, { class: 'icon-button', 'aria-label': label, title: label, ...attributes });
}

/**
 * Renders an input, or a textarea if attributes has rows. The browser neither saves nor spell-checks its text.
 * @param {string} label
 * @param {Attributes<'input'> | Attributes<'textarea'>} attributes
 * @param {string} [hint]
 */
export function renderField(label, attributes, hint) {
  return h('label', { class: 'field' },
    h('span', {}, label),
    h('rows' in attributes ? 'textarea' : 'input', { autocomplete: 'off', spellcheck: false, dir: 'auto', ...attributes }),
    hint && h('small', {}, hint));
}

/**
 * @param {Content} label
 * @param {CheckboxAttributes} attributes
 * @param {string} [hint]
 */
export function renderCheckbox(label, attributes, hint) {
  return h('label', { class: 'checkbox' }, h('input', /** @type {Attributes<'input'>} */ ({ type: 'checkbox', ...attributes })),
    h('span', {}, label, hint && h('small', {}, hint)));
}

/**
 * Shows a change at once, and saves changes in the order of the clicks.
 * @param {string} label
 * @param {boolean | undefined} isChecked
 * @param {(isChecked: boolean) => unknown} onChange
 * @param {string} [hint]
 */
export function renderSwitch(label, isChecked, onChange, hint) {
  return h(Switch, { label, isChecked: Boolean(isChecked), onChange, hint });
}

/** @param {{label: string, isChecked: boolean, onChange: (isChecked: boolean) => unknown, hint?: string}} props */
function Switch({ label, isChecked, onChange, hint }) {
  const [pendingValue, setPendingValue] = useState(/** @type {boolean | null} */ (null));
  const newestSave = useRef(/** @type {Promise<unknown> | null} */ (null));
  const saveChange = async (/** @type {Event} */ event) => {
    const { checked } = /** @type {HTMLInputElement} */ (event.target);
    const save = newestSave.current = Promise.allSettled([newestSave.current]).then(() => onChange(checked));
    setPendingValue(checked);
    await save.finally(() => newestSave.current === save && setPendingValue(null));
  };
  return renderCheckbox(label, { role: 'switch', checked: pendingValue ?? isChecked, onChange: saveChange }, hint);
}

/**
 * @param {string} label
 * @param {string} value
 * @param {[value: string, label: string][]} options
 * @param {(value: string) => unknown} onChange
 */
export function renderSelect(label, value, options, onChange) {
  return h('label', { class: 'field' },
    h('span', {}, label),
    h('select', { value, onChange: (/** @type {Event} */ event) => onChange(getInputValue(event)) },
      options.map(([value, label]) => h('option', { key: value, value }, label))));
}

/**
 * @typedef {object} FormOptions
 * @property {string} submitLabel
 * @property {(values: FormValues) => Promise<unknown>} onSubmit Its InputError or CallError appears in the form.
 * @property {boolean} [isDestructive]
 * @property {boolean} [isInline] Puts a single field and the button on one row.
 * @property {boolean} [resetsAfterSubmit] Unless they were edited meanwhile, the fields then follow their defaultValue again.
 * @property {string} [subjectKey] Names what the form submits besides its fields. A change removes the error.
 * @property {() => void} [onCancel]
 */

/**
 * @param {FormOptions} options
 * @param {Content[]} fields
 */
export function renderForm(options, ...fields) {
  return h(Form, { ...options, fields });
}

/** @param {FormOptions & {fields: Content}} props */
function Form({ submitLabel, onSubmit, isDestructive, isInline, resetsAfterSubmit, subjectKey, onCancel, fields }) {
  const [errorText, setErrorText] = useState('');
  const output = useRef(/** @type {HTMLParagraphElement | null} */ (null));
  useLayoutEffect(() => {
    if (errorText && !document.querySelector(':invalid:focus')) output.current?.scrollIntoView({ block: 'nearest' });
  }, [errorText]);
  useLayoutEffect(() => setErrorText(''), [subjectKey]);
  /** @param {HTMLFormElement} form */
  const submitForm = async (form) => {
    setErrorText('');
    try {
      validateForm(form);
      const values = new FormValues(form);
      await onSubmit(values);
      if (resetsAfterSubmit && [...new FormData(form)].every(([name, value]) => value === values.get(name))) form.reset();
    } catch (error) {
      if (!(error instanceof CallError || error instanceof InputError)) throw error;
      const text = error instanceof CallError ? describeError(error) : error.message;
      if (form.isConnected) setErrorText(text);
      else showToast(text, 'toast danger');
    }
  };
  /** @param {Event} event */
  const handleSubmit = (event) => {
    event.preventDefault();
    const form = /** @type {HTMLFormElement} */ (event.target);
    return runExclusively(form, () => submitForm(form));
  };
  const variant = isDestructive ? 'primary danger' : 'primary';
  return h('form', { class: isInline ? 'inline-form' : 'stack', noValidate: true, onSubmit: handleSubmit },
    fields,
    h('p', { ref: output, class: 'form-error', role: 'alert' }, errorText),
    h('div', { class: 'form-buttons' },
      onCancel && renderButton(sharedStrings.cancel, onCancel),
      h('button', { type: 'submit', class: isInline ? 'button' : `button ${variant}` }, submitLabel)));
}

/** @param {HTMLFormElement} form The browser's own messages would be in the browser's language, and not the page's. */
function validateForm(form) {
  const invalid = /** @type {HTMLInputElement | null} */ (form.querySelector('input:invalid, textarea:invalid'));
  invalid?.focus();
  if (invalid) throw new InputError(invalid.value.trim() ? sharedStrings.invalid : sharedStrings.required);
}

/**
 * Opens a form in a dialog, which closes once options.onSubmit succeeds. Closing it sooner aborts the signal of a submission in
 * progress. If that completes all the same, the caller still gets its result. With options.takesFocus it gets undefined, and
 * the user a toast, because they may be typing elsewhere by then.
 * @template Result
 * @param {string} title
 * @param {Omit<FormOptions, 'onSubmit'> & {onSubmit: (values: FormValues, signal: AbortSignal) => Promise<Result>, takesFocus?: boolean}}
 *   options
 * @param {(Content | (() => Content))[]} fields A function is called at each render.
 * @returns {Promise<Result | undefined>} The result of options.onSubmit, or undefined if the user cancels.
 */
export async function openFormDialog(title, options, ...fields) {
  /** @type {Promise<Result> | undefined} */
  let submission;
  let isCompleted = false;
  const closing = new AbortController();
  await openDialog(title, (closeDialog) => renderForm({
    ...options,
    onCancel: () => {
      closing.abort(); // The dialog's event follows in a later task.
      closeDialog();
    },
    onSubmit: async (values) => {
      try {
        await (submission = options.onSubmit(values, closing.signal));
      } catch (error) {
        if (error === closing.signal.reason) return;
        throw error;
      }
      isCompleted = true;
      closeDialog();
    },
  }, fields.map((field) => (typeof field === 'function' ? field() : field))));
  const wasCancelled = !isCompleted;
  closing.abort();
  const result = await submission?.catch(() => undefined); // The form shows the error.
  if (!(wasCancelled && isCompleted && options.takesFocus)) return result;
  showToast(sharedStrings.tooLateToCancel);
  return undefined;
}

/**
 * Asks before an action that cannot be undone.
 * @param {string} label
 * @param {string} consequence
 * @param {() => Promise<unknown>} action
 * @param {Content | (() => Content)} [subject] What the action applies to. A list can move under the pointer just before the click.
 */
export function confirmAction(label, consequence, action, subject) {
  void openConfirmation(label, consequence, action, subject);
}

/** @type {(...parameters: Parameters<typeof confirmAction>) => Promise<unknown>} It resolves when the dialog closes. */
export const openConfirmation = (label, consequence, action, subject) =>
  openFormDialog(label, { submitLabel: label, isDestructive: true, onSubmit: action }, subject, h('p', {}, consequence));

/**
 * @param {string} label
 * @param {string} code
 * @param {Content} [otherButton]
 */
export function renderCopyableCode(label, code, otherButton) {
  const selectCode = (/** @type {Event} */ event) => /** @type {HTMLTextAreaElement} */ (event.target).select();
  const copyCode = () => navigator.clipboard.writeText(code).then(() => showToast(sharedStrings.copied));
  return [
    renderField(label, { class: 'code', rows: 3, readOnly: true, value: code, onFocus: selectCode }),
    h('div', { class: 'row equal' }, renderButton(sharedStrings.copy, copyCode, { class: 'button primary', autofocus: true }), otherButton),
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
  return h('span', { class: `badge ${tone}` }, label);
}

/**
 * @param {Tone} tone
 * @param {string} text
 * @param {Content} [control]
 */
export function renderBanner(tone, text, control) {
  return h('div', { class: `banner ${tone}` }, renderIcon(tone === 'warning' || tone === 'danger' ? 'alert' : 'info'),
    h('p', { class: 'grow' }, text), control);
}

/** @param {[term: string, definition: Content][]} rows Those with an empty definition are omitted. */
export function renderDefinitions(rows) {
  return h('dl', {}, rows.map(([term, definition]) => definition && [h('dt', {}, term), h('dd', {}, definition)]));
}

/** @param {string} name */
export function renderBrand(name) {
  return h('span', { class: 'brand' }, h('img', { src: '/shared/icon.svg', alt: '' }), name);
}
