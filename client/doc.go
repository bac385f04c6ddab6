// Package client is a member of a Hush network: contacts, groups, messages and reports.
//
// Create a profile with [Join], or load one with [Open]. Call [Client.Run] to be online. Every other
// method works offline: it commits its change to the profile and returns, and Run does the sending.
// [Client.Subscribe] reports changes, and [Client.Sync], [Client.Flush], [Client.WaitMessage] and
// [Client.WaitVerdict] wait for them.
//
// The package promises that:
//
//   - every text, name and note from another member has been verified as reportable against the
//     member given as its sender;
//   - a message is shown at most once, and never if its sender was told that it failed;
//   - a crash at any point loses no change that a method has returned;
//   - only [Client.SetDataUsage], [Client.SetBackground] and [Client.Boost] change the traffic that the network sees.
//
// Text from other members is byte-exact and untrusted. It may hold control characters or invalid
// UTF-8, which the code that displays it must escape. All methods are safe for concurrent use.
// docs/conversations.md specifies the formats. Run raises a GOMAXPROCS of 1 to 2, so that sends do not
// wait for the handling of messages.
//
// # Implementation
//
// A Client is a facade. Its methods (api_*.go) and the session's calls (handler.go) each start a transaction, in which
// they call the components that wiring.go lists. Each of those is in a package under internal/component, works on the
// records of package schema, and knows neither the Client nor the structs of this API, to which present.go converts.
//
// One record can change a cursor, a ratchet, a history and the outbox, which must reach the disk together. So the
// profile lock, which the database holds for each transaction, guards the state of all components. State that
// no commit depends on has its own lock: the status, the subscribers, and the matching of live rows. Those locks, and the
// session's, are taken after the profile lock, and are never held while waiting for it.
package client
