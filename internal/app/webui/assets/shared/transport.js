// What a page needs from the link to its client.

/**
 * @typedef {object} Transport
 * @property {(method: string, body: BodyInit) => Promise<Response>} postRequest Rejects with a CallError.
 * @property {(method: string, onMessage: (message: unknown) => void) => Promise<void>} followStream Follows a stream of JSON
 *   messages, and resolves when it ends.
 */

/**
 * The codes that say why a page has no working client. Each is a key of sharedStrings. "disconnected" means that the process did not
 * answer, and "unauthorized" that it refused this tab's token.
 */
const transportCodes = /** @type {const} */ ([
  'disconnected', 'unauthorized', 'other_tab', 'device_full', 'storage_deleted', 'unsupported_browser', 'stopped',
]);
/** @typedef {typeof transportCodes[number]} TransportCode */

/**
 * @param {string} code
 * @returns {code is TransportCode}
 */
export function isTransportCode(code) {
  return transportCodes.some((known) => known === code);
}

/** A failed call. */
export class CallError extends Error {
  /**
   * @param {string} method
   * @param {string} code
   * @param {string} message
   */
  constructor(method, code, message) {
    super(message);
    this.method = method;
    this.code = code;
  }
}
