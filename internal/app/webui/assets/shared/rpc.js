// Calls the local hush process.

/** Three of package memberapi's heartbeat intervals. */
const streamTimeoutMs = 6000;

/** A failed call. The code "disconnected" means that the process did not answer, and "unauthorized" that it refused this tab's token. */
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

const getUrlToken = () => new URLSearchParams(location.hash.slice(1)).get('token');

/** Moves the token from the address bar to this tab's storage, and reports whether there was one. */
function adoptToken() {
  const token = getUrlToken();
  if (!token) return false;
  sessionStorage.setItem('token', token);
  history.replaceState(null, '', '/');
  return true;
}

adoptToken();
/** It stays if the user cancels the reload, so the page repeats no call to a restarted process. */
const pageToken = sessionStorage.getItem('token');
addEventListener('hashchange', () => adoptToken() && location.reload());
// A URL with a token is no route, so the open view stays if the user cancels the reload. This listener precedes those of the pages.
addEventListener('popstate', (event) => getUrlToken() && event.stopImmediatePropagation());

/**
 * @param {string} method
 * @param {BodyInit} body
 * @returns {Promise<Response>}
 */
export async function postRequest(method, body) {
  const headers = { Authorization: `Bearer ${pageToken}` };
  const response = await fetch(`/api/${method}`, { method: 'POST', headers, body }).catch(() => null);
  if (response?.ok) return response;
  if (response?.status === 401) throw new CallError(method, 'unauthorized', 'missing or wrong token');
  if (response?.headers.get('Content-Type') !== 'application/json') throw new CallError(method, 'disconnected', 'no answer from hush');
  /** @type {{code: string, message: string}} */
  const { code, message } = await response.json();
  throw new CallError(method, code, message);
}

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
 * Follows a stream of JSON messages. It is a WebSocket, because all tabs share six HTTP connections.
 * @param {string} method
 * @param {(message: unknown) => void} onMessage
 * @returns {Promise<void>} Resolves when the stream closes, or has been silent for streamTimeoutMs.
 */
export function followStream(method, onMessage) {
  const socket = new WebSocket(`ws://${location.host}/api/${method}`, `bearer.${pageToken}`);
  return new Promise((resolve) => {
    const closeStream = () => {
      socket.onmessage = null;
      socket.close();
      resolve();
    };
    let timer = setTimeout(closeStream, streamTimeoutMs);
    socket.onclose = closeStream;
    socket.onmessage = ({ data }) => {
      clearTimeout(timer);
      timer = setTimeout(closeStream, streamTimeoutMs);
      onMessage(JSON.parse(data));
    };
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
