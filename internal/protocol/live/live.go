// Package live holds the formats and the cryptography of live reads: XOR private information retrieval
// of the newest records, from hops 1 to 4. docs/live-reads.md specifies them.
//
// The mailbox tier makes a row of each new record (row.go), and publishes a bucket's rows of a round as
// a segment. The newest segments form a session's table (table.go). Hops 2 to 4 compute masked shares from
// seeds (share.go), and the member's query completes them to the rows that it chose (query.go).
//
// The package does no I/O and reads no clock.
//
// These writes get no row: a duplicate, one that a full disk refuses, one that names no bucket or the report bucket, an
// address's records after its first MaxAddressRowCount of a round, and the first ones to a mailbox whose records have all
// expired but are not yet erased. Past a segment's cap, a secret random subset of its rows and dummies survives, so
// ordinals may have gaps.
package live

import (
	"encoding/binary"
	"time"

	"hushmarket.example/hush/internal/protocol/directory"
)

// Numbers fixed by the protocol.
const (
	// Protocol is the ALPN name, and so the version, of a member's live connection.
	Protocol = "hush-live/1"
	// SlotCount is the number of rows that every session retrieves in every round.
	SlotCount = 4
	// HintSize is the size of the value by which a reader recognizes a row.
	HintSize = 4
	// MaxAddressRowCount bounds the rows of one address in one round.
	MaxAddressRowCount = 64
	// MaxWindowSegmentCount bounds the segments of a window.
	MaxWindowSegmentCount = 16

	// QueryTimeout is how much longer than a round interval an offer accepts a query.
	QueryTimeout = 1500 * time.Millisecond

	// FirstShareHop to LastShareHop compute shares from seeds. The entry gets its vector from the member.
	FirstShareHop = directory.Entry + 1
	LastShareHop  = directory.Exit - 1
	// ShareHopCount is the number of a session's seeds.
	ShareHopCount = int(LastShareHop-FirstShareHop) + 1
)

const (
	labelRoundKey     = "hush/v1/live/round-key\x00"
	labelHint         = "hush/v1/live/hint\x00"
	labelRow          = "hush/v1/live/row\x00"
	labelRowSignature = "hush/v1/live/row-signature\x00"
	labelSegment      = "hush/v1/live/segment\x00"
	labelWindow       = "hush/v1/live/window\x00"
	labelTable        = "hush/v1/live/table\x00"
	labelSeed         = "hush/v1/live/seed\x00"
	labelShare        = "hush/v1/live/share\x00"
)

func encodeUint64(value uint64) []byte { return binary.BigEndian.AppendUint64(nil, value) }

// buildCounter returns the initial counter of the keystream with the given number.
func buildCounter(streamNumber uint64) (counter [16]byte) {
	binary.BigEndian.PutUint64(counter[:], streamNumber)
	return counter
}
