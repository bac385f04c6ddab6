// Package simulation tests whole rounds across operators, in seeded schedules. It has only tests.
//
// The replicated state machines are the production ones: entry control, two entry shards, five hops,
// mailbox control and three mailbox shards. Raft is reduced to its contract (group_test.go). The roles'
// goroutines are restated as steps, each of which reads any replica, however stale, and proposes a
// command. An onion is the index of its operation, and time is a round counter.
//
//	go test ./internal/simulation -run 'TestRoundsAcrossOperators' -schedules 5000
//	go test ./internal/simulation -run 'TestRoundsAcrossOperators' -first-seed 123 -schedules 1
package simulation
