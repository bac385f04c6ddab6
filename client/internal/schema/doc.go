// Package schema defines what a profile stores: its tables, its records, and the pure functions of those records. It does no I/O and
// reads no clock.
//
// Invariants:
//   - A record is encoded as CBOR, and a field's key is its name unless its tag has another. The keys, the table numbers and the
//     values of the enumerations are the disk format, which TestStoredKeys pins.
//   - A field with the tag cbor:"-", and an unexported one, exists only in memory.
//   - Package client documents the enumerations, limits and errors, and declares them under the same names.
package schema
