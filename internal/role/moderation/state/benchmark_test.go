package state

import (
	cryptorand "crypto/rand"
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/reportwire"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/internal/testutil/usage"
)

const (
	benchmarkCaseCount   = 600_000
	benchmarkMemberCount = 3_000_000
	benchmarkInviteCount = 300_000
	benchmarkBatchSize   = 1000
)

// admitMembers creates the invites over a year. All but 1 in 100 are used up, or expire.
func (m *testMachine) admitMembers() {
	const useCount = benchmarkMemberCount / benchmarkInviteCount
	certify := new(hushpb.ModerationCommand_Certify)
	for number := range benchmarkInviteCount {
		m.nowUnixMs += 365 * dayMs / benchmarkInviteCount
		command := m.buildInviteCommand(senior, number, uint64(useCount+number%2), []uint64{7, 400}[number%100/99])
		command.GetCreateInvite().Label = fmt.Sprintf("Lobby of building %d.", number)
		m.expectCode(codes.OK, command)
		for member := number * useCount; member < (number+1)*useCount; member++ {
			certify.Joins = append(certify.Joins, &hushpb.ModerationCommand_Join{InviteId: buildCaseID(number), MemberKey: hashNumber(member)})
		}
		if len(certify.Joins) == benchmarkBatchSize {
			m.expectCode(codes.OK, &hushpb.ModerationCommand{Command: &hushpb.ModerationCommand_Certify_{Certify: certify}})
			certify = new(hushpb.ModerationCommand_Certify)
		}
	}
}

// fileMonthOfCases spreads the cases over 30 days, and returns how many it files in a second. Member 0 has a tenth of them.
// Moderators close half, with a warning or a suspension for 1 in 5, and so most of the others are overdue.
func (m *testMachine) fileMonthOfCases() (filingRate float64) {
	random := rand.New(rand.NewPCG(1, 2))
	texts := []string{
		"Message %d: the meeting about the rent increase is on Thursday at seven, in the laundry room.",
		"Mensaje %d: la reunión sobre el aumento del alquiler será el jueves a las siete, en la lavandería.",
	}
	var filingTime time.Duration
	for first := 0; first < benchmarkCaseCount; first += benchmarkBatchSize {
		var reports []*hushpb.FiledReport
		for number := first; number < first+benchmarkBatchSize; number++ {
			m.nowUnixMs += 30 * dayMs / benchmarkCaseCount
			sender, category := min(number%10, 1)*random.IntN(benchmarkMemberCount), reportwire.Category(1+random.IntN(3)+random.IntN(1000)/999)
			report := m.buildReport(number, sender, number, category, fmt.Sprintf(texts[number%3/2], number))
			report.Case.Message.Round, report.Evidence.Report = uint64(number), make([]byte, 600)
			cryptorand.Read(report.Evidence.Report)
			reports = append(reports, report)
		}
		start := time.Now()
		m.expectCode(codes.OK, buildFileCommand(reports...))
		filingTime += time.Since(start)
		numbers := map[hushpb.Action][]int{}
		for number := first; number < first+benchmarkBatchSize/2; number++ {
			action := []hushpb.Action{dismiss, warn, suspend}[max(number%10-7, 0)]
			numbers[action] = append(numbers[action], number)
		}
		for action, selected := range numbers {
			m.expectCode(codes.OK, buildCaseAction(senior, action, selected...))
		}
	}
	return benchmarkCaseCount / filingTime.Seconds()
}

// BenchmarkConsole measures the queries with which the page opens each view: the summary, a list, and its first case.
func BenchmarkConsole(b *testing.B) {
	directory, page := b.TempDir(), &hushpb.Page{Size: 25}
	m := &testMachine{t: b, database: openDatabase(b, directory), nowUnixMs: 1_800_000_000_000}
	m.admitMembers()
	filingRate, viewer := m.fileMonthOfCases(), &hushpb.Moderator{Name: "viewer", Senior: true, Member: buildFingerprint(1)}
	openCase := func(view *View, first *hushpb.Case) {
		_, _ = view.GetCase(viewer, first.Id)
		view.ListCases(viewer, &hushpb.ListCasesRequest{Page: page, Sender: &first.Message.Sender}, m.nowUnixMs)
	}
	listQueue := func(filter *hushpb.CaseFilter) func(*View) int {
		return func(view *View) int {
			groups := view.ListQueue(viewer, page, filter, m.nowUnixMs).Groups
			openCase(view, groups[0].FirstCase)
			return len(groups)
		}
	}
	listCases := func(request *hushpb.ListCasesRequest) func(*View) int {
		request.Page = page
		return func(view *View) int {
			cases := view.ListCases(viewer, request, m.nowUnixMs).Cases
			openCase(view, cases[0])
			return len(cases)
		}
	}
	listInvites := func(request *hushpb.ListInvitesRequest) func(*View) int {
		return func(view *View) int { return len(view.ListInvites(viewer, request, page, m.nowUnixMs).Invites) }
	}
	lastInQueue := &hushpb.CaseFilter{Category: uint32(reportwire.CategoryOther), MaxAgeSeconds: 24 * 3600}
	for _, benchmark := range []struct {
		name          string
		expectedCount int
		countRows     func(*View) int
	}{
		{"queue", 25, listQueue(nil)},
		{"queue-filtered", 25, listQueue(lastInQueue)},
		{"claim", 1, func(view *View) int {
			return len(view.ListClaimCandidates(viewer, &hushpb.ClaimCaseRequest{Filter: lastInQueue}, m.nowUnixMs))
		}},
		{"cases", 25, listCases(&hushpb.ListCasesRequest{})},
		{"cases-rare-category", 25, listCases(&hushpb.ListCasesRequest{Filter: &hushpb.CaseFilter{Category: uint32(reportwire.CategoryThreat)}})},
		{"cases-closed", 25, listCases(&hushpb.ListCasesRequest{State: stateClosed})},
		{"cases-of-top-sender", 25, listCases(&hushpb.ListCasesRequest{Sender: new(buildFingerprint(0))})},
		{"cases-search", 1, listCases(&hushpb.ListCasesRequest{Query: "mensaje 599999:"})},
		{"suspended", 25, func(view *View) int {
			return len(view.ListSuspended(viewer, &hushpb.ListSuspendedRequest{Page: page}).Members)
		}},
		{"intake", 30, func(view *View) int { return len(view.BuildIntakeChart(viewer, m.nowUnixMs, 24*60, 30).Intervals) }},
		{"audit", 25, func(view *View) int { return len(view.ListAudit(viewer, page).Entries) }},
		{"invites", 25, listInvites(&hushpb.ListInvitesRequest{})},
		{"invites-active", 25, listInvites(&hushpb.ListInvitesRequest{Active: true})},
		{"invites-search", 1, listInvites(&hushpb.ListInvitesRequest{Query: "building 7."})},
	} {
		b.Run(benchmark.name, func(b *testing.B) {
			var longest time.Duration
			startCPUTime := usage.ReadCPUTime()
			for b.Loop() {
				start := time.Now()
				queryView(m, func(view *View) *hushpb.ConsoleSummary { return view.Summarize(viewer, m.nowUnixMs) })
				if count := queryView(m, benchmark.countRows); count != benchmark.expectedCount {
					b.Fatalf("the view has %d rows, expected %d", count, benchmark.expectedCount)
				}
				longest = max(longest, time.Since(start))
			}
			b.ReportMetric(float64(longest.Milliseconds()), "max-ms")
			b.ReportMetric((usage.ReadCPUTime()-startCPUTime).Seconds()*1000/float64(b.N), "cpu-ms/op")
		})
	}
	b.Run("restart", func(restart *testing.B) {
		var memory runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&memory)
		for restart.Loop() {
			testutil.RequireNoError(restart, m.database.Close())
			m.database = openDatabase(b, directory)
			queryView(m, listQueue(nil))
		}
		restart.ReportMetric(float64(memory.HeapAlloc)/1e6, "MB-heap")
		restart.ReportMetric(float64(m.database.GetDiskSize())/1e6, "MB-disk")
		restart.ReportMetric(filingRate, "filed/s")
	})
}
