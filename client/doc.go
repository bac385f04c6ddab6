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
// docs/conversations.md specifies the formats.
package client
