package state

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/reportwire"
)

const (
	dismiss   = hushpb.Action_ACTION_DISMISS
	warn      = hushpb.Action_ACTION_WARN
	suspend   = hushpb.Action_ACTION_SUSPEND
	reinstate = hushpb.Action_ACTION_REINSTATE
	escalate  = hushpb.Action_ACTION_ESCALATE
)

// TestQueueMatchesModel interleaves reports, actions and late duplicates of earlier commands.
func TestQueueMatchesModel(parent *testing.T) {
	rapid.Check(parent, func(t *rapid.T) {
		m := newTestMachine(parent)
		defer m.database.Close()
		m.t = t
		model, history := map[int]*hushpb.Case{}, []*hushpb.ModerationCommand{buildFileCommand()}
		t.Repeat(map[string]func(*rapid.T){
			"report": func(t *rapid.T) {
				m.nowUnixMs += rapid.Uint64Range(0, 2).Draw(t, "elapsed") * reviewMs / 2
				number, category := rapid.IntRange(0, 15).Draw(t, "case"), rapid.Uint32Range(1, 4).Draw(t, "category")
				report := m.buildReport(number, number%5, len(history), reportwire.Category(category), "text")
				if model[number] == nil {
					model[number] = proto.CloneOf(report.Case)
					model[number].State = stateOpen
				}
				if expected := model[number]; expected.State == stateClosed && category > expected.Category {
					expected.State, expected.DueUnixMs = stateOpen, report.Case.DueUnixMs
				}
				if expected := model[number]; expected.State != stateClosed {
					m.nowUnixMs++
					report.WrittenUnixMs = m.nowUnixMs
					expected.Category = max(expected.Category, category)
				}
				model[number].ReportCount++
				history = append(history, buildFileCommand(report))
				m.expectCode(codes.OK, history[len(history)-1])
			},
			"act": func(t *rapid.T) {
				number, action := rapid.IntRange(0, 15).Draw(t, "case"), rapid.SampledFrom([]hushpb.Action{dismiss, escalate}).Draw(t, "action")
				next, expected := map[hushpb.Action]hushpb.CaseState{dismiss: stateClosed, escalate: stateEscalated}[action], codes.OK
				switch model[number].GetState() {
				case hushpb.CaseState_CASE_STATE_UNSPECIFIED:
					expected = codes.NotFound
				case stateClosed, next:
					expected = codes.FailedPrecondition
				default:
					model[number].State = next
				}
				history = append(history, buildCaseAction(senior, action, number))
				m.expectCode(expected, history[len(history)-1])
			},
			"duplicate": func(t *rapid.T) { m.applyCommand(history[rapid.IntRange(0, len(history)-1).Draw(t, "index")]) },
			"":          func(*rapid.T) { m.compareWithModel(model) },
		})
	})
}

func (m *testMachine) compareWithModel(model map[int]*hushpb.Case) {
	for number, expected := range model {
		if actual := m.getCase(number); actual.State != expected.State || actual.Category != expected.Category ||
			actual.ReportCount != expected.ReportCount || actual.DueUnixMs != expected.DueUnixMs {
			m.t.Fatalf("case is %v, expected %v", actual, expected)
		}
	}
	var expectedIDs, actualIDs []string
	var overdueCount uint64
	unresolvedCounts, stateCounts := map[string]uint64{}, map[hushpb.CaseState]uint64{}
	for _, c := range slices.SortedFunc(maps.Values(model), func(a, b *hushpb.Case) int {
		return cmp.Or(cmp.Compare(a.State, b.State), cmp.Compare(b.Category, a.Category), cmp.Compare(a.DueUnixMs, b.DueUnixMs), cmp.Compare(a.Id, b.Id))
	}) {
		if stateCounts[c.State]++; c.State == stateClosed {
			continue
		}
		if unresolvedCounts[c.Message.Sender]++; unresolvedCounts[c.Message.Sender] == 1 {
			expectedIDs = append(expectedIDs, c.Id)
		}
		if c.DueUnixMs < m.nowUnixMs {
			overdueCount++
		}
	}
	for page := (&hushpb.Page{Size: 2, Token: []byte{}}); page.Token != nil; {
		response := queryView(m, func(view *View) *hushpb.ListQueueResponse { return view.ListQueue(senior, page, nil, m.nowUnixMs) })
		for _, group := range response.Groups {
			if expected := unresolvedCounts[group.FirstCase.Message.Sender]; group.UnresolvedCount != expected {
				m.t.Fatalf("group is %v, expected %d unresolved cases", group, expected)
			}
			actualIDs = append(actualIDs, group.FirstCase.Id)
		}
		page.Token = response.NextPageToken
	}
	if !slices.Equal(actualIDs, expectedIDs) {
		m.t.Fatalf("queue is %v, expected %v", actualIDs, expectedIDs)
	}
	summary := queryView(m, func(view *View) *hushpb.ConsoleSummary { return view.Summarize(senior, m.nowUnixMs) })
	if summary.OverdueCount != overdueCount || summary.OpenCount != stateCounts[stateOpen] ||
		summary.EscalatedCount != stateCounts[stateEscalated] || summary.ClosedCount != stateCounts[stateClosed] {
		m.t.Fatalf("summary is %v, expected %v and %d overdue", summary, stateCounts, overdueCount)
	}
}

func TestActionRestrictions(t *testing.T) {
	m := newTestMachine(t)
	entryFault := m.buildReport(3, 0, 0, reportwire.CategoryOther, "fault")
	entryFault.Case.Message.Sender = ""
	m.expectCode(codes.OK, buildFileCommand(m.buildReport(1, 1, 0, reportwire.CategoryThreat, "own"), m.buildReport(2, 2, 0, reportwire.CategorySpam, "other"), entryFault))
	member := &hushpb.Moderator{Name: "member", Member: buildFingerprint(1)}

	m.expectCode(codes.NotFound, buildCaseAction(member, dismiss, 2, 1))
	m.expectCode(codes.FailedPrecondition, buildCaseAction(senior, suspend, 2, 3))
	m.expectCode(codes.InvalidArgument, buildCaseAction(senior, reinstate, 2))
	m.expectCode(codes.InvalidArgument, buildMemberAction(senior, dismiss, 2))
	m.expectCode(codes.FailedPrecondition, buildMemberAction(senior, reinstate, 2))
	m.expectCode(codes.NotFound, buildMemberAction(senior, suspend, 9))
	if m.getCase(2).State != stateOpen {
		t.Fatal("a refused action changed a case")
	}
	m.expectCode(codes.OK, buildMemberAction(senior, suspend, 1))
	m.expectCode(codes.PermissionDenied, buildMemberAction(member, reinstate, 1))
	m.expectCode(codes.OK, buildCaseAction(member, escalate, 2))
	m.expectCode(codes.PermissionDenied, buildCaseAction(member, dismiss, 2))
	m.expectCode(codes.OK, buildCaseAction(senior, warn, 2, 2))

	for viewer, expected := range map[*hushpb.Moderator][4]int{senior: {2, 3, 3, int(codes.OK)}, member: {1, 2, 2, int(codes.NotFound)}} {
		if actual := queryView(m, func(view *View) [4]int {
			_, err := view.GetCase(viewer, buildCaseID(1))
			cases := view.ListCases(viewer, &hushpb.ListCasesRequest{Page: fullPage}, 0).Cases
			return [4]int{len(view.ListQueue(viewer, fullPage, nil, m.nowUnixMs).Groups), len(cases),
				len(view.ListAudit(viewer, fullPage).Entries), int(status.Code(err))}
		}); actual != expected {
			t.Errorf("%s sees (groups, cases, audit entries, GetCase code) %v, expected %v", viewer.Name, actual, expected)
		}
	}
}

func TestListCasesFilters(t *testing.T) {
	m := newTestMachine(t)
	for number, text := range []string{"Sé DÓNDE vives", "rent strike", "dónde \xff", "closed first", "closed last"} {
		m.nowUnixMs += 10
		m.expectCode(codes.OK, buildFileCommand(m.buildReport(number, number%2, 0, reportwire.Category(number%4+1), text)))
		if number >= 3 {
			m.expectCode(codes.OK, buildCaseAction(senior, dismiss, number))
		}
	}
	for request, expected := range map[*hushpb.ListCasesRequest][]int{
		{}:                                 {0, 1, 2, 4, 3},
		{Query: "dónde"}:                   {0, 2},
		{Query: buildCaseID(1)[:8]}:        {1},
		{Query: buildFingerprint(1)[:8]}:   {1, 3},
		{State: stateClosed}:               {4, 3},
		{Overdue: true}:                    {0, 1},
		{Sender: new(buildFingerprint(0))}: {2, 0, 4},
		{Sender: new("")}:                  {},
	} {
		var cases []*hushpb.Case
		for request.Page = (&hushpb.Page{Size: 1, Token: []byte{}}); request.Page.Token != nil; {
			response := queryView(m, func(view *View) *hushpb.ListCasesResponse {
				return view.ListCases(senior, request, m.nowUnixMs+reviewMs-25)
			})
			cases, request.Page.Token = append(cases, response.Cases...), response.NextPageToken
		}
		if !slices.EqualFunc(cases, expected, func(c *hushpb.Case, number int) bool { return c.Id == buildCaseID(number) }) {
			t.Errorf("request %v gave %v, expected the cases %v", request, cases, expected)
		}
	}
}

// deliverBatch confirms one batch, and returns the number of its reporters for each case ID.
func (m *testMachine) deliverBatch(limit int) map[string]int {
	deliveries := queryView(m, func(view *View) []*hushpb.ResolutionDelivery { return view.ListDueDeliveries(m.nowUnixMs, limit) })
	m.nowUnixMs++
	m.expectCode(codes.OK, &hushpb.ModerationCommand{
		Command: &hushpb.ModerationCommand_ConfirmDeliveries{ConfirmDeliveries: &hushpb.ModerationCommand_Deliveries{Deliveries: deliveries}},
	})
	counts := map[string]int{}
	for _, delivery := range deliveries {
		counts[delivery.CaseId] += len(delivery.Reporters)
	}
	return counts
}

func TestResolutionsReachEveryReporterInBoundedBatches(t *testing.T) {
	m := newTestMachine(t)
	for reporter := range 25 {
		m.expectCode(codes.OK, buildFileCommand(m.buildReport(1, 1, reporter, reportwire.CategorySpam, "replayed")))
	}
	m.expectCode(codes.OK, buildFileCommand(m.buildReport(2, 2, 0, reportwire.CategorySpam, "single")))
	m.nowUnixMs += 5000
	m.expectCode(codes.OK, buildCaseAction(senior, dismiss, 1))
	m.nowUnixMs++
	m.expectCode(codes.OK, buildCaseAction(senior, warn, 2))
	expectBatch := func(expected map[string]int) {
		t.Helper()
		if actual := m.deliverBatch(10); !maps.Equal(actual, expected) {
			t.Fatalf("batch is %v, expected %v", actual, expected)
		}
	}
	expectBatch(map[string]int{buildCaseID(1): 10})
	expectBatch(map[string]int{buildCaseID(1): 9, buildCaseID(2): 1})
	expectBatch(map[string]int{buildCaseID(1): 6})
	expectBatch(nil)

	// A report that was written before the case closed waits the 5000 ms that the first one did.
	m.expectCode(codes.OK, buildFileCommand(m.buildReport(1, 1, 99, reportwire.CategorySpam, "replayed")))
	m.nowUnixMs += 4999
	expectBatch(nil)
	expectBatch(map[string]int{buildCaseID(1): 1})
}

func TestExpiryDeletesOnlyOldClosedCases(t *testing.T) {
	m := newTestMachine(t)
	for number := range 3 {
		m.expectCode(codes.OK, buildFileCommand(m.buildReport(number, 1, 0, reportwire.CategorySpam, "text")))
	}
	m.expectCode(codes.OK, buildCaseAction(senior, dismiss, 0))
	m.deliverBatch(10)
	m.expectCode(codes.OK, buildCaseAction(senior, dismiss, 1))
	m.expectCode(codes.OK, buildExpireCommand(1, m.nowUnixMs))
	if m.getCase(1) == nil || m.getCase(2) == nil {
		t.Error("expiry deleted a recent or unresolved case")
	}
	if key := queryView(m, func(view *View) string {
		for key := range view.scanRange([]byte{1}, []byte{0xff}) {
			if strings.Contains(string(key), buildCaseID(0)) {
				return string(key)
			}
		}
		return ""
	}); key != "" {
		t.Errorf("the row %q of the expired case remains", key)
	}
}
