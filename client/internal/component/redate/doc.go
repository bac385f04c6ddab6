// Package redate corrects what was dated without the network's time, once the offset of the clock is known.
//
// Invariant:
//   - Every stored estimate of the time must be corrected here. A sealed sequence number cannot change, so its envelope is resealed.
package redate
