// Calls the page's client: the local hush process or, in the web app, a worker.

import { createHttpTransport } from './http_transport.js';
import { CallError } from './transport.js';
import { createWorkerTransport } from './worker_transport.js';

export { CallError, isTransportCode } from './transport.js';

/** scripts/build-web adds this element to the page. */
const workerURL = document.querySelector('meta[name=hush-worker]')?.getAttribute('content');

/** Whether closing this page also stops the client. */
export const isClientInPage = Boolean(workerURL);

export const { postRequest, followStream } = workerURL ? createWorkerTransport(workerURL) : createHttpTransport();

/**
 * @param {string} method
 * @param {unknown} parameters
 * @returns {Promise<unknown>}
 */
export async function postJSON(method, parameters) {
  return (await postRequest(method, JSON.stringify(parameters))).json().catch(() => {
    throw new CallError(method, 'disconnected', 'incomplete answer from hush');
  });
}

/**
 * @param {number} milliseconds
 * @returns {Promise<void>}
 */
export function waitMilliseconds(milliseconds) {
  return new Promise((resolve) => setTimeout(resolve, milliseconds));
}

/**
 * Returns a function that resolves after a run of load that started after the call. Runs never
 * overlap, and calls during a run share the next one.
 * @param {() => Promise<void>} load
 * @param {number} intervalMs The minimum time between two runs.
 * @returns {() => Promise<void>}
 */
export function coalesceCalls(load, intervalMs) {
  let previous = Promise.resolve();
  /** @type {Promise<void> | null} */
  let next = null;
  return () => (next ??= previous.then(() => {
    next = null;
    const run = load();
    previous = Promise.allSettled([run]).then(() => waitMilliseconds(intervalMs));
    return run;
  }));
}
