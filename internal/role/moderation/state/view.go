package state

import (
	"bytes"
	"encoding/binary"
	"iter"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/replica/kv"
)

// table is the first byte of a key. Integers in keys are big-endian.
type table byte

const (
	keyringTable     table = 'A' // () -> Keyring
	versionTable     table = 'Z' // () -> version of the tables, absent in version 1
	totalsTable      table = 'T' // () -> ModerationTotals
	epochTable       table = 'E' // epoch -> EpochDirectories
	requestTable     table = 'R' // request ID -> result
	inviteTable      table = 'I' // invite ID -> Invite
	inviteTimeTable  table = 'J' // ^creation time, invite ID -> invite ID
	fallbackTable    table = 'Y' // creation time, invite ID -> fallback expiry
	hopExpiryTable   table = 'W' // fallback expiry that is counted from the hops' time, invite ID -> that expiry
	stagingTable     table = 'B' // import ID, batch index -> StagedSenders
	admissionTable   table = 'K' // day of the invite's expiry, fingerprint -> invite ID
	memberTable      table = 'M' // fingerprint -> member key
	holderTable      table = 'P' // fingerprint -> priority key
	standingTable    table = 'S' // fingerprint -> MemberStanding
	pageTable        table = 'V' // number of a page of the suspension list -> its version
	moderatorTable   table = 'O' // token hash -> Moderator
	contactTable     table = 'C' // () -> signed ModerationContact
	revocationTable  table = 'X' // digest -> Revocation
	auditTable       table = 'L' // ^sequence -> AuditEntry
	memberAuditTable table = 'N' // fingerprint, 0, sequence -> a rulingMark or nothing
	cursorTable      table = 'U' // shard number -> IntakeCursor
	followedTable    table = 'F' // shard number, last round -> first round of a range that the intake has followed
	chartTable       table = 'H' // start of a minute -> IntakeInterval

	caseTable       table = 'c' // state, time, case ID -> Case
	caseIDTable     table = 'i' // case ID -> key in caseTable
	evidenceTable   table = 'v' // message round, case ID -> CaseDetail with commitments and report
	senderCaseTable table = 's' // sender, 0, urgency -> key in caseTable
	senderTable     table = 'g' // sender -> SenderQueueEntry
	queueTable      table = 'q' // urgency of a sender's first unresolved case -> key in caseTable, category
	repeatTable     table = 'w' // earliest start, case ID -> Case with the ID and due time of a repeat review
	tokenTable      table = 't' // expiry, tag of a spent priority token -> ()
	reporterTable   table = 'r' // review ID, answer secret -> CaseReporter
	answerTable     table = 'a' // hash of the answer secret and report -> ReportAnswer without report_hash
	closureTable    table = 'z' // case ID, time -> resolution, for the closures of versions 1 and 2
	deliveryTable   table = 'd' // release time, review ID, answer secret or nothing -> ResolutionDelivery
)

func (t table) buildKey(parts ...[]byte) []byte {
	key := append(make([]byte, 0, 80), byte(t))
	for _, part := range parts {
		key = append(key, part...)
	}
	return key
}

func encodeUint64(value uint64) []byte { return binary.BigEndian.AppendUint64(nil, value) }

// computePrefixEnd returns the least key after all keys that start with prefix, which starts with a table.
func computePrefixEnd(prefix []byte) []byte {
	end := slices.Clone(prefix)
	for end[len(end)-1] == 0xff {
		end = end[:len(end)-1]
	}
	end[len(end)-1]++
	return end
}

// View reads a consistent state. It is not safe for concurrent use.
type View struct {
	Totals *hushpb.ModerationTotals

	reader *kv.Reader
	// source lets a query read in parallel. It is nil in a transaction.
	source pebble.Reader
	// prefetched holds current values, and nil for an absent key. Each write removes the keys that it affects.
	prefetched map[string][]byte
}

// Read calls read with a view of source. If it returns an error, whatever read obtained is invalid.
func Read(source pebble.Reader, read func(*View)) error {
	return kv.Read(source, func(reader *kv.Reader) {
		view := newView(reader)
		view.source = source
		read(view)
	})
}

func newView(reader *kv.Reader) *View {
	view := &View{reader: reader}
	if view.Totals = get[hushpb.ModerationTotals](view, totalsTable.buildKey()); view.Totals == nil {
		view.Totals = &hushpb.ModerationTotals{CaseCounts: make([]uint64, len(hushpb.CaseState_name))}
	}
	return view
}

// getBytes returns a copy of the value of key, or nil.
func (v *View) getBytes(key []byte) []byte {
	if value, found := v.prefetched[string(key)]; found {
		return bytes.Clone(value)
	}
	return bytes.Clone(v.reader.Get(key))
}

type messagePointer[M any] interface {
	*M
	proto.Message
}

// get returns the decoded value of key, or nil.
func get[M any, P messagePointer[M]](v *View, key []byte) *M {
	if value := v.getBytes(key); value != nil {
		return decode[M, P](v, value)
	}
	return nil
}

func decode[M any, P messagePointer[M]](v *View, value []byte) *M {
	message := new(M)
	v.reader.SetError(proto.Unmarshal(value, P(message)))
	return message
}

// scanRange yields the rows from start to before end. Each key and value is valid for one iteration.
func (v *View) scanRange(start, end []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		for key, loadValue := range v.reader.Scan(start, end) {
			if !yield(key, loadValue()) {
				return
			}
		}
	}
}

func (v *View) scanPrefix(prefix []byte) iter.Seq2[[]byte, []byte] {
	return v.scanRange(prefix, computePrefixEnd(prefix))
}

// findFirst returns a copy of the first of rows, or nil.
func findFirst(rows iter.Seq2[[]byte, []byte]) (key, value []byte) {
	for key, value := range rows {
		return bytes.Clone(key), bytes.Clone(value)
	}
	return nil, nil
}

// readPage converts up to page.Size rows under prefix, and skips those for which convert returns nil.
// A page token is the key of the page's first row, without prefix.
func readPage[T any](v *View, prefix []byte, page *hushpb.Page, convert func(value []byte) *T) (items []*T, nextToken []byte) {
	for key, value := range v.scanRange(slices.Concat(prefix, page.Token), computePrefixEnd(prefix)) {
		item := convert(value)
		if item == nil {
			continue
		}
		if len(items) == int(page.Size) {
			return items, bytes.Clone(key[len(prefix):])
		}
		items = append(items, item)
	}
	return items, nil
}
