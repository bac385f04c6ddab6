# After an outage of over 32 days, a client reports another copy of its profile (open)

**Found by** a model, as an independent tester, on real processes.

**Steps.** Start `hush run`. Stop hop 3, and send a direct text. Shift the servers' clocks by 33 days, and start hop 3.

**Symptom.** The member gets the notice "Another copy of this profile is in use", which advises a suspension and a new invite. After 28 days there is no such notice.

**Cause.** `Log.buildLogWrite` marks an entry as the profile's own with a transient value of the round in which it is built. `SweepTransients` deletes that before the entry is stored and read back.
`Recovery.ReceiveLogEntry` then attributes the entry to another copy, although it has this run's ID.

**Test.** `client.TestLogEntryFromBeforeAnOutageIsNotAnotherCopy` is expected to fail.
