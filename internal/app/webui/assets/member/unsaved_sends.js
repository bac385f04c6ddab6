// The box empties before the client has stored a text, so a reload can lose it. The browser keeps only the number of such texts,
// because its storage is neither encrypted nor erased with a chat.

import { isClientInPage } from '../shared/rpc.js';

const pendingKey = 'pending-send-count';
const lostKey = 'lost-send-count';
/** The web app has one tab, which can be killed. Each tab of 'hush ui' has its own sends. */
const storage = isClientInPage ? localStorage : sessionStorage;

/**
 * @param {string} key
 * @param {number} count
 */
function storeCount(key, count) {
  try {
    if (count > 0) storage.setItem(key, String(count));
    else storage.removeItem(key);
  } catch {
    // A full storage must not prevent the send.
  }
}

/** Returns the number of texts that an earlier load of the page had submitted, and that the client had not confirmed. */
export function getLostSendCount() {
  return Number(storage.getItem(lostKey));
}

export function dismissLostSends() {
  storeCount(lostKey, 0);
}

/** @param {number} count */
export function recordPendingSendCount(count) {
  storeCount(pendingKey, count);
}

storeCount(lostKey, getLostSendCount() + Number(storage.getItem(pendingKey)));
recordPendingSendCount(0);
