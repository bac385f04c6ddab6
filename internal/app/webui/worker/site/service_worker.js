// Answers the app's requests from the cache of one whole release. scripts/build-web prepends the constants of release.d.ts.

const serviceWorker = /** @type {ServiceWorkerGlobalScope} */ (/** @type {unknown} */ (self));
const modulePath = '/worker/client.wasm';

/** @param {string} hexDigest */
function formatIntegrity(hexDigest) {
  return `sha256-${btoa(hexDigest.replace(/../g, (pair) => String.fromCharCode(parseInt(pair, 16))))}`;
}

/** addAll stores every file or none. So a lost connection, a full quota or a site between two releases leaves the previous release. */
async function cacheRelease() {
  const cache = await caches.open(releaseID);
  await cache.addAll(Object.entries(releaseDigests).map(([path, digest]) => new Request(path, { integrity: formatIntegrity(digest) })));
  // A release that this browser cannot compile must not replace one that opens the profile.
  if (serviceWorker.registration.active) await WebAssembly.compileStreaming(/** @type {Response} */ (await findResponse(modulePath)));
}

async function installRelease() {
  const wasCached = await caches.has(releaseID);
  await cacheRelease().catch(async (error) => {
    if (!wasCached) await caches.delete(releaseID);
    await refreshScript(); // The site may have replaced the release that this script lists.
    throw error;
  });
}

async function activateRelease() {
  const { installing, waiting } = serviceWorker.registration; // Either has a cache of its own.
  for (const name of await caches.keys()) if (name !== releaseID && !installing && !waiting) await caches.delete(name);
  await serviceWorker.clients.claim();
}

/** @param {string} path */
function findResponse(path) {
  return caches.match(path, { cacheName: releaseID, ignoreVary: true });
}

/**
 * If the browser has deleted the cache, the files come from the site, and this release or the site's newer one is cached again.
 * @param {FetchEvent} event
 * @param {string} path
 */
async function answerRequest(event, path) {
  const cached = await findResponse(path).catch(() => undefined);
  if (!cached && path === '/') event.waitUntil(checkForUpdate(undefined).then(cacheRelease).catch(() => {}));
  return cached ?? fetch(event.request);
}

/** Replaces this script in the HTTP cache, so that the browser's next update check sees the site's. Returns whether the site answered. */
function refreshScript() {
  return fetch(serviceWorker.location.href, { cache: 'reload' }).then((response) => response.arrayBuffer()).then(() => true, () => false);
}

/** @param {MessagePort | undefined} port It gets the result of refreshScript. */
async function checkForUpdate(port) {
  const isAnswered = await refreshScript();
  port?.postMessage(isAnswered);
  serviceWorker.registration.update().catch(() => {});
}

serviceWorker.addEventListener('install', (event) => {
  // Without a route, Chromium also sends each navigation to the site while this worker starts, which would show every use of the app.
  Reflect.get(event, 'addRoutes')?.call(event, { condition: { urlPattern: '/*' }, source: 'fetch-event' }).catch(() => {});
  event.waitUntil(installRelease());
});
serviceWorker.addEventListener('activate', (event) => event.waitUntil(activateRelease()));
serviceWorker.addEventListener('fetch', (event) => {
  const { origin, pathname } = new URL(event.request.url);
  const path = pathname === '/index.html' ? '/' : pathname;
  if (origin === serviceWorker.location.origin && path in releaseDigests) event.respondWith(answerRequest(event, path));
});
serviceWorker.addEventListener('message', (event) => {
  if (event.data === 'activate') event.waitUntil(serviceWorker.skipWaiting());
  if (event.data === 'check') event.waitUntil(checkForUpdate(event.ports[0]));
});
