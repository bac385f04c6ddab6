package operatorcli_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/app/modclient"
	"hushmarket.example/hush/internal/deploy/localcluster"
	"hushmarket.example/hush/internal/deploy/provision"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
)

// moderatedNetwork is a conversation whose messages the administrator reviews.
type moderatedNetwork struct {
	*conversation
	cluster *localcluster.Cluster
	admin   *modclient.Client
}

func (f fixture) startModeratedNetwork(shardCount int) moderatedNetwork {
	network := provision.TestNetwork{Parameters: directory.NewDefaultParameters()}
	network.Parameters.RoundIntervalMs, network.EntryShardCount, network.MailboxShardCount = 250, shardCount, shardCount
	cluster := testutil.RequireValue(localcluster.Create(f.TempDir(), network, localcluster.Options{Attached: true}))
	f.Cleanup(func() { testutil.PanicOnError(cluster.Stop()) })
	testutil.PanicOnError(cluster.Start())
	testutil.PanicOnError(cluster.WaitReady(f.ctx))
	admin := testutil.RequireValue(cluster.NewAdminClient())
	f.Cleanup(func() { admin.Close() })
	return moderatedNetwork{f.startConversation(f.createInvite(cluster)), cluster, admin}
}

// reportNewMessage returns once the message has a case.
func (n moderatedNetwork) reportNewMessage() (messageID, caseID string) {
	messageID = n.deliverMessage()
	n.checkReceived()
	n.checkReportVerifies(messageID)
	for _, listed := range testutil.RequireValue(n.admin.ListCases(n.ctx, new(hushpb.ListCasesRequest))).Cases {
		if string(listed.Message.Text) == n.sentTexts[len(n.sentTexts)-1] {
			return messageID, listed.Id
		}
	}
	n.Fatal("the verified report has no case")
	return "", ""
}

func (n moderatedNetwork) waitForResolution(messageID, expected string) {
	n.Helper()
	nodetest.WaitUntil(n, "the reporter has the resolution "+expected, func() bool {
		testutil.RequireNoError(n, n.recipient.RefreshReports(n.ctx))
		return testutil.RequireValue(n.recipient.GetReport(messageID)).Resolution == expected
	})
}

func (n moderatedNetwork) joinMember() *client.Client {
	member := testutil.RequireValue(client.Join(n.ctx, client.Options{}, n.createInvite(n.cluster), "Member"))
	n.Cleanup(func() { member.Close() })
	go func() { _ = member.Run(n.ctx) }()
	return member
}

func (n moderatedNetwork) suspendMember(member *client.Client) {
	n.Helper()
	testutil.RequireValue(n.admin.TakeAction(n.ctx, &hushpb.TakeActionRequest{Action: hushpb.Action_ACTION_SUSPEND, Member: member.GetProfile().Member}))
	nodetest.WaitUntil(n, "the entry refuses the member", func() bool { return member.GetStatus().IsSuspended })
}

// checkRecovery calls loseAndRecover with an open case, a closed case, a suspended member and one who has only joined.
func (n moderatedNetwork) checkRecovery(closedCaseState hushpb.CaseState, loseAndRecover func()) {
	openMessageID, openCaseID := n.reportNewMessage()
	closedMessageID, closedCaseID := n.reportNewMessage()
	testutil.RequireValue(n.admin.TakeAction(n.ctx, &hushpb.TakeActionRequest{Action: hushpb.Action_ACTION_DISMISS, CaseIds: []string{closedCaseID}}))
	n.waitForResolution(closedMessageID, "dismissed")
	joined, suspended := n.joinMember(), n.joinMember()
	n.suspendMember(suspended)

	loseAndRecover()
	testutil.PanicOnError(n.cluster.WaitReady(n.ctx))

	for id, expected := range map[string]hushpb.CaseState{openCaseID: hushpb.CaseState_CASE_STATE_OPEN, closedCaseID: closedCaseState} {
		var detail *hushpb.CaseDetail
		nodetest.WaitUntil(n, "the case exists", func() bool {
			detail, _ = n.admin.GetCase(n.ctx, &hushpb.GetCaseRequest{Id: id})
			return detail != nil
		})
		if detail.Case.State != expected || detail.Case.Message.Sender != n.sender.GetProfile().Member {
			n.Fatalf("the case is %v, expected %v and the sender's fingerprint", detail.Case, expected)
		}
	}
	nodetest.WaitUntil(n, "moderation lists the suspension", func() bool {
		request := &hushpb.ListSuspendedRequest{MemberPrefix: suspended.GetProfile().Member}
		return len(testutil.RequireValue(n.admin.ListSuspended(n.ctx, request)).Members) == 1
	})
	testutil.RequireValue(n.admin.TakeAction(n.ctx, &hushpb.TakeActionRequest{Action: hushpb.Action_ACTION_WARN, CaseIds: []string{openCaseID}}))
	n.waitForResolution(openMessageID, "warned")
	n.waitForResolution(closedMessageID, "dismissed")
	n.suspendMember(joined)
	if !suspended.GetStatus().IsSuspended {
		n.Error("the recovery reinstated a member")
	}
}

func TestModerationRecoveryKeepsCasesAndSanctions(t *testing.T) {
	for _, shardCount := range []int{1, 2} {
		t.Run(fmt.Sprint(shardCount, " shards"), func(t *testing.T) {
			n := newFixture(t).startModeratedNetwork(shardCount)
			cluster, names := n.cluster, n.cluster.Store.Topology(directory.Moderation).Control
			directoryFlag, backupPath := "--dir="+string(cluster.Deployment), filepath.Join(t.TempDir(), "opening-keys.age")
			n.runCommand("operator", "export-keys", directoryFlag, backupPath)
			restartWith := func(change func(name string)) {
				for _, name := range names {
					testutil.PanicOnError(cluster.KillNode(name))
				}
				for _, name := range names {
					change(name)
				}
				testutil.PanicOnError(cluster.Start(names...))
			}
			copyDisks := func(source, destination string) {
				restartWith(func(name string) {
					testutil.PanicOnError(os.RemoveAll(filepath.Join(destination, name)))
					testutil.PanicOnError(os.CopyFS(filepath.Join(destination, name), os.DirFS(filepath.Join(source, name))))
				})
			}

			t.Log("one survivor")
			n.checkRecovery(hushpb.CaseState_CASE_STATE_CLOSED, func() {
				stateFlag := "--keep-state"
				restartWith(func(name string) {
					n.runCommand("node", "bootstrap", "--config", cluster.Deployment.GetNodeConfigPath(name),
						"--data-dir", cluster.GetDataDirectory(name), "--incarnation", "2", stateFlag)
					stateFlag = "--discard-state"
				})
			})

			// The remaining procedures lose closures, so those cases are open again.
			t.Log("rollback of every disk")
			dataRoot, oldDisks := filepath.Dir(cluster.GetDataDirectory(names[0])), t.TempDir()
			copyDisks(dataRoot, oldDisks)
			n.checkRecovery(hushpb.CaseState_CASE_STATE_OPEN, func() { copyDisks(oldDisks, dataRoot) })

			t.Log("loss of every disk")
			n.checkRecovery(hushpb.CaseState_CASE_STATE_OPEN, func() {
				wipeDisks(cluster, directory.Moderation)
				testutil.PanicOnError(cluster.Rebootstrap(directory.Moderation, "", 3))
				n.runCommand("operator", "import-keys", directoryFlag, backupPath)
			})
			n.joinMember()
		})
	}
}
