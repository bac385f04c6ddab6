// The socket worker. It holds the WebSockets on a thread that runs none of the client's code, so that no work on a conversation can
// change when it sends a frame, or the time that it records for an arrival. It sees only ciphertext. Package browsersocket is the other end.

/**
 * Times are results of readClock. "write" sends no earlier than releaseAt, and after the socket's earlier writes. "wake" says that the
 * page has become visible, and "network" that the device's network has changed.
 * @typedef {{kind: 'open', id: number, url: string} | {kind: 'write', id: number, data: Uint8Array<ArrayBuffer>, releaseAt: number}
 *   | {kind: 'close', id: number} | {kind: 'wake' | 'network'}} SocketCommand
 */
/**
 * @typedef {object} Socket
 * @property {WebSocket} webSocket
 * @property {{data: Uint8Array<ArrayBuffer>, releaseAt: number}[]} writes The first has a timer.
 * @property {number} queuedSize The bytes in writes.
 */

/** A WebSocket has no flow control, so it closes when this many bytes wait to be sent. */
const maxQueuedSize = 16 << 20;
const heartbeatIntervalMs = 1000;
/** A longer gap between two heartbeats is a suspension, after which a socket may be dead without having closed. */
const maxHeartbeatGapMs = 3000;
/**
 * After a series of failures, browsers delay each new WebSocket by seconds, which would delay the resumption. So a device that is
 * offline makes few attempts. It makes some, because navigator.onLine can be wrong.
 */
const maxOfflineFailureCount = 6;
const offlineRetryIntervalMs = 30_000;

/** @type {Map<number, Socket>} */
const sockets = new Map();
let heartbeatAt = Date.now();
let failures = { count: 0, lastAt: 0 };
/** navigator.onLine is false on some devices that reach the entry. So it counts only if it was true when a socket last opened. */
let isOnLineReliable = false;

/** All workers of a page share this clock. */
const readClock = () => performance.timeOrigin + performance.now();

/** @param {number} id */
function closeSocket(id) {
  const socket = sockets.get(id);
  if (!socket) return;
  sockets.delete(id);
  Object.assign(socket.webSocket, { onopen: null, onmessage: null, onclose: null }).close();
  postMessage({ kind: 'closed', id });
}

/**
 * @param {number} id
 * @param {string} url
 */
function openSocket(id, url) {
  const isOffline = isOnLineReliable && !navigator.onLine;
  const isThrottled = isOffline && failures.count >= maxOfflineFailureCount && readClock() - failures.lastAt < offlineRetryIntervalMs;
  if (isThrottled) throw new Error('the device is offline');
  const webSocket = new WebSocket(url); // It throws for a URL that the browser forbids.
  sockets.set(id, { webSocket, writes: [], queuedSize: 0 });
  webSocket.binaryType = 'arraybuffer';
  webSocket.onopen = () => {
    failures.count = 0;
    isOnLineReliable = navigator.onLine;
    postMessage({ kind: 'opened', id });
  };
  webSocket.onmessage = ({ data }) => {
    if (!(data instanceof ArrayBuffer)) return closeSocket(id);
    postMessage({ kind: 'data', id, data: new Uint8Array(data), arrivedAt: readClock() }, [data]);
  };
  webSocket.onclose = () => {
    failures = { count: failures.count + 1, lastAt: readClock() };
    closeSocket(id);
  };
}

/** @param {Socket} socket */
function releaseWrites(socket) {
  for (let write; (write = socket.writes[0]) && socket.webSocket.readyState === WebSocket.OPEN; socket.writes.shift()) {
    const delay = write.releaseAt - readClock();
    if (delay > 0) return void setTimeout(releaseWrites, Math.ceil(delay), socket);
    socket.queuedSize -= write.data.length;
    socket.webSocket.send(write.data);
  }
}

/** Replaces every socket: the client reconnects without its backoff. */
function resumeConnections() {
  failures.count = 0;
  postMessage({ kind: 'resumed' });
  for (const id of [...sockets.keys()]) closeSocket(id);
}

/** It reads the wall clock, because the monotonic one stops while some devices sleep. */
function checkSuspension() {
  const previous = heartbeatAt;
  heartbeatAt = Date.now();
  if (heartbeatAt - previous > maxHeartbeatGapMs) resumeConnections();
}

/** @param {MessageEvent<SocketCommand>} event */
onmessage = ({ data: command }) => {
  checkSuspension();
  switch (command.kind) {
    case 'open':
      try {
        return openSocket(command.id, command.url);
      } catch {
        return postMessage({ kind: 'closed', id: command.id });
      }
    case 'write': {
      const socket = sockets.get(command.id);
      if (!socket) return;
      socket.queuedSize += command.data.length;
      if (socket.queuedSize + socket.webSocket.bufferedAmount > maxQueuedSize) return closeSocket(command.id);
      return socket.writes.push(command) === 1 && releaseWrites(socket);
    }
    case 'close':
      return closeSocket(command.id);
    case 'wake':
      return sockets.size === 0 && resumeConnections();
    case 'network':
      return resumeConnections();
  }
};
setInterval(checkSuspension, heartbeatIntervalMs);

export {};
