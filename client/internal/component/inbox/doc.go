// Package inbox receives the requests on this member's links, and applies the member's answers.
//
// Invariant:
//   - A request that another copy of the profile has answered is not shown again, and stays reportable.
package inbox
