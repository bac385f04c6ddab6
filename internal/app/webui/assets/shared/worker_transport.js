// Calls the client that cmd/hush-worker runs in a dedicated worker.

import { CallError, isTransportCode } from './transport.js';
/** @import { Transport } from './transport.js' */

/**
 * A message from the worker. It accepts calls, as {id, method, body}, after "ready". A call gets any number of "event" messages, and
 * then a "result" or an "error". After a "failure", the worker answers nothing.
 * @typedef {{kind: 'ready'} | {kind: 'event', id: number, text: string} | {kind: 'error' | 'failure', id: number, code: string, message: string}
 *   | {kind: 'result', id: number, contentType: string, body: Uint8Array<ArrayBuffer>}} WorkerMessage
 */
/**
 * @typedef {object} PendingCall
 * @property {string} method
 * @property {(response: Response) => void} resolve
 * @property {(error: CallError) => void} reject
 * @property {(message: unknown) => void} [onMessage]
 */

/** @param {string} url */
function startWorker(url) {
  const factory = Reflect.get(window, 'trustedTypes');
  const trustedURL = factory?.createPolicy('hush-worker', { createScriptURL: () => url }).createScriptURL('') ?? url;
  return new Worker(trustedURL, { type: 'module' });
}

/**
 * @param {string} workerURL
 * @returns {Transport}
 */
export function createWorkerTransport(workerURL) {
  const worker = startWorker(workerURL);
  /** @type {Map<number, PendingCall>} */
  const pendingCalls = new Map();
  let callCount = 0;
  /** @type {{code: string, message: string} | null} */
  let failure = null;
  let markReady = () => {};
  /** @type {Promise<void>} Resolves once the worker is ready and has every earlier call. */
  let posted = new Promise((resolve) => { markReady = resolve; });

  /**
   * Terminating the worker releases its lock and its files.
   * @param {string} code
   * @param {string} message
   */
  function stopWorker(code, message) {
    failure ??= { code: isTransportCode(code) ? code : 'stopped', message };
    worker.terminate();
    for (const { method, reject } of pendingCalls.values()) reject(new CallError(method, failure.code, failure.message));
    pendingCalls.clear();
  }

  /** @param {MessageEvent<WorkerMessage>} event */
  worker.onmessage = ({ data }) => {
    if (data.kind === 'ready') return markReady();
    if (data.kind === 'failure') return stopWorker(data.code, data.message);
    const call = pendingCalls.get(data.id);
    if (data.kind === 'event') return call?.onMessage?.(JSON.parse(data.text));
    pendingCalls.delete(data.id);
    if (data.kind === 'result') call?.resolve(new Response(data.body, { headers: { 'Content-Type': data.contentType } }));
    else call?.reject(new CallError(call.method, data.code, data.message));
  };
  worker.onerror = (event) => stopWorker('stopped', event.message ?? 'the worker did not load');

  /**
   * @param {string} method
   * @param {BodyInit} body
   * @param {(message: unknown) => void} [onMessage]
   * @returns {Promise<Response>}
   */
  function callWorker(method, body, onMessage) {
    return new Promise((resolve, reject) => {
      if (failure) return reject(new CallError(method, failure.code, failure.message));
      const id = ++callCount;
      pendingCalls.set(id, { method, resolve, reject, onMessage });
      posted = posted.then(async () => {
        const buffer = await new Response(body).arrayBuffer();
        worker.postMessage({ id, method, body: new Uint8Array(buffer) }, [buffer]);
      }).catch((error) => { // A file that the member chose has become unreadable.
        pendingCalls.delete(id);
        reject(new CallError(method, 'internal', String(error)));
      });
    });
  }

  return {
    postRequest: callWorker,
    followStream: (method, onMessage) => callWorker(method, '', onMessage).then(() => {}, () => {}),
  };
}
