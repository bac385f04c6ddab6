// Package links holds this member's links, which are its invitations to ask for a chat or a group, and encodes and parses their codes.
//
// Invariants:
//   - Each link has keys of its own, which reach the table only from its register, or for a shared link from its group's version.
//   - A revoked link stays until the requests before its revocation have been read. Its keys are then erased.
package links
