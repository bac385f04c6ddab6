# After an accepted loss, each request queued 192 reminders

**Found by** a model that wrote none of the code, testing faults on a real cluster.

**Symptom.** A request to a shard that had lost records took two hours of Data saver's slots.

**Cause.** The requester took the indexes that the shard had skipped for the records of a crowded mailbox.

**Fix.** It subtracts them.

**Cost.** None.

**Test.** `client.TestSkippedIndexesCauseNoReminders`.
