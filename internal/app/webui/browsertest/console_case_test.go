package browsertest

import (
	"context"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/app/webui"
	"hushmarket.example/hush/internal/app/webui/modapi"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
	"hushmarket.example/hush/internal/protocol/reportwire"
)

func TestCaseHidesNoTextOrClaim(t *testing.T) {
	findBrowser(t)
	t.Parallel()
	console := &storedConsole{isSenior: true, claim: &hushpb.Claim{Moderator: "colleague"}}
	console.addCase(franking.KindText, strings.Repeat("line\n\n\n", 5))
	related := console.addCase(franking.KindText, "A threat")
	related.State, related.Category = hushpb.CaseState_CASE_STATE_ESCALATED, uint32(reportwire.CategoryHarassment)
	related.Priority, related.ReopenCount, related.PreviousResolution = 1, 1, uint32(reportwire.ResolutionDismissed)
	console.context = console.cases
	page := openTab(t, webui.ModeratorPage, modapi.New(console))
	page.emulateSize([2]int64{1280, 800})
	page.clickControls("Cases")
	page.waitForText(".case > .evidence", "line↵↵↵ line")
	if width := evaluateScript[float64](page, "document.querySelector('.related-case .truncate').clientWidth"); width < 150 {
		t.Errorf("the related case's text has a width of %v pixels, expected at least 150", width)
	}
	page.clickControls("Dismiss")
	page.waitForText("dialog dd", "colleague")
}

type revokedConsole struct {
	hushrpc.ModerationConsoleV2Client
}

func (revokedConsole) GetSummary(context.Context, *emptypb.Empty, ...grpc.CallOption) (*hushpb.ConsoleSummary, error) {
	return nil, status.Error(codes.PermissionDenied, "the credential is revoked")
}

func TestRevokedCredentialGetsNoMenu(t *testing.T) {
	findBrowser(t)
	t.Parallel()
	page := openTab(t, webui.ModeratorPage, modapi.New(revokedConsole{}))
	page.waitForText(".alerts", "revoked")
	if count := evaluateScript[int](page, "document.querySelectorAll('header button').length"); count != 0 {
		t.Errorf("the header has %d buttons, expected none", count)
	}
}
