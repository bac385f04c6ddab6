# Members who sent late lowered everybody's slot allowance

Found by a model, by reading.

**How it showed.** A replica counted a submission that it read after its round's close as a backlog of its own. If most of its connections sent up to 10 s late, the governor took that for delay, and throttled all members.

**Cause.** The measure used the submission's round number, which the member chooses.

**Fix.** The poller bounds how long the bytes can have waited in the socket. Only that time counts, and only from 100 ms. On other systems than Linux there is no such bound.

**What remains.** Members who boost, or only state that they do, raise the demand. If they are over about a fifth of all members, a slot allowance can slow the others' boosts, and lower uploads to their floor. That is from reading only.

**Cost.** One more system call before a poller sleeps.

**Tests.** `TestMemberWhoSendsLateIsNoBacklog` in `internal/role/entry`, and `TestReadDelayCoversABusyPollerAndNotAnIdleOne` in `internal/net/netpoll`.
