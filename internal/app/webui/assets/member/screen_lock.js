// Tells the client that the member is present. The client decides when the screen locks, for all tabs.

import { callMethod } from './api.js';
import { state } from './state.js';

const reportIntervalMs = 5000;

let reportTime = 0;

function hasLockTimeout() {
  return state.isLoaded && Boolean(state.session?.preferences.lock_seconds);
}

export function reportActivity() {
  if (!hasLockTimeout() || Math.abs(Date.now() - reportTime) < reportIntervalMs) return;
  reportTime = Date.now();
  void callMethod('recordActivity', {}).catch(() => {}); // The event stream reports a lock or a lost connection.
}

// Listening to a voice note is activity, and a lock would discard an unsent one. The event does not bubble.
addEventListener('timeupdate', reportActivity, { capture: true, passive: true });

/**
 * A hidden page is covered until the client has said whether it is locked, so a return shows nothing first.
 * @param {() => Promise<unknown>} loadSession
 */
export function watchVisibility(loadSession) {
  const root = document.documentElement;
  document.addEventListener('visibilitychange', async () => {
    if (document.hidden) return void root.toggleAttribute('data-covered', hasLockTimeout());
    if (root.hasAttribute('data-covered')) await loadSession().finally(() => root.toggleAttribute('data-covered', document.hidden));
  });
}
