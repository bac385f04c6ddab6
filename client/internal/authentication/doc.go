// Package authentication makes and checks the proofs by which a peer shows that it holds its member key. It has no state.
package authentication
