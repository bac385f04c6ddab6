// The strings in the member's language.

import { selectCatalog } from '../../shared/locale.js';
import { english } from './en.js';
import { spanish } from './es.js';
/** @import { CallError } from '../../shared/rpc.js' */

export const strings = selectCatalog({ en: english, es: spanish });

/** @param {CallError} error */
export function describeError({ method, code, message }) {
  /** @type {Record<string, string>} */
  const texts = strings.errors;
  return texts[`${method}.${code}`] ?? texts[code] ?? strings.unexpectedError(message);
}
