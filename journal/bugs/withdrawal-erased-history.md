# Withdrawing a request to rejoin erased the earlier history

**Found by** a model, as an independent tester.

**Symptom.** A removed member asked to rejoin and withdrew that. The earlier posts and their evidence were gone, without the warning that **Delete chat** has.

**Cause.** A withdrawal was a deletion of the chat, also in the profile's log. Only a deleted chat made the member leave if an admin had accepted first.

**Fix.** A chat with a history stays. `Group.HasWithdrawn` follows from the requests' own `IsWithdrawn`, which the log already held. Such a group is shown as left or removed, still awaits a welcome, and is left as soon as one arrives.
A warning was tried first, and then a refusal by the client. Both left a member no way to withdraw and keep the evidence.

**Cost.** None in formats. `hush group withdraw` no longer deletes such a chat: `hush chat delete` does.

**Test.** `client/group_rejoin_withdrawal_test.go` and `browsertest.TestEachShownContentIsReportedFromThePage`.
