package shardstate

import (
	"bytes"
	"encoding/binary"

	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/hushpb"
	"hushmarket.example/hush/internal/mailbox/kv"
)

// reportCandidate is a mailbox whose record at index fragmentCount-1 claims to end a report.
type reportCandidate struct {
	mailbox       address
	fragmentCount uint64
	bodies        [][]byte
}

// assembleReports copies complete reports to the intake. Record 0 must state the same fragment
// count, so a mailbox yields at most one report.
func (t transaction) assembleReports(round uint64, candidates []*reportCandidate) {
	kv.RunParallel(t.Reader, candidates, func(reader *kv.Reader, candidates []*reportCandidate) {
		for _, candidate := range candidates {
			for index := range candidate.fragmentCount {
				value := t.loadRecordValue(reader, candidate.mailbox, loadLink(reader, candidate.mailbox, index))
				if index == 0 && uint64(value[fragmentCountOffset]) != candidate.fragmentCount {
					break
				}
				body, _ := t.splitValue(value)
				candidate.bodies = append(candidate.bodies, body)
			}
		}
	})
	for _, candidate := range candidates {
		if candidate.bodies != nil {
			t.storeReport(round, &hushpb.ReportRecord{Round: round, Address: candidate.mailbox[:], Bodies: candidate.bodies})
		}
	}
}

// storeReport adds a report to the stream at intakeRound, which no cursor may have passed.
func (t transaction) storeReport(intakeRound uint64, report *hushpb.ReportRecord) {
	t.Set(binary.BigEndian.AppendUint64(kv.BuildKey(reportTable, intakeRound, report.Address), report.Round), hushpb.Marshal(report))
}

func parseReport(reader *kv.Reader, value []byte) *hushpb.ReportRecord {
	report := new(hushpb.ReportRecord)
	reader.SetError(proto.Unmarshal(value, report))
	return report
}

// IntakeCursor is a position in a shard's stream of reports.
type IntakeCursor struct {
	// CompleteRound is the last round whose reports have all been returned.
	CompleteRound uint64
	// nextKey is set if the previous batch was cut short.
	nextKey []byte
}

// ListReports returns the next batch of reports and advances cursor. The head's last decision must
// be after cursor.CompleteRound.
func (c Config) ListReports(reader *kv.Reader, head *Head, cursor *IntakeCursor) *hushpb.WatchReportsResponse {
	start, size := cursor.nextKey, 0
	if start == nil {
		start = kv.BuildKey(reportTable, cursor.CompleteRound+1)
	}
	*cursor = IntakeCursor{CompleteRound: head.LastDecision.GetRound()}
	var reports []*hushpb.ReportRecord
	for key, loadValue := range reader.Scan(start, kv.BuildKey(reportTable, cursor.CompleteRound+1)) {
		if size >= c.BatchBytes {
			intakeRound, _ := kv.ParseKey(key)
			*cursor = IntakeCursor{intakeRound - 1, bytes.Clone(key)}
			break
		}
		value := loadValue()
		reports, size = append(reports, parseReport(reader, value)), size+len(value)
	}
	return &hushpb.WatchReportsResponse{Records: reports, CompleteRound: cursor.CompleteRound}
}
