// Describes elements as plain values, and updates the document to match. A string always becomes a
// text node: nothing here parses markup. An element that keeps its key keeps its focus and its input.

/** @typedef {string | number | boolean | undefined | ((event: never) => unknown)} Attribute */
/** @typedef {Record<string, Attribute>} Attributes */
/** @typedef {{tag: string, attributes: Attributes, children: Content[]}} Description */
/** @typedef {Description | string | false | null | undefined | Content[]} Content */
/** @typedef {{node: Element | Text, attributes: Attributes}} Mounted */

const svgTags = new Set(['svg', 'g', 'path', 'rect', 'title']);
/** Controlled properties are set on every render, because the user changes them too. */
const controlledProperties = new Set(['value', 'checked']);
const propertyPattern = /^(on[a-z]+|value|checked|defaultValue|defaultChecked)$/;

/** @type {WeakMap<Element, Map<string, Mounted>>} */
const mountedChildren = new WeakMap();

/**
 * Has a function for each tag: html.p({class: 'hint'}, 'Text').
 * @type {Record<keyof HTMLElementTagNameMap | keyof SVGElementTagNameMap, (attributes: Attributes, ...children: Content[]) => Description>}
 */
export const html = new Proxy(Object.create(null), {
  get: (_, tag) => (/** @type {Attributes} */ attributes, /** @type {Content[]} */ ...children) => ({ tag, attributes, children }),
});

/**
 * Makes the children of parent match content.
 * @param {Element} parent
 * @param {Content} content
 */
export function renderInto(parent, content) {
  const previous = mountedChildren.get(parent);
  const descriptions = new Map(listKeyedChildren([content], ''));
  previous?.forEach(({ node }, key) => descriptions.has(key) || node.remove());

  /** @type {Map<string, Mounted>} */
  const current = new Map();
  let cursor = parent.firstChild;
  for (const [key, description] of descriptions) {
    const mounted = previous?.get(key) ?? { node: createNode(description), attributes: {} };
    updateNode(mounted, description);
    current.set(key, mounted);
    if (mounted.node === cursor) cursor = cursor.nextSibling;
    else parent.insertBefore(mounted.node, cursor);
  }
  mountedChildren.set(parent, current);
}

/**
 * Flattens children. Empty content keeps its index, so a condition does not change its siblings' keys.
 * @param {Content[]} children
 * @param {string} prefix
 * @returns {Generator<[string, Description | string]>}
 */
function* listKeyedChildren(children, prefix) {
  for (const [index, child] of children.entries()) {
    if (!child) continue;
    if (Array.isArray(child)) yield* listKeyedChildren(child, `${prefix}${index}/`);
    else if (typeof child === 'string') yield [`${prefix}${index}`, child];
    else yield [`${prefix}${child.attributes.key ?? index}:${child.tag}`, child];
  }
}

/** @param {Description | string} description */
function createNode(description) {
  if (typeof description === 'string') return new Text();
  const { tag } = description;
  return svgTags.has(tag) ? document.createElementNS('http://www.w3.org/2000/svg', tag) : document.createElement(tag);
}

/**
 * @param {Mounted} mounted
 * @param {Description | string} description
 */
function updateNode(mounted, description) {
  if (typeof description === 'string') {
    if (mounted.node.nodeValue !== description) mounted.node.nodeValue = description;
    return;
  }
  const element = /** @type {Element} */ (mounted.node);
  renderInto(element, description.children); // The value of a select needs its options.
  for (const name of Object.keys({ ...mounted.attributes, ...description.attributes })) {
    const value = description.attributes[name];
    const previousValue = controlledProperties.has(name) ? Reflect.get(element, name) : mounted.attributes[name];
    if (name === 'key' || value === previousValue) continue;
    if (propertyPattern.test(name)) Reflect.set(element, name, value);
    else if (value === undefined || value === false) element.removeAttribute(name);
    else element.setAttribute(name, String(value));
  }
  mounted.attributes = description.attributes;
}

/** @param {string} selector */
export function focusElement(selector) {
  const element = document.querySelector(selector);
  if (element instanceof HTMLElement) element.focus({ preventScroll: true });
}

/** @param {Event} event An event of an input, a select or a textarea. */
export function getInputValue(event) {
  return /** @type {HTMLInputElement} */ (event.target).value;
}
