# Opening offline, updating, and resuming

**Problem.** The web app loaded every file from its site at each start. So it did not open offline, the site saw each use, and a page could meet the module of another release.

## The daily check

| Option | Verdict |
| --- | --- |
| A timestamp in the page, and `registration.update()` once a day | It limits nothing: browsers check the service worker at every navigation by themselves |
| A service worker that never changes, and keeps its own list of releases | More code and state, and the browser still checks its script |
| **`updateViaCache: 'all'`, with `max-age=86400` on the script** | Chosen. The browser's own checks stop at its HTTP cache, and the app stores nothing. A broken page still updates |

`Cache.addAll` with an `integrity` on each request stores a release whole or not at all.

## Wrong guesses

- **That a cached start sends no request.** The test found one for `/`. Chromium races a navigation against the service worker's start. A static route to `fetch-event` ended it.
- **That unregistering repairs a deleted cache.** The page registered again, and the next offline start failed. Now the same worker fills its cache again, or installs the site's newer release.
- **That deleted storage makes writes fail.** In Chromium, `write` and `flush` on an open handle keep succeeding. So the app must look for its files.
- **That one look-up on `focus` is enough.** On a busy machine the test's single check missed a deletion. The worker now checks every 5 s. Writes that are confirmed in that time are lost with the rest of the profile.
- **That the worker can make that check.** When the storage was cleared just after a backup, 7 of 56 pages showed nothing. Their workers logged no further check, and were presumably blocked in a write. Looking for the profile's directory from the page missed 23 of 40, because the write of the backup's time recreated it. The page now looks for an empty file of its own, and terminates the worker.
- Clearing the site's data also fires `controllerchange`, on which the page reloaded before it could say what had happened.

## Resuming

A socket can be dead without having closed, and the session's backoff reaches 5 s. Restarting the session would discard its pending submissions and start a catch-up.
So the socket worker only closes every socket, which the session takes for a failover, and one signal ends the backoff.

It detects a suspension as a gap of 3 s in its own heartbeat. Visibility would be wrong on a computer, whose hidden tabs keep running. The client's thread would mistake long work for a suspension, and so reveal that work.

A device that is offline dials only every 30 s after six failures, because browsers delay new WebSockets after many failures. At first that rule trusted `navigator.onLine`, which is false on a machine with only loopback, so the app stayed offline for about 25 s after an outage of the entry. Now the flag counts only if it was true when a socket last opened. The rule has no test in CI.
