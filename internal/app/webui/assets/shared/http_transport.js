// Calls the local hush process.

import { CallError } from './transport.js';
/** @import { Transport } from './transport.js' */

/** Three of package memberapi's heartbeat intervals. */
const streamTimeoutMs = 6000;

const getUrlToken = () => new URLSearchParams(location.hash.slice(1)).get('token');

/** Moves the token from the address bar to this tab's storage, and reports whether there was one. */
function adoptToken() {
  const token = getUrlToken();
  if (!token) return false;
  sessionStorage.setItem('token', token);
  history.replaceState(null, '', '/');
  return true;
}

/** @returns {Transport} */
export function createHttpTransport() {
  adoptToken();
  /** It stays if the user cancels the reload, so the page repeats no call to a restarted process. */
  const pageToken = sessionStorage.getItem('token');
  addEventListener('hashchange', () => adoptToken() && location.reload());
  // A URL with a token is no route, so the open view stays if the user cancels the reload. This listener precedes those of the pages.
  addEventListener('popstate', (event) => getUrlToken() && event.stopImmediatePropagation());
  return { postRequest: postRequest.bind(null, pageToken), followStream: followStream.bind(null, pageToken) };
}

/**
 * @param {string | null} pageToken
 * @param {string} method
 * @param {BodyInit} body
 * @returns {Promise<Response>}
 */
async function postRequest(pageToken, method, body) {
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
 * Follows a stream of JSON messages. It is a WebSocket, because all tabs share six HTTP connections.
 * @param {string | null} pageToken
 * @param {string} method
 * @param {(message: unknown) => void} onMessage
 * @returns {Promise<void>} Resolves when the stream closes, or has been silent for streamTimeoutMs.
 */
function followStream(pageToken, method, onMessage) {
  const socket = new WebSocket(`ws://${location.host}/api/${method}`, `bearer.${pageToken}`);
  socket.binaryType = 'arraybuffer';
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
      onMessage(JSON.parse(new TextDecoder().decode(data)));
    };
  });
}
