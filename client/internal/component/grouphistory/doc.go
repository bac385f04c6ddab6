// Package grouphistory stores each group's oldest retained version and the valid changes since, and resolves them with package group.
//
// Invariant:
//   - The result depends only on the stored changes and losses, and not on their order of arrival.
package grouphistory
