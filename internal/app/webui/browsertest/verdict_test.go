package browsertest

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/chromedp/chromedp"
	"google.golang.org/grpc"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/franking/frankingtest"
	"hushmarket.example/hush/internal/app/webui"
	"hushmarket.example/hush/internal/app/webui/modapi"
	"hushmarket.example/hush/internal/client/harness"
	"hushmarket.example/hush/internal/node/server"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
	"hushmarket.example/hush/internal/protocol/reportwire"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/role/moderation/moderationtest"
	"hushmarket.example/hush/internal/testutil"
)

func TestVerdictsOtherThanVerified(t *testing.T) {
	var environments sync.Map
	cluster, console := startNetworkWithRoles(t, func(environment *role.Environment) ([]role.Role, error) {
		environments.Store(environment.Operator, environment)
		return server.BuildRoles(environment)
	})
	steward := joinMember(t, console, "Steward")
	conversationID := testutil.RequireValue(harness.Introduce(steward, joinMember(t, console, "Tenant")))
	member, moderator := openMemberTab(t, t.TempDir(), steward), openTab(t, webui.ModeratorPage, modapi.New(console))
	round := testutil.RequireValue(steward.WaitMessage(t.Context(), testutil.RequireValue(steward.Send(conversationID, "Hello")).ID)).Round

	// A faulty entry's chain has the hops' franking keys and a random envelope key. A forger's has only random keys.
	faulty, forged := frankingtest.NewChain(), frankingtest.NewChain()
	faulty.Network = cluster.Network.ID
	for index, hop := range directory.Hops {
		environment, _ := environments.Load(hop)
		keys := testutil.RequireValue(role.CallControl(t.Context(), environment.(*role.Environment), hop,
			func(ctx context.Context, connection grpc.ClientConnInterface) (*hushpb.RoundKeys, error) {
				return hushrpc.NewHopControlClient(connection).GetRoundKeys(ctx, &hushpb.GetRoundKeysRequest{Round: round + 1})
			}))
		faulty.PrivateKeys[index] = [32]byte(keys.FrankingSeed)
	}
	sender, _ := frankingtest.NewMember()
	keysID := reportwire.ComputeKeysID(cluster.GetNodeStore("moderation-1").FindNewestDirectory(round))
	buildFile := func(chain *frankingtest.Chain, keysID uint64) []byte {
		return reportwire.EncodeFile(moderationtest.BuildReport(chain, sender, round, "Reported text"), &hushpb.ReportAttachments{KeysId: keysID})
	}

	member.clickControls("Reports")
	for _, test := range []struct {
		verdictLabel, badge, explanation string
		file                             []byte
	}{
		{"Rejected", "Rejected", "the evidence is not valid", buildFile(forged, keysID)},
		{"Unavailable", "Submitted", "It is waiting to be checked", buildFile(forged, keysID+1)},
		{"Entry fault", "Verified", "A faulty server hid the sender", buildFile(faulty, keysID)},
	} {
		testutil.RequireValue(steward.SubmitEncodedReport(test.file, client.CategorySpam))
		moderator.clickControls("Intake")
		moderator.waitUntil("[...document.querySelectorAll('.legend li')].some((item) => /^%s [1-9]/.test(item.textContent))", test.verdictLabel)
		member.waitUntil("hasText('.report-card:first-child .badge', %q) && hasText('.report-card:first-child', %q)", test.badge, test.explanation)

		path := filepath.Join(t.TempDir(), "report.bin")
		testutil.PanicOnError(os.WriteFile(path, test.file, 0o600))
		moderator.clickControls("Verify a file")
		moderator.runActions(chromedp.SetUploadFiles(chromedp.CSS("[type=file]"), []string{path}))
		moderator.clickControls("Verify")
		moderator.waitForText(".case h2", "Verdict: "+test.verdictLabel)
	}
	member.waitForText(".report-card:nth-child(2) .badge", "Submitted")
	member.checkScreen("verdicts")
	moderator.clickControls("Queue")
	moderator.waitUntil("document.querySelectorAll('.case-row').length === 1 && hasText('.case', 'Entry fault: no sender') && !hasText('.case button', 'Suspend')")
	moderator.checkScreen("entry-fault")
}

func TestReportDialogOfLongMessageFitsScreen(t *testing.T) {
	_, console := startNetwork(t)
	steward, tenant := joinMember(t, console, "Steward"), joinMember(t, console, "Tenant")
	conversationID := testutil.RequireValue(harness.Introduce(steward, tenant))
	testutil.PanicOnError(steward.SetLocalName(conversationID, "Tenant"))
	runMember(t, func() *client.Client { return tenant })
	testutil.RequireValue(tenant.Send(conversationID, strings.Repeat("A line.\n", 200)))
	page := openMemberTab(t, t.TempDir(), steward)
	page.openChat("Tenant")
	page.waitForText(".message", "A line.") // Until then, the label below matches only "Reports".
	page.clickControls("Report")
	page.waitForText("dialog .evidence", "A line.")
	page.checkScreen("long-report")
	for _, width := range []int64{phoneWidth, desktopWidth} {
		page.runActions(chromedp.EmulateViewport(width, phoneHeight))
		const script = `['.report-preview > small', '.categories'].every((selector) =>
			document.querySelector(selector).getBoundingClientRect().bottom <= document.querySelector('dialog .form-buttons').getBoundingClientRect().top)`
		if !evaluateScript[bool](page, script) {
			t.Errorf("at width %d, the privacy warning or the categories are below the submit button", width)
		}
	}
}
