// Package environment holds what almost every component needs: the transaction, the profile, its registers, the time and the
// connection.
//
// Invariants:
//   - The profile lock, which the database holds for each transaction, guards the state of every component. A component's methods
//     require it unless they say otherwise, and between transactions its records equal the store.
//   - A member's choice is written as a register, and reaches the other records only by the function that applies registers.
//   - A component calls only the packages below it. It reaches the API through [EventSink].
package environment
