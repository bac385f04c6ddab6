# Send times in a browser

**Problem.** Go's WebAssembly has one thread and no preemption. An entry can deliver a record just before a send is due, and see from the send's lateness whether the member handled a message. A model gave an AUC of 0.94.

## Options

| Option | Verdict |
| --- | --- |
| The session in a second instance of the module | Independent by construction, for about 20 MB. But the Handler, the directory store and the tracker of live rows would all need proxies, and the session opens real replies itself. Not built |
| Cover that is sealed early, and replaced if the real frame is in time | The TLS records are numbered, so two ciphertexts would share a nonce. TLS would have to move too |
| **A script that holds the sockets, and sends ciphertext a fixed time after it was due** | Chosen. It costs 100 ms in each pass, and about 0.1% of a core |

The session treats the 100 ms as latency of the uplink. Sealing earlier instead would have moved the fill ahead of the frames that it waits for, such as a wave's indexes.

Holding frames is not enough by itself:

- The send lead adapts to the delay of receipts, and a frame's `index_delay_ms` came from the time of sealing. Both would have carried the handler's time into later frames. So arrivals have the socket worker's timestamps, and a step has its due time.
- A commit or a catch-up can outlast any delay. So the store, the dispatcher and the opening of pages call `preempt.Yield`. `runtime.Gosched` would run the timers without delivering the browser's events, so the failure detector would see silence.

## Measurements

`BenchmarkWebAppSendTimes` runs the built app on `normal`, with rounds of 250 ms. A relay holds the front's frames, and releases them `lead` before the predicted submission. A third of the rounds have a message. Each row is one run.

| Layout | Lead | Load average | Rounds | Submission | Query | Standard error |
| --- | --- | --- | --- | --- | --- | --- |
| Two workers | 5 ms | 15 | 400 | 0.476 | 0.489 | 0.035 |
| Two workers | 105 ms | 15 | 400 | 0.526 | 0.497 | 0.031 |
| Sockets on the client's thread | 5 ms | 15 | 400 | **0.734** | 0.545 | 0.032 |
| No holding and no yielding | 5 ms; 12 ms | 15 | 400; 300 | 0.560; 0.451 | 0.538; **0.612** | 0.035 |
| Two workers | 5 ms | 30 to 210 | 1,600 | **0.607** | 0.499 | 0.016 |
| Two workers | 105 ms | 30 to 210 | 1,600 | 0.504 | 0.511 | 0.016 |
| Sockets on the client's thread | 5 ms; 105 ms | 30 to 210 | 1,600 | **0.641**; 0.496 | 0.491; 0.510 | 0.016 |
| Two workers | 5 ms | 75 to 190 | 1,200 | 0.516 | 0.496 | 0.018 |
| Sockets on the client's thread | 5 ms | 75 to 190 | 1,200 | **0.588** | 0.523 | 0.019 |
| Two workers, on one core | 5 ms | 100 | 600 | **0.597** | 0.531 | 0.026 |

So the second worker removes the leak only while it has a core, as [on a computer](bugs/query-time-on-one-core.md). The only runs with free cores are short, and cannot exclude a leak below 0.55.

I expected the client without holding to show the model's 0.94. It did not, and I did not find out why. So this attack is not the strongest possible one.

## What failed

The socket worker knows when its next send is, so it deferred the data that arrived in the 50 ms before. On the loaded machine that gave 0.498 and 0.491, at leads of 5 and 55 ms, but the run without it beside them gave 0.516.
On one core it gave 0.508 at 5 ms, and **0.646** at 55 ms: the entry only has to deliver earlier. It was removed.
