package account

import (
	"cmp"
	"slices"
)

// Branch is a profile's history since its last restore, or since its files were copied. The field names are part of the disk format.
type Branch struct {
	// ID is random, or zero for a profile that is no known copy. Each log entry carries it.
	ID ID
	// IsOpen holds until the profile has read the entries that precede the branch.
	IsOpen bool
}

// Origin says when a register or an envelope was written, without a clock. The field names are part of the disk format.
type Origin struct {
	// BranchID is the ID of the Branch that was open, or zero.
	BranchID ID `cbor:",omitzero"`
	// IsFromThisProcess means that no earlier copy of the profile has the write.
	IsFromThisProcess bool `cbor:"-"`
}

// NewOrigin returns the origin of a write by this process.
func (b Branch) NewOrigin() Origin {
	if !b.IsOpen {
		return Origin{IsFromThisProcess: true}
	}
	return Origin{BranchID: b.ID, IsFromThisProcess: true}
}

// IsAfterCopy reports whether the write with origin followed the copy of the profile, so that no other copy has it.
func (b Branch) IsAfterCopy(origin Origin) bool {
	return origin.IsFromThisProcess || b.IsOpen && origin.BranchID == b.ID
}

// isDated reports whether the timestamp of a register of kind takes effect as a time. Otherwise it only orders.
func isDated(kind Kind) bool { return kind == KindBlock || kind == KindRevocation }

// OrderAfter precedes the merging of earlier, which another copy logged before this run. It raises the timestamps of the
// records that branch.IsAfterCopy selects, so that they follow earlier and keep their own order. A block or a revocation
// follows only its own series, so it starts as early as it can. Timestamps from measuredFrom on are exact, and take no part.
func (s *State) OrderAfter(earlier []Register, branch Branch, measuredFrom Timestamp) {
	// The zero Key stands for all kinds that are not dated.
	floors := map[Key]Timestamp{}
	getScope := func(key Key) Key {
		if isDated(key.Kind) {
			return key.WithChangeID(0)
		}
		return Key{}
	}
	for _, register := range earlier {
		if scope := getScope(register.Key); register.Timestamp < measuredFrom {
			floors[scope] = max(floors[scope], register.Timestamp)
		}
	}
	records := slices.DeleteFunc(s.ListRecords(), func(record *Record) bool { return !branch.IsAfterCopy(record.Origin) })
	slices.SortStableFunc(records, func(a, b *Record) int { return cmp.Compare(a.Timestamp, b.Timestamp) })
	for _, record := range records {
		if scope := getScope(record.Key); record.Timestamp <= floors[scope] {
			floors[scope]++
			raised := *record
			raised.Timestamp, raised.LoggedRound = floors[scope], 0
			s.putRecord(&raised)
		}
	}
}
