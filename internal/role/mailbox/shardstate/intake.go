package shardstate

import (
	"bytes"
	"encoding/binary"

	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/replica/kv"
)

// assembleReport returns the encoded report of a mailbox whose last record claims to end one. It returns nil unless
// record 0 states the same fragment count, so a mailbox yields at most one report.
func (c Config) assembleReport(m *mailbox) []byte {
	report := &hushpb.ReportRecord{Round: m.getLastLink().round, Address: m.address[:]}
	for index := range m.end {
		fragment := c.loadRecord(m.reader, m.loadLink(index).position)
		if index == 0 && fragment.getFragmentCount() != m.end {
			return nil
		}
		body, _ := c.splitRecord(fragment)
		report.Bodies = append(report.Bodies, bytes.Clone(body))
	}
	return hushpb.Marshal(report)
}

// buildReportKey returns a report's key in the stream at intakeRound, which no cursor may have passed.
func buildReportKey(intakeRound uint64, mailboxAddress address, round uint64) []byte {
	return binary.BigEndian.AppendUint64(kv.BuildKey(reportTable, intakeRound, mailboxAddress[:]), round)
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
