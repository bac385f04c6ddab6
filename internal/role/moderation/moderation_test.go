package moderation_test

import (
	"bytes"
	"context"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/franking/frankingtest"
	"hushmarket.example/hush/internal/app/modclient"
	"hushmarket.example/hush/internal/net/identitytls"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
	"hushmarket.example/hush/internal/protocol/invite"
	"hushmarket.example/hush/internal/protocol/reportwire"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/role/moderation/keyring"
	"hushmarket.example/hush/internal/role/moderation/moderationtest"
	"hushmarket.example/hush/internal/testutil"
)

func TestIntakeAnswersEachReportOnceAcrossRestarts(t *testing.T) {
	t.Parallel()
	n := startFakeNetwork(t)
	sender, memberKey := frankingtest.NewMember()
	faultyEntry := *n.chain
	faultyEntry.EnvelopeKey[0] ^= 1
	genuine := moderationtest.BuildReport(n.chain, sender, 1, "exact \xff\u202e text")
	reports := [][]byte{genuine, bytes.Replace(genuine, []byte("exact"), []byte("other"), 1), nil, moderationtest.BuildReport(&faultyEntry, sender, 1, "fault")}
	verdicts := []franking.Verdict{franking.VerdictVerified, franking.VerdictRejected, franking.VerdictRejected, franking.VerdictEntryFault}

	var sealed []sealedReport
	for _, name := range n.ListNodes(directory.Moderation) {
		batch, corrupted := n.sealReports(reports...), n.sealReports(genuine)[0]
		corrupted.record.Bodies[1][99] ^= 1
		n.mailbox.commitRound(append(batch, corrupted)...)
		n.StopNode(name)
		for index, report := range batch {
			answer, opensCase := n.waitForAnswer(report, 0), verdicts[index] != franking.VerdictRejected
			visibleRound := n.mailbox.listAnswers(report)[0].VisibleRound
			if answer.Verdict != verdicts[index] || (answer.DueRound != 0) != opensCase || visibleRound != reportwire.ComputeAnswerRound(n.Network, report.record.Round) {
				t.Fatalf("report %d got %+v in round %d, expected %v", index, answer, visibleRound, verdicts[index])
			}
		}
		sealed = append(sealed, batch...)
		n.StartNode(name)
		n.WaitReady()
	}

	listed, err := n.admin.ListCases(n.ctx, &hushpb.ListCasesRequest{Sender: new(strings.ToUpper(franking.FormatFingerprint(memberKey)))})
	if err != nil || len(listed.Cases) != 1 || len(n.listCases()) != 2 {
		t.Fatalf("cases are %v, %v; expected one of the sender and one entry fault", n.listCases(), err)
	}
	n.takeAction(hushpb.Action_ACTION_WARN, listed.Cases[0].Id)
	detail, err := n.admin.GetCase(n.ctx, &hushpb.GetCaseRequest{Id: listed.Cases[0].Id + "\r\n"})
	if err != nil || string(detail.Case.Message.Text) != "exact \xff\u202e text" || detail.Case.ReportCount != 3 || !bytes.Equal(detail.Report, genuine) ||
		len(detail.Commitments) != 5 || len(detail.History) != 1 || detail.Standing.GetWarnedUnixMs() == 0 {
		t.Fatalf("GetCase = %v, %v", detail, err)
	}
	for index, report := range sealed {
		expectedCount := 1
		if index%len(reports) == 0 {
			if expectedCount = 2; n.waitForAnswer(report, 1).Resolution != reportwire.ResolutionWarned {
				t.Errorf("reporter %d got %+v, expected the resolution", index, n.waitForAnswer(report, 1))
			}
		}
		if count := len(n.mailbox.listAnswers(report)); count != expectedCount {
			t.Errorf("report %d has %d answers, expected %d", index, count, expectedCount)
		}
	}
	nodetest.WaitUntil(t, "the chart counts each report once", func() bool {
		n.mailbox.commitRound()
		chart, err := n.admin.GetIntakeChart(n.ctx, &hushpb.GetIntakeChartRequest{})
		testutil.RequireNoError(n.t, err)
		return slices.ContainsFunc(chart.Intervals, func(interval *hushpb.IntakeInterval) bool {
			return slices.Equal(interval.Counts, []uint64{3, 3, 6, 0, 0, 3})
		})
	})
}

func TestRecoveryFromLossOfEveryDisk(t *testing.T) {
	t.Parallel()
	n := startFakeNetwork(t)
	backup, err := n.admin.ExportKeys(n.ctx, nil)
	testutil.RequireNoError(n.t, err)
	sender, _ := frankingtest.NewMember()
	reports := [][]byte{moderationtest.BuildReport(n.chain, sender, 1, "first directory")}
	n.chain.PrivateKeys[2][0] ^= 1
	n.publishKeys(directory.Entry + 2)
	reports = append(reports, moderationtest.BuildReport(n.chain, sender, 1, "second directory"))
	n.mailbox.commitRound(n.sealReports(reports...)...)
	waitCases := func() { nodetest.WaitUntil(t, "both cases exist", func() bool { return len(n.listCases()) == 2 }) }
	waitCases()

	n.rollBack(n.initialDisks)
	waitCases()

	n.stopOperator(directory.Moderation)
	for _, name := range n.ListNodes(directory.Moderation) {
		testutil.RequireNoError(n.t, os.RemoveAll(n.GetDataDirectory(name)))
		testutil.RequireNoError(n.t, role.ControlGroup.Bootstrap(n.Store.Topology(directory.Moderation), name, n.GetDataDirectory(name), 2))
	}
	n.startOperator(directory.Moderation)
	n.expectVerdict(reports[1], franking.VerdictUnavailable)
	if _, err := n.admin.ImportKeys(n.ctx, &hushpb.KeyBackup{Code: keyring.EncodeBackup(keyring.GenerateRatchet())}); status.Code(err) != codes.InvalidArgument {
		t.Errorf("importing another network's backup gave %v", err)
	}
	_, err = n.admin.ImportKeys(n.ctx, backup)
	testutil.RequireNoError(n.t, err)
	n.expectVerdict(reports[1], franking.VerdictVerified)
	waitCases()
}

func TestServices(t *testing.T) {
	t.Parallel()
	n := startFakeNetwork(t)
	runSubtest := func(name string, test func(*testing.T, *fakeNetwork)) {
		t.Run(name, func(t *testing.T) { n.t = t; test(t, n) })
	}
	runSubtest("ModeratorCredentials", testModeratorCredentials) // First, because it expects an empty audit log.
	runSubtest("RepeatedNonceCannotAvoidTheAuditLog", testRepeatedNonce)
	runSubtest("ConcurrentJoinsRespectTheUseLimit", testConcurrentJoins)
	runSubtest("PublishKeysRestrictions", testPublishKeysRestrictions)
}

func testPublishKeysRestrictions(t *testing.T, n *fakeNetwork) {
	if envelopeKey := n.publishKeys(directory.Exit); envelopeKey != nil {
		t.Error("the exit received the envelope key")
	}
	n.SetClockOffset(day)
	for _, name := range n.ListNodes(directory.Moderation) {
		testutil.RequireNoError(n.t, n.GetNode(name).Clock.WaitUntil(n.ctx, n.Network.OpenTime(0).Add(day)))
	}
	for request, expected := range map[*hushpb.PublishKeysRequest]codes.Code{
		n.buildPublishRequest(directory.Exit, 4):      codes.InvalidArgument,
		n.buildPublishRequest(directory.Entry, 0):     codes.OutOfRange,
		n.buildPublishRequest(directory.Entry, 1<<60): codes.OutOfRange,
	} {
		code, _ := callModeration(n.ctx, n, directory.Entry, func(ctx context.Context, connection grpc.ClientConnInterface) (codes.Code, error) {
			_, err := hushrpc.NewModerationDirectoryClient(connection).PublishKeys(ctx, request, grpc.WaitForReady(true))
			return status.Code(err), nil
		})
		if code != expected {
			t.Errorf("code is %v, expected %v", code, expected)
		}
	}
}

func testConcurrentJoins(t *testing.T, n *fakeNetwork) {
	const useLimit = 20
	code, err := invite.ParseCode(n.createInvite(useLimit))
	testutil.RequireNoError(n.t, err)
	recipient := n.waitForDirectory()
	var certifiedCount atomic.Int32
	var joins sync.WaitGroup
	for range 3 * useLimit {
		joins.Go(func() {
			privateKey, memberKey := frankingtest.NewMember()
			if first, _ := n.certifyMember(n.ctx, recipient, code.Secret, privateKey); strings.Contains(first.GetRefusal(), "use limit") && first.Certificate == nil {
				return
			}
			certifiedCount.Add(1)
			var certificate hushpb.MemberCertificate
			repeated, err := n.certifyMember(n.ctx, recipient, code.Secret, privateKey)
			if err != nil || repeated.IsNewMember || n.Network.Verify(directory.Moderation, repeated.Certificate, &certificate) != nil || !bytes.Equal(certificate.MemberKey, memberKey[:]) {
				t.Errorf("a repeated join gave %v, %v", repeated, err)
			}
		})
	}
	if joins.Wait(); certifiedCount.Load() != useLimit {
		t.Errorf("certified %d members, expected %d", certifiedCount.Load(), useLimit)
	}
}

func testModeratorCredentials(t *testing.T, n *fakeNetwork) {
	added, err := n.admin.AddModerator(n.ctx, &hushpb.Moderator{Name: " Ana "})
	testutil.RequireNoError(n.t, err)
	credential, err := modclient.ParseCredential(added.Credential)
	testutil.RequireNoError(n.t, err)

	// One call, retried on every replica.
	retried := metadata.AppendToOutgoingContext(n.ctx, modclient.TokenHeader, string(credential.Token[:]), modclient.NonceHeader, strings.Repeat("n", modclient.NonceSize))
	inviteCodes := map[string]bool{}
	expectDenied := func(_ any, err error) {
		t.Helper()
		if status.Code(err) != codes.PermissionDenied {
			t.Errorf("error is %v, expected PermissionDenied", err)
		}
	}
	for _, address := range credential.Addresses {
		connection, err := grpc.NewClient(address, grpc.WithNoProxy(),
			grpc.WithTransportCredentials(credentials.NewTLS(identitytls.NewClientTLSConfig(credential.IdentityKey, ""))))
		testutil.RequireNoError(n.t, err)
		defer connection.Close()
		expectDenied(hushrpc.NewModerationConsoleV2Client(connection).GetSummary(n.ctx, nil))
		created, err := hushrpc.NewModerationConsoleV2Client(connection).CreateInvite(retried, nil)
		testutil.RequireNoError(n.t, err)
		inviteCodes[created.Code] = true
	}
	if invites, err := n.admin.ListInvites(n.ctx, nil); err != nil || len(invites.Invites) != 1 || len(inviteCodes) != 1 {
		t.Errorf("one retried call gave %d codes and the invites %v, %v", len(inviteCodes), invites, err)
	}

	moderator := n.connectModerator(credential)
	expectDenied(moderator.AddModerator(n.ctx, &hushpb.Moderator{Name: "alias"}))
	expectDenied(moderator.RevokeModerator(n.ctx, &hushpb.RevokeModeratorRequest{Name: "ana"}))
	expectDenied(moderator.ListModerators(n.ctx, nil))
	expectDenied(moderator.ExportKeys(n.ctx, nil))
	expectDenied(moderator.ImportKeys(n.ctx, nil))
	_, err = n.admin.RevokeModerator(n.ctx, &hushpb.RevokeModeratorRequest{Name: "ANA"})
	testutil.RequireNoError(n.t, err)
	expectDenied(moderator.GetSummary(n.ctx, nil))

	audit, err := n.admin.ListAudit(n.ctx, nil)
	testutil.RequireNoError(n.t, err)
	expected := []string{"admin revoke_moderator", "ana create_invite", "admin add_moderator"}
	if !slices.EqualFunc(audit.Entries, expected, func(entry *hushpb.AuditEntry, text string) bool { return entry.Moderator+" "+entry.Action == text }) {
		t.Errorf("audit log is %v, expected %q", audit.Entries, expected)
	}
}

func testRepeatedNonce(t *testing.T, n *fakeNetwork) {
	added, err := n.admin.AddModerator(n.ctx, &hushpb.Moderator{Name: "eve"})
	testutil.RequireNoError(n.t, err)
	credential, err := modclient.ParseCredential(added.Credential)
	testutil.RequireNoError(n.t, err)
	connection, err := grpc.NewClient(credential.Addresses[0], grpc.WithNoProxy(),
		grpc.WithTransportCredentials(credentials.NewTLS(identitytls.NewClientTLSConfig(credential.IdentityKey, ""))))
	testutil.RequireNoError(n.t, err)
	defer connection.Close()
	repeated := metadata.AppendToOutgoingContext(n.ctx, modclient.TokenHeader, string(credential.Token[:]), modclient.NonceHeader, strings.Repeat("n", modclient.NonceSize))
	for index := range 2 {
		sender, memberKey := frankingtest.NewMember()
		_, err := hushrpc.NewModerationConsoleV2Client(connection).VerifyReport(repeated, &hushpb.VerifyReportRequest{Report: moderationtest.BuildReport(n.chain, sender, 1, "text")})
		testutil.RequireNoError(n.t, err)
		audit, err := n.admin.ListAudit(n.ctx, nil)
		if testutil.RequireNoError(n.t, err); audit.Entries[0].Member != franking.FormatFingerprint(memberKey) {
			t.Errorf("verification %d has no audit entry", index)
		}
	}
}
