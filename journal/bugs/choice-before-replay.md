# The replay of the log undid a choice, or a choice undid the log

**Found by** a model that wrote none of the code, testing clients on a real cluster.

**Symptom.** On a restored profile that had not been online, `contact block` printed "Saved." and the member ended up unblocked, and a nickname named another member. A rename brought back a timer that had been withdrawn, and later texts disappeared for both members.

**Cause.** A setting was dated only when its value changed, so a choice of the backup's value was older than the log's. A contact's nickname, timer and verification are one setting, so a change of one dated the backup's other two.

**Fix.** Until a run has read the log, every choice is dated. A repeated block or unblocking is recorded as two changes in one round, so the logged intervals stay. A contact keeps the time of its timer and of its verification, and takes each logged one that is newer. The same merge follows a change during the replay, and covers copied files.

**Requests.** A request or an acceptance before the replay sent the backup's display name, and a new conversation's empty nickname won over the logged one. The commands and the page now wait for the log first. The library sends the current name after the confirmation, and does not date an empty nickname.

**Cost.** Until it has been online, a restored profile cannot ask to join a group, or add or accept a contact, by a command or in the page. Two times for each contact in the profile, and a log entry for a repeated choice. The log's format is unchanged.

**Test.** `client/recovery_choice_test.go`.
