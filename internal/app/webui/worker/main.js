// Runs the client's WebAssembly module while this worker holds the profile's Web Lock.

import './file_system.js'; // It precedes wasm_exec.js, which would otherwise install a file system that always fails.
import './wasm_exec.js';

/** After a reload, the previous page's worker holds the lock for a moment. */
const lockTimeoutMs = 3000;

/**
 * @param {string} code
 * @param {unknown} cause
 */
function reportFailure(code, cause) {
  postMessage({ kind: 'failure', id: 0, code, message: String(cause) });
}

/** Private browsing can refuse the file system. */
async function hasFileSystem() {
  const root = await navigator.storage?.getDirectory?.().catch(() => null);
  return Boolean(root) && ['createSyncAccessHandle', 'move'].every((name) => name in FileSystemFileHandle.prototype);
}

async function runModule() {
  const go = new Go();
  const { instance } = await WebAssembly.instantiateStreaming(fetch(new URL('client.wasm', import.meta.url)), go.importObject);
  await go.run(instance);
  throw new Error('the module has exited');
}

async function startClient() {
  if (!navigator.locks || typeof WebAssembly !== 'object' || !await hasFileSystem()) {
    return reportFailure('unsupported_browser', 'Web Locks, WebAssembly or the origin private file system is unavailable');
  }
  await navigator.locks.request('profile', { signal: AbortSignal.timeout(lockTimeoutMs) }, runModule);
}

startClient().catch((error) => reportFailure(error.name === 'TimeoutError' ? 'other_tab' : 'stopped', error));
