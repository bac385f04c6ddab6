// Calls the client that cmd/hush-worker runs in a dedicated worker.

import { registerServiceWorker, trustScriptURL } from './platform.js';
import { CallError, isTransportCode } from './transport.js';
/** @import { Transport } from './transport.js' */

const markerFileName = 'storage-marker';
const storageCheckIntervalMs = 5000;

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

/**
 * Tells the worker when its connections may have died unnoticed. worker/sockets.js describes the messages.
 * @param {Worker} worker
 */
function forwardDeviceEvents(worker) {
  const reportWake = () => document.hidden || worker.postMessage({ kind: 'wake' });
  const reportNetwork = () => worker.postMessage({ kind: 'network' });
  document.addEventListener('visibilitychange', reportWake);
  addEventListener('focus', reportWake);
  addEventListener('online', reportNetwork);
  // A move from Wi-Fi to mobile data need not pass through "offline". The event also follows each new estimate of the bandwidth.
  const connection = Reflect.get(navigator, 'connection');
  let connectionType = connection?.type;
  connection?.addEventListener('change', () => {
    if (connection.type !== connectionType) reportNetwork();
    connectionType = connection.type;
  });
}

/**
 * Creates an empty file, and calls handleDeletion once it has disappeared. No event reports that the browser has deleted the site's
 * data, and the worker cannot: its writes keep succeeding, recreate the profile's directory, or never return.
 * @param {() => void} handleDeletion
 */
async function watchStorage(handleDeletion) {
  const findMarker = async (create = false) => (await navigator.storage.getDirectory()).getFileHandle(markerFileName, { create });
  await findMarker(true);
  // A deletion in progress can cause other errors, which leaves it to the next check.
  setInterval(() => findMarker().catch((error) => error.name === 'NotFoundError' && handleDeletion()), storageCheckIntervalMs);
}

/**
 * @param {string} workerURL
 * @returns {Transport}
 */
export function createWorkerTransport(workerURL) {
  const worker = new Worker(trustScriptURL(workerURL), { type: 'module' });
  forwardDeviceEvents(worker);
  /** @type {Map<number, PendingCall>} */
  const pendingCalls = new Map();
  let callCount = 0;
  /** @type {{code: string, message: string} | null} */
  let failure = null;
  let markReady = () => {};
  /** @type {Promise<void>} Resolves once the worker is ready and has every earlier call. */
  let posted = new Promise((resolve) => { markReady = resolve; });
  // Waiting lets the first visit cache the module without a second download. A release whose worker fails must still find its successor.
  posted.then(registerServiceWorker);

  /**
   * Terminating the worker releases its lock and its files.
   * @param {string} code
   * @param {string} message
   */
  function stopWorker(code, message) {
    failure ??= { code: isTransportCode(code) ? code : 'stopped', message };
    worker.terminate();
    markReady();
    for (const { method, reject } of pendingCalls.values()) reject(new CallError(method, failure.code, failure.message));
    pendingCalls.clear();
  }

  const reportDeletion = () => stopWorker('storage_deleted', "the browser has deleted the profile's files");
  // Only the tab whose worker holds the profile's lock creates the marker. On a full device that fails, as the worker's writes do.
  posted.then(() => (failure ? undefined : watchStorage(reportDeletion))).catch(() => {});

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
