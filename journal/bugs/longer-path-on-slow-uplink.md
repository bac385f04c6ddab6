# No text leaves a slow uplink after its path has become longer

**Open.** No fix has been tried. **Found by** a model, while it measured uploads on slow links with real processes.

- **Symptom:** The web app is online, and a proxy then limits its connection to 32 kbit/s and a round trip of 2 or 5 s. A text stayed unsent for over a minute in four runs of four, and in one run of 4d3d27e5. It works at 64 kbit/s, and `hush run` works if it connects over that link.
- **Cause, by reading:** The clock keeps the old round trip. `planRound` adds the Pings' delay less half a round, and the rest of the lead is at most a round. That leaves 250 ms for a frame that takes 340.
- **Likely fix:** Add the whole delay. An overloaded entry delays Pings too, so that would move its members into the previous round's mixing, and needs a run at full size.
- **Expected failure:** `TestSlotsArriveInTimeOnASlowUplinkWhosePathBecomesLonger`
