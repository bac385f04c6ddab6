// Runs the client's WebAssembly module while this worker holds the profile's Web Lock.

import './file_system.js'; // It precedes wasm_exec.js, which would otherwise install a file system that always fails.
import './wasm_exec.js';

/** After a reload, the previous page's worker holds the lock for a moment. */
const lockTimeoutMs = 3000;

const scriptPolicy = Reflect.get(self, 'trustedTypes')?.createPolicy('hush-worker', { createScriptURL: String });

/**
 * @param {string} code
 * @param {unknown} cause
 */
function reportFailure(code, cause) {
  postMessage({ kind: 'failure', id: 0, code, message: String(cause) });
}

/** @param {string} name A script in this directory. */
function startWorker(name) {
  const url = new URL(name, import.meta.url).href;
  return new Worker(scriptPolicy?.createScriptURL(url) ?? url, { type: 'module' });
}

/**
 * @param {import('./job.js').IsolatedCall | 'compile'} job
 * @returns {Promise<unknown>} It is null after a failure.
 */
function runJob(job) {
  const worker = startWorker('job.js');
  worker.postMessage(job);
  return new Promise((resolve) => {
    worker.onmessage = ({ data }) => resolve(data);
    worker.onerror = () => resolve(null);
  }).finally(() => worker.terminate());
}

/** Private browsing can refuse the file system. */
async function hasFileSystem() {
  const root = await navigator.storage?.getDirectory?.().catch(() => null);
  return Boolean(root) && ['createSyncAccessHandle', 'move'].every((name) => name in FileSystemFileHandle.prototype);
}

async function runModule() {
  const socketWorker = startWorker('sockets.js');
  socketWorker.onerror = (event) => reportFailure('stopped', event.message ?? 'the socket worker did not load');
  // The module handles the page's calls, which have no kind.
  addEventListener('message', ({ data }) => data.kind && socketWorker.postMessage(data));
  const go = new Go();
  // Compiling leaves a second copy of the module until a major garbage collection, which this worker rarely has.
  const module = await runJob('compile');
  if (!(module instanceof WebAssembly.Module)) throw new Error('the module did not load');
  const instance = await WebAssembly.instantiate(module, go.importObject);
  /** @type {(name: string, input: Uint8Array) => Promise<unknown>} */
  const runIsolatedCall = (name, input) => runJob({ module, name, input });
  Object.assign(globalThis, { socketWorker, runIsolatedCall });
  await go.run(instance);
  throw new Error('the module has exited');
}

async function startClient() {
  if (!navigator.locks || typeof WebAssembly !== 'object' || typeof Worker !== 'function' || !await hasFileSystem()) {
    return reportFailure('unsupported_browser', 'Web Locks, WebAssembly, nested workers or the origin private file system is unavailable');
  }
  await navigator.locks.request('profile', { signal: AbortSignal.timeout(lockTimeoutMs) }, runModule);
}

startClient().catch((error) => reportFailure(error.name === 'TimeoutError' ? 'other_tab' : 'stopped', error));
