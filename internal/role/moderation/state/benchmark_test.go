package state

import (
	"crypto/rand"
	"fmt"
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/reportwire"
)

// BenchmarkConsole measures queries over 600,000 overdue cases. One sender has half of them, and
// 50,000 senders share the rest.
func BenchmarkConsole(b *testing.B) {
	const caseCount, batchSize = 600_000, 1000
	m, start := newTestMachine(b), time.Now()
	for first := 0; first < caseCount; first += batchSize {
		var reports []*hushpb.FiledReport
		for number := first; number < first+batchSize; number++ {
			m.nowUnixMs++
			text := fmt.Sprintf("Message %d: the meeting about the rent increase is on Thursday at seven, in the laundry room.", number)
			report := m.buildReport(number, number%2*(number%100_000), number, reportwire.Category(number%4+1), text)
			report.Case.Message.Round, report.Evidence.Report = uint64(first/batchSize), make([]byte, 1900)
			rand.Read(report.Evidence.Report)
			reports = append(reports, report)
		}
		m.expectCode(codes.OK, buildFileCommand(reports...))
	}
	filingRate := caseCount / time.Since(start).Seconds()
	page, nowUnixMs := &hushpb.Page{Size: 50}, m.nowUnixMs+2*reviewMs
	listCases := func(request *hushpb.ListCasesRequest) func(*View) int {
		request.Page = page
		return func(view *View) int { return len(view.ListCases(senior, request, nowUnixMs).Cases) }
	}
	for _, benchmark := range []struct {
		name          string
		expectedCount int
		count         func(*View) int
	}{
		{"queue", 50, func(view *View) int { return len(view.ListQueue(senior, page, nil, m.nowUnixMs).Groups) }},
		{"cases", 50, listCases(&hushpb.ListCasesRequest{})},
		{"sender", 50, listCases(&hushpb.ListCasesRequest{Sender: new(buildFingerprint(0))})},
		{"search", 1, listCases(&hushpb.ListCasesRequest{Query: "message 599999:"})},
		{"member-chart", caseCount, func(view *View) int {
			return int(view.BuildIntakeChart(&hushpb.Moderator{Member: buildFingerprint(2)}, m.nowUnixMs, 60, 1).Intervals[0].Counts[1])
		}},
		{"summary", caseCount, func(view *View) int { return int(view.Summarize(senior, nowUnixMs).OverdueCount) }},
	} {
		b.Run(benchmark.name, func(b *testing.B) {
			for b.Loop() {
				if count := queryView(m, benchmark.count); count != benchmark.expectedCount {
					b.Fatalf("count is %d, expected %d", count, benchmark.expectedCount)
				}
			}
			b.ReportMetric(filingRate, "filed/s")
		})
	}
}
