// A job worker does one job and ends, which returns its memory. It answers with the result, or with null after a failure.

import './wasm_exec.js';

/** @typedef {{module: WebAssembly.Module, name: string, input: Uint8Array}} IsolatedCall A call of a function of package isolate. */

/** @param {IsolatedCall} call */
async function runIsolatedCall({ module, name, input }) {
  Object.assign(globalThis, { job: { name, input } });
  const go = new Go();
  await go.run(await WebAssembly.instantiate(module, go.importObject));
  return null; // The parent takes the first message, which is the module's unless that has crashed.
}

/** @param {MessageEvent<IsolatedCall | 'compile'>} event */
onmessage = async ({ data: job }) => {
  const result = job === 'compile' ? WebAssembly.compileStreaming(fetch(new URL('client.wasm', import.meta.url))) : runIsolatedCall(job);
  postMessage(await result.catch(() => null));
};
