package state

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"google.golang.org/grpc/codes"
	"pgregory.net/rapid"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/reportwire"
)

// fileRandomCases files, joins and closes several scan tasks' worth of cases, with commands of version.
func (m *testMachine) fileRandomCases(random *rand.Rand, version uint32) {
	const caseCount = 3 * scanTaskSize
	applyCommand := func(command *hushpb.ModerationCommand) {
		command.Version, command.UnixMs = version, m.nowUnixMs
		m.applyCommand(command)
	}
	for range 20 {
		var reports []*hushpb.FiledReport
		for range caseCount / 20 {
			m.nowUnixMs += random.Uint64N(30_000)
			number, category := random.IntN(2*caseCount), reportwire.Category(1+random.IntN(3)+random.IntN(100)/99)
			report := m.buildReport(number, number%500, random.Int(), category, []string{"Rent", "Évicted"}[number%1000/999])
			report.WrittenUnixMs = m.nowUnixMs
			reports = append(reports, report)
		}
		applyCommand(buildFileCommand(reports...))
		for index, report := range reports[:30] {
			command := buildCaseAction(senior, []hushpb.Action{dismiss, warn, escalate}[index%3])
			command.GetTakeAction().CaseIds = []string{report.Case.Id}
			applyCommand(command)
		}
	}
}

// TestFiltersMatchAFullScan covers the summaries that a migration builds, and their later changes.
func TestFiltersMatchAFullScan(t *testing.T) {
	m, random := newTestMachine(t), rand.New(rand.NewPCG(1, 2))
	m.fileRandomCases(random, indexedVersion-1)
	m.fileRandomCases(random, Version)
	m.expectCode(codes.OK, buildExpireCommand(1, m.nowUnixMs-reviewMs/2))
	all := queryView(m, func(view *View) []*hushpb.Case {
		return view.scanCases(keyRange{caseTable.buildKey(), computePrefixEnd(caseTable.buildKey())}, -1, decode[hushpb.Case])
	})
	allRows := queryView(m, func(view *View) []*hushpb.SenderGroup {
		return view.ListQueue(senior, fullPage, nil, m.nowUnixMs).Groups
	})
	rapid.Check(t, func(t *rapid.T) {
		m.t = t
		drawAge := func(label string) uint32 {
			return uint32(rapid.SampledFrom([]int{0, 0, 1, 24, 40}).Draw(t, label) * 3600)
		}
		filter := &hushpb.CaseFilter{Category: rapid.Uint32Range(0, 4).Draw(t, "category"), MinAgeSeconds: drawAge("min"),
			MaxAgeSeconds: drawAge("max")}
		request := &hushpb.ListCasesRequest{
			Filter: filter, State: hushpb.CaseState(rapid.Int32Range(0, 3).Draw(t, "state")), Overdue: rapid.IntRange(0, 3).Draw(t, "overdue") == 3,
			Query: rapid.SampledFrom([]string{"", "evicted"}).Draw(t, "query"),
			Page:  &hushpb.Page{Size: rapid.Uint32Range(700, 1000).Draw(t, "size")},
		}
		nowUnixMs := m.nowUnixMs + rapid.Uint64Range(0, reviewMs).Draw(t, "elapsed")
		isFiltered := func(c *hushpb.Case) bool {
			ageMs, isClosed := nowUnixMs+reviewMs-c.DueUnixMs, c.State == stateClosed
			return filter.Category != 0 && c.Category != filter.Category ||
				filter.MinAgeSeconds != 0 && (isClosed || ageMs <= 1000*uint64(filter.MinAgeSeconds)) ||
				filter.MaxAgeSeconds != 0 && (isClosed || ageMs > 1000*uint64(filter.MaxAgeSeconds))
		}
		var expected, actual []string
		var overdueCount uint64
		for _, c := range all {
			isOverdue := c.State != stateClosed && c.DueUnixMs < nowUnixMs
			if isOverdue {
				overdueCount++
			}
			if !isFiltered(c) && (request.State == 0 || c.State == request.State) && (isOverdue || !request.Overdue) &&
				(request.Query == "" || strings.Contains(string(c.Message.Text), "victed")) {
				expected = append(expected, c.Id)
			}
		}
		for isFirst := true; isFirst || request.Page.Token != nil; isFirst = false {
			response := queryView(m, func(view *View) *hushpb.ListCasesResponse { return view.ListCases(senior, request, nowUnixMs) })
			for _, c := range response.Cases {
				actual = append(actual, c.Id)
			}
			request.Page.Token = response.NextPageToken
		}
		if !slices.Equal(actual, expected) {
			t.Fatalf("%d cases are listed, expected %d others", len(actual), len(expected))
		}
		if count := queryView(m, func(view *View) uint64 { return view.Summarize(senior, nowUnixMs).OverdueCount }); count != overdueCount {
			t.Fatalf("%d cases are overdue, expected %d", count, overdueCount)
		}
		rows := queryView(m, func(view *View) []*hushpb.SenderGroup {
			return view.ListQueue(senior, fullPage, filter, nowUnixMs).Groups
		})
		expectedRows := slices.DeleteFunc(slices.Clone(allRows), func(row *hushpb.SenderGroup) bool { return isFiltered(row.FirstCase) })
		if !slices.EqualFunc(rows, expectedRows, func(a, b *hushpb.SenderGroup) bool { return a.FirstCase.Id == b.FirstCase.Id }) {
			t.Fatalf("the queue has %d rows, expected %d others", len(rows), len(expectedRows))
		}
	})
	m.t = t
	var reportCount, chartCount uint64
	for _, c := range all {
		if c.Message.Sender != buildFingerprint(7) {
			reportCount += c.ReportCount
		}
	}
	for _, interval := range queryView(m, func(view *View) *hushpb.IntakeChart {
		return view.BuildIntakeChart(&hushpb.Moderator{Member: buildFingerprint(7)}, m.nowUnixMs, 60, 100)
	}).Intervals {
		chartCount += interval.Counts[1]
	}
	if chartCount != reportCount {
		t.Errorf("a member's chart has %d reports, expected %d", chartCount, reportCount)
	}
}
