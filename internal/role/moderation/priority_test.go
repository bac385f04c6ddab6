package moderation_test

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"google.golang.org/grpc"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/franking/frankingtest"
	"hushmarket.example/hush/internal/client/harness"
	"hushmarket.example/hush/internal/crypto/ratelimit"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
	"hushmarket.example/hush/internal/protocol/invite"
	"hushmarket.example/hush/internal/protocol/reportwire"
	"hushmarket.example/hush/internal/role/moderation/moderationtest"
	"hushmarket.example/hush/internal/testutil"
)

const consolePageSize = 25

func (c *testCluster) listFirstPage() (texts []string) {
	response, err := c.admin.ListQueue(c.ctx, &hushpb.ListQueueRequest{Size: consolePageSize})
	testutil.RequireNoError(c.t, err)
	for _, group := range response.Groups {
		texts = append(texts, string(group.FirstCase.Message.Text))
	}
	return texts
}

func TestFloodDoesNotBuryARealClientsReport(t *testing.T) {
	t.Parallel()
	const flooderCount, reportsPerFlooder = 10, reportwire.PriorityRanks + 1
	c := startConversation(t)
	var flooders []*client.Client
	var messageIDs []string
	for index := range flooderCount * reportsPerFlooder {
		if index < flooderCount {
			flooders = append(flooders, c.joinMember())
		}
		sender := c.joinMember()
		conversationID := testutil.RequireValue(harness.Introduce(sender, flooders[index%flooderCount]))
		messageIDs = append(messageIDs, testutil.RequireValue(sender.Send(conversationID, "harmless")).ID)
	}
	for index, id := range messageIDs {
		nodetest.WaitUntil(t, "the message is reported", func() bool {
			_, err := flooders[index%flooderCount].SubmitReport(id, client.CategoryThreat)
			return err == nil
		})
	}
	nodetest.WaitUntil(t, "every report of the flood has a case", func() bool { return len(c.listCases()) == len(messageIDs) })

	c.waitForVerdict(c.submitReport(), franking.VerdictVerified)
	if index := slices.Index(c.listFirstPage(), "a threat"); index != flooderCount {
		t.Errorf("the threat has index %d on the first page, expected %d", index, flooderCount)
	}
}

func TestSendersOwnDismissalDoesNotAnswerTheVictim(t *testing.T) {
	t.Parallel()
	c := startConversation(t)
	own := testutil.RequireValue(c.sender.SubmitEncodedReport(c.report, client.CategoryThreat))
	testutil.RequireValue(c.sender.WaitVerdict(c.ctx, own.ID))
	caseID := c.listCases()[0].Id
	c.takeAction(hushpb.Action_ACTION_DISMISS, caseID)

	reportID := c.submitReport()
	c.waitForVerdict(reportID, franking.VerdictVerified)
	if page := c.listFirstPage(); !slices.Equal(page, []string{"a threat"}) {
		t.Fatalf("the queue is %q, expected the threat", page)
	}
	c.takeAction(hushpb.Action_ACTION_WARN, caseID)
	var resolution string
	nodetest.WaitUntil(t, "the victim has a resolution", func() bool {
		testutil.RequireNoError(t, c.recipient.RefreshReports(c.ctx))
		resolution = testutil.RequireValue(c.recipient.GetReport(reportID)).Resolution
		return resolution != ""
	})
	if resolution != "warned" {
		t.Errorf("the victim's resolution is %q, expected warned", resolution)
	}
}

// certifyHolders joins a new member without a priority key, as version 1 did, and then asks for a credential for each of holders.
func (n *fakeNetwork) certifyHolders(holders ...ratelimit.Holder) (credentials [][]byte) {
	recipient := n.waitForDirectory()
	memberKey, _ := frankingtest.NewMember()
	testutil.RequireValue(n.certifyMember(n.ctx, recipient, testutil.RequireValue(invite.ParseCode(n.createInvite(1))).Secret, memberKey))
	for _, holder := range holders {
		sealed := testutil.RequireValue(invite.SealPriorityRequest(n.Network, recipient, invite.Secret{}, memberKey, holder.EncodeKey()))
		response, err := callModeration(n.ctx, n, directory.Entry, func(ctx context.Context, connection grpc.ClientConnInterface) (*hushpb.CertifyResponse, error) {
			return hushrpc.NewModerationMembersClient(connection).Certify(ctx, &hushpb.CertifyRequest{SealedRequests: [][]byte{sealed}})
		})
		testutil.RequireNoError(n.t, err)
		credentials = append(credentials, response.Results[0].PriorityCredential)
	}
	return credentials
}

func TestDishonestMemberGetsOneBudget(t *testing.T) {
	t.Parallel()
	n := startFakeNetwork(t)
	holder := ratelimit.NewHolder([]byte("first"))
	credentials := n.certifyHolders(holder, ratelimit.NewHolder([]byte("second")), holder)
	if len(credentials[1]) != 0 {
		t.Error("a second priority key got a credential")
	}
	recipient := n.waitForDirectory()
	for index, test := range []struct {
		name       string
		credential []byte
		signed     reportwire.TokenScope
		claimed    reportwire.TokenScope
		expected   uint32
	}{
		{name: "first token", credential: credentials[0], expected: 2 * reportwire.PriorityRanks},
		{name: "same scope under another credential", credential: credentials[2]},
		{name: "claimed rank", credential: credentials[0], signed: reportwire.TokenScope{Rank: 1}},
		{name: "second token", credential: credentials[2], signed: reportwire.TokenScope{Rank: 1}, claimed: reportwire.TokenScope{Rank: 1}, expected: 2*reportwire.PriorityRanks - 1},
		{name: "rank past the budget", credential: credentials[0], signed: reportwire.TokenScope{Rank: 3}, claimed: reportwire.TokenScope{Rank: 3}},
		{name: "rank that wraps", credential: credentials[0], signed: reportwire.TokenScope{Rank: 258}, claimed: reportwire.TokenScope{Rank: 258}},
		{name: "tomorrow", credential: credentials[0], signed: reportwire.TokenScope{Day: 1}, claimed: reportwire.TokenScope{Day: 1}},
	} {
		sender, _ := frankingtest.NewMember()
		report := moderationtest.BuildReport(n.chain, sender, 1, fmt.Sprint("text ", index))
		test.signed.Category = reportwire.CategoryThreat
		proof := testutil.RequireValue(holder.CreateToken(recipient.PriorityKey, test.credential, test.signed.Encode(n.Network), report))
		sealed := n.sealReport(recipient, report, &hushpb.ReportAttachments{Token: &hushpb.PriorityToken{Day: test.claimed.Day, Rank: test.claimed.Rank, Proof: proof}})
		n.mailbox.commitRound(sealed)
		n.waitForAnswer(sealed, 0)
		found := testutil.RequireValue(n.admin.ListCases(n.ctx, &hushpb.ListCasesRequest{Query: fmt.Sprint("text ", index)})).Cases
		if len(found) != 1 || found[0].Priority != test.expected {
			t.Errorf("%s: cases are %v, expected one with priority %d", test.name, found, test.expected)
		}
	}
}

// buildDirectory returns a directory with the keys of chain, which moderation does not hold.
func (n *fakeNetwork) buildDirectory(chain *frankingtest.Chain, recipient *directory.Directory) *directory.Directory {
	document := &hushpb.Directory{Serial: 1, ModerationKey: recipient.ModerationKey[:]}
	for _, hop := range directory.Hops {
		document.HopKeys = append(document.HopKeys, n.Network.Sign(n.IdentityKeys[hop], moderationtest.BuildHopKeys(n.Network, chain, hop, 0)))
	}
	return testutil.RequireValue(n.Network.ParseDirectory(n.Network.Sign(n.IdentityKeys[directory.Moderation], document)))
}

func TestUnknownKeysAreUnavailableUntilSupplied(t *testing.T) {
	t.Parallel()
	n := startFakeNetwork(t)
	recipient, lostChain := n.waitForDirectory(), *n.chain
	lostChain.PrivateKeys[2][0] ^= 1
	lost := n.buildDirectory(&lostChain, recipient)
	document := testutil.RequireValue(hushpb.Unmarshal[hushpb.Directory](lost.Signed.Payload))
	sender, _ := frankingtest.NewMember()
	report, keysID := moderationtest.BuildReport(&lostChain, sender, 1, "text"), reportwire.ComputeKeysID(lost)
	for _, test := range []struct {
		attachments *hushpb.ReportAttachments
		expected    franking.Verdict
	}{
		{&hushpb.ReportAttachments{KeysId: reportwire.ComputeKeysID(recipient)}, franking.VerdictRejected},
		{&hushpb.ReportAttachments{KeysId: keysID}, franking.VerdictUnavailable},
		{&hushpb.ReportAttachments{KeysId: keysID, Directory: n.Network.Sign(n.IdentityKeys[directory.Entry], document)}, franking.VerdictUnavailable},
		{&hushpb.ReportAttachments{KeysId: keysID, Directory: lost.Signed}, franking.VerdictVerified},
	} {
		sealed := n.sealReport(recipient, report, test.attachments)
		if n.mailbox.commitRound(sealed); n.waitForAnswer(sealed, 0).Verdict != test.expected {
			t.Errorf("verdict is %v, expected %v", n.waitForAnswer(sealed, 0).Verdict, test.expected)
		}
	}
}
