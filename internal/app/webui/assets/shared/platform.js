// The web app's services from the browser: persistent storage, and the release that the service worker caches. Under hush ui, they do nothing.

/** scripts/build-web adds this element to the page. */
export const workerURL = document.querySelector('meta[name=hush-worker]')?.getAttribute('content');

const serviceWorkerURL = '/service_worker.js';
const serviceWorkers = workerURL ? navigator.serviceWorker : undefined;

export const platform = {
  /** @type {boolean | null} Whether the browser has promised not to evict the profile. It is null until that is known, and under hush ui. */
  isStoragePersistent: null,
  /** Whether a newer release is cached. It starts with applyUpdate, or after every tab of the app has closed. */
  isUpdateReady: false,
};

/** @type {Set<() => void>} */
const listeners = new Set();
/** @type {ServiceWorkerRegistration | undefined} */
let registration;
/** @type {{createScriptURL: (url: string) => string} | undefined} */
let scriptPolicy;
/** After a forced reload, the active service worker does not control the page. */
let hasActiveWorker = Boolean(serviceWorkers?.controller);

/** @param {() => void} onChange Runs after each change of platform. */
export function watchPlatform(onChange) {
  listeners.add(onChange);
}

/** @param {Partial<typeof platform>} changes */
function updatePlatform(changes) {
  Object.assign(platform, changes);
  for (const listener of listeners) listener();
}

/**
 * Returns url in the form that the page's Trusted Types policy requires for a worker.
 * @param {string} url
 */
export function trustScriptURL(url) {
  scriptPolicy ??= Reflect.get(window, 'trustedTypes')?.createPolicy('hush-worker', { createScriptURL: String });
  return scriptPolicy?.createScriptURL(url) ?? url;
}

/** Firefox shows a prompt, so call this in a click. Other browsers decide by themselves, and agree more often for an installed app. */
export async function requestPersistentStorage() {
  if (workerURL) updatePlatform({ isStoragePersistent: await navigator.storage?.persist?.().catch(() => false) ?? false });
}

/** Reloads every tab of the app with the release that is ready. */
export function applyUpdate() {
  registration?.waiting?.postMessage('activate');
}

/** Asks the site for a newer release now, and returns whether the site answered. platform.isUpdateReady follows after the download. */
export async function checkForUpdate() {
  const active = registration?.active;
  if (!active) return false;
  const { port1, port2 } = new MessageChannel();
  active.postMessage('check', [port2]);
  return new Promise((resolve) => { port1.onmessage = ({ data }) => resolve(data === true); });
}

/** Caches the release. With updateViaCache, the browser's update checks stop at its HTTP cache, which keeps the script for a day. */
export async function registerServiceWorker() {
  const registered = await serviceWorkers?.register(trustScriptURL(serviceWorkerURL), { updateViaCache: 'all' }).catch(() => undefined);
  if (!registered) return; // The app works without it, and the next start tries again.
  registration = registered;
  const readState = () => updatePlatform({ isUpdateReady: Boolean(registered.waiting && registered.active) });
  const watchInstallation = () => registered.installing?.addEventListener('statechange', readState);
  registered.addEventListener('updatefound', watchInstallation);
  watchInstallation();
  readState();
  // A forced reload bypasses the cache. The site's release may then convert the profile, so the cached one must not stay older.
  if (registered.active && !serviceWorkers?.controller) checkForUpdate();
  hasActiveWorker ||= registered.active?.state === 'activated';
  // An installed app can stay open for weeks without a navigation.
  document.addEventListener('visibilitychange', () => document.hidden || registered.update().catch(() => {}));
}

if (serviceWorkers) {
  // A page must not load the files of another release. The first worker has the release that the page came from.
  serviceWorkers.addEventListener('controllerchange', () => {
    if (hasActiveWorker && serviceWorkers.controller) location.reload();
    hasActiveWorker = true;
  });
}
if (workerURL) navigator.storage?.persisted?.().then((isPersistent) => isPersistent && updatePlatform({ isStoragePersistent: true }), () => {});
