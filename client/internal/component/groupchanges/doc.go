// Package groupchanges authenticates and applies what a group's channels hold: posts, changes and departures. It also sends the
// version checks.
//
// Invariants:
//   - The current version is the one that package grouphistory resolves.
//   - A post is shown only if its author has proved its keys, and had the right to post.
package groupchanges
