# A busy phone leaves posts unread, and a photo at 0 bytes

**Open.** No fix has been tried.

**Found by** a model, as an independent tester, with a real client on `low`.

| Symptom | Cause | Expected failure |
| --- | --- | --- |
| With 1.25 direct texts a second, 3 of 48 posts were shown after 72 s | Above 32 pending records a group's flow is deferred, and gets none of the turns that prevent starvation | `client.TestDirectTextsDoNotStarveACongestedGroup` |
| With 0.9 posts and 0.5 texts in, and 0.4 out, each second, the oldest post waited 135 s | `findLastPagePriority` gives the page to a single direct text whenever an own text waits | `client.TestPhoneThatSendsKeepsUpWithItsGroup` |
| With one direct text a second, a photo had 0 bytes after 120 s | A download is a deferred flow, and one waiting text takes the page even if the write slot is idle | `client.TestDirectTextsDoNotStarveADownload` |

Everything arrives once the texts stop.
