// Package groupjoins is both sides of joining a group: the requester's requests and withdrawals, and an admin's admissions.
//
// Invariants:
//   - A request proves its member key and its author key, and a welcome proves the admin's member key.
//   - A member's earlier requests stay valid until one is accepted or all are withdrawn.
package groupjoins
