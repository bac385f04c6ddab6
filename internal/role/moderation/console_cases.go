package moderation

import (
	"cmp"
	"context"

	"google.golang.org/protobuf/types/known/emptypb"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/reportwire"
	"hushmarket.example/hush/internal/role/moderation/state"
)

const (
	defaultChartIntervalMinutes = 60
	maxChartIntervalMinutes     = 24 * 60
	defaultChartIntervalCount   = 24
)

func (c *console) GetSummary(ctx context.Context, _ *emptypb.Empty) (summary *hushpb.ConsoleSummary, err error) {
	if viewer := getCaller(ctx).moderator; state.IsInviter(viewer) {
		summary = &hushpb.ConsoleSummary{Moderator: viewer, NowUnixMs: c.getNowUnixMs()}
		return summary, c.readState(func(view *state.View) { summary.RemainingQuota = view.CountRemainingQuota(viewer, summary.NowUnixMs) })
	}
	cache, err := c.loadKeys()
	if err != nil {
		return nil, err
	}
	unreadableRound := c.findFirstUnreadableRound(cache)
	err = c.readState(func(view *state.View) {
		summary = view.Summarize(getCaller(ctx).moderator, c.getNowUnixMs())
		summary.Moderator, summary.IntakeUnixMs = getCaller(ctx).moderator, convertRoundToUnixMs(c.env.Network, min(c.findDrainedRound(view), unreadableRound))
		summary.LacksWitness = c.checkpoints.lacksWitness.Load()
	})
	return summary, err
}

func checkFilter(filter *hushpb.CaseFilter) error {
	return checkLimit("category", int(filter.GetCategory()), int(reportwire.CategoryThreat))
}

func (c *console) ListQueue(ctx context.Context, request *hushpb.ListQueueRequest) (*hushpb.ListQueueResponse, error) {
	if err := checkFilter(request.Filter); err != nil {
		return nil, err
	}
	page := &hushpb.Page{Size: request.Size, Token: request.Token}
	return queryPage(c, page, func(view *state.View, page *hushpb.Page) *hushpb.ListQueueResponse {
		return view.ListQueue(getCaller(ctx).moderator, page, request.Filter, c.getNowUnixMs())
	})
}

func (c *console) ListCases(ctx context.Context, request *hushpb.ListCasesRequest) (*hushpb.ListCasesResponse, error) {
	if err := cmp.Or(checkFilter(request.Filter), checkLimit("query size in bytes", len(request.Query), maxTextSize)); err != nil {
		return nil, err
	}
	if request.Sender != nil {
		*request.Sender = normalizeIdentifier(*request.Sender)
	}
	return queryPage(c, request.Page, func(view *state.View, page *hushpb.Page) *hushpb.ListCasesResponse {
		request.Page = page
		return view.ListCases(getCaller(ctx).moderator, request, c.getNowUnixMs())
	})
}

func (c *console) GetCase(ctx context.Context, request *hushpb.GetCaseRequest) (detail *hushpb.CaseDetail, refusal error) {
	err := c.readState(func(view *state.View) {
		if detail, refusal = view.GetCase(getCaller(ctx).moderator, normalizeIdentifier(request.Id)); refusal == nil {
			detail.Claim = view.FindClaim(detail.Case.Message.GetSender(), c.getNowUnixMs())
		}
	})
	return detail, cmp.Or(err, refusal)
}

func (c *console) TakeAction(ctx context.Context, request *hushpb.TakeActionRequest) (*emptypb.Empty, error) {
	if err := cmp.Or(checkLimit("case count", max(len(request.CaseIds), len(request.ExpectedCases)), maxPageSize), checkLimit("note size in bytes", len(request.Note), maxTextSize),
		checkLimit("reason", int(request.Reason), int(reportwire.CategoryThreat)), checkSuspensionTerms(request)); err != nil {
		return nil, err
	}
	request.Member, request.AmendedCaseId = normalizeIdentifier(request.Member), normalizeIdentifier(request.AmendedCaseId)
	request.RevokedInviteId = normalizeIdentifier(request.RevokedInviteId)
	for index, id := range request.CaseIds {
		request.CaseIds[index] = normalizeIdentifier(id)
	}
	for _, expected := range request.ExpectedCases {
		expected.Id = normalizeIdentifier(expected.Id)
	}
	return c.executeCommand(ctx, &hushpb.ModerationCommand{Command: &hushpb.ModerationCommand_TakeAction{TakeAction: request}})
}

func (c *console) ListSuspended(ctx context.Context, request *hushpb.ListSuspendedRequest) (*hushpb.ListSuspendedResponse, error) {
	if err := checkLimit("member_prefix size in bytes", len(request.MemberPrefix), maxTextSize); err != nil {
		return nil, err
	}
	return queryPage(c, request.Page, func(view *state.View, page *hushpb.Page) *hushpb.ListSuspendedResponse {
		return view.ListSuspended(getCaller(ctx).moderator, &hushpb.ListSuspendedRequest{Page: page, MemberPrefix: normalizeIdentifier(request.MemberPrefix)})
	})
}

func (c *console) ListAudit(ctx context.Context, page *hushpb.Page) (*hushpb.ListAuditResponse, error) {
	return queryPage(c, page, func(view *state.View, page *hushpb.Page) *hushpb.ListAuditResponse {
		return view.ListAudit(getCaller(ctx).moderator, page)
	})
}

func (c *console) GetIntakeChart(ctx context.Context, request *hushpb.GetIntakeChartRequest) (chart *hushpb.IntakeChart, err error) {
	minutes, count := cmp.Or(request.IntervalMinutes, defaultChartIntervalMinutes), cmp.Or(request.IntervalCount, defaultChartIntervalCount)
	if err := cmp.Or(checkLimit("interval_minutes", int(minutes), maxChartIntervalMinutes), checkLimit("interval_count", int(count), maxPageSize)); err != nil {
		return nil, err
	}
	err = c.readState(func(view *state.View) {
		chart = view.BuildIntakeChart(getCaller(ctx).moderator, c.getNowUnixMs(), minutes, count)
	})
	return chart, err
}
