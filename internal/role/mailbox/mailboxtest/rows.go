package mailboxtest

import (
	"reflect"
	"slices"

	"hushmarket.example/hush/internal/protocol/live"
	"hushmarket.example/hush/onion"
)

// ExpectedRow describes a record that a committed round added.
type ExpectedRow struct {
	live.Row
	Bucket uint32
	// FollowsExpiry means that all earlier records of the mailbox had expired, so the row may be withheld.
	FollowsExpiry bool
}

// ListRows returns the rows of a round's records, whatever their buckets. CheckResults must have seen the round's writes.
func (m *Model) ListRows(round uint64) (rows []ExpectedRow) {
	for address, all := range m.mailboxes {
		visible := m.listVisible(address, round)
		first := slices.IndexFunc(visible, func(record modelRecord) bool { return record.round == round })
		if first < 0 {
			continue
		}
		for ordinal, record := range visible[first:min(len(visible), first+live.MaxAddressRowCount)] {
			stored := onion.Record{Index: record.getIndex(), Round: round, WriteID: record.WriteID, Body: record.Body, Trailer: record.Trailer}
			row := live.Row{Address: address, Ordinal: ordinal, RecordCount: visible[len(visible)-1].getIndex() + 1, Record: stored}
			rows = append(rows, ExpectedRow{row, record.Bucket, first == 0 && all[0].round < round})
		}
	}
	return rows
}

// CheckRows requires that rows are those of a round's records for which isSelected holds.
func (m *Model) CheckRows(round uint64, rows []live.Row, isSelected func(ExpectedRow) bool) {
	m.t.Helper()
	foundCount := 0
	for _, expected := range m.ListRows(round) {
		switch {
		case !isSelected(expected):
		case slices.ContainsFunc(rows, func(row live.Row) bool { return reflect.DeepEqual(row, expected.Row) }):
			foundCount++
		case !expected.FollowsExpiry:
			m.t.Fatalf("round %d has no row with ordinal %d, index %d and record count %d at %x",
				round, expected.Ordinal, expected.Record.Index, expected.RecordCount, expected.Address[:2])
		}
	}
	if foundCount != len(rows) {
		m.t.Fatalf("round %d has %d rows, of which only %d match a record", round, len(rows), foundCount)
	}
}
