// Package entry implements the two roles that face members at hop 1.
//
// [Control] opens rounds: each number at most once, with at most three undecided, for the shards
// that can seal, and with a quota that follows how fast rounds are decided.
//
// [Shard] serves members. It promises that:
//   - a receipt is sent only after a quorum has synced the submission, and its round then either
//     includes the submission or aborts;
//   - a refusal, other than UNAVAILABLE, means that the submission is not in the round;
//   - a member has at most Schedule.SlotLimit onions in the shard's part of a round;
//   - a slow member delays no other.
//
// The replicated state machines (package entrystate) and the overload controller
// (governor.go) use no clock and do no I/O. docs/entry.md describes the protocol.
//
// A goroutine may take connection.mutex while it holds one of memberTable.mutex, admissionQueue.mutex,
// liveRound.mutex and indexSubscription.mutex, and never the reverse. Under indexSubscription.mutex it may
// also take those of indexCache, decisionFeed and flushSchedule, and under Control.governorMutex
// that of decisionFeed. No other mutexes of this package nest.
//
// Members can lengthen the wait for a seal (seal_timing.go) by staying away: a few can add a mean of about 50 ms to a
// shard's rounds, and over 5% of them, if that is over 64, can add 200 ms.
package entry
