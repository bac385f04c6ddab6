# A catch-up wave that missed its round was repeated for good

**Found by** a model, while it measured uploads on slow links with real processes.

- **Symptom:** An idle member on `low`, behind 32 kbit/s with a round trip of 90 ms, sent 18 to 21 kbit/s instead of 11 for as long as it was observed. 4d3d27e5 does the same. Once, at a load average of 90, a text stayed unsent for 140 s on such a link. That did not recur.
- **Cause:** The smallest wave and its frame take about 0.8 s on that uplink, so the entry refuses it. It was sent again 600 ms later, without a limit.
- **Fix:** From the fourth consecutive wave without an answer, the wait doubles up to 16 s. That uses only what the entry knows (I10). Four such members then sent 10.5 to 11.8 kbit/s.
- **Cost:** After an outage that breaks no connection, a catch-up can resume up to 16 s late. On that link, only the regular slots read the backlog, as before.
- **Test:** `TestUnansweredWavesBackOffUntilOneIsAnswered`
