package moderation_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/app/modclient"
	"hushmarket.example/hush/internal/node/daemon"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/node/server"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/role/moderation/keyring"
	"hushmarket.example/hush/internal/testutil"
)

// wipeModeration restarts every moderation node with an empty disk, as the group of the given generation.
func (c *testCluster) wipeModeration(generation uint64) {
	c.stopOperator(directory.Moderation)
	for _, name := range c.ListNodes(directory.Moderation) {
		testutil.RequireNoError(c.t, os.RemoveAll(c.GetDataDirectory(name)))
		testutil.RequireNoError(c.t, role.ControlGroup.Bootstrap(c.Store.Topology(directory.Moderation), name, c.GetDataDirectory(name), generation))
	}
	c.startOperator(directory.Moderation)
}

func TestOneKeyBackupSurvivesRepeatedLosses(t *testing.T) {
	t.Parallel()
	c := startConversation(t)
	backup := testutil.RequireValue(c.admin.ExportKeys(c.ctx, nil))
	conversationID := testutil.RequireValue(c.sender.ListConversations())[0].ID
	reports := [][]byte{c.report}
	addReportAt := func(offset time.Duration) {
		c.advanceClock(offset)
		reports = append(reports, testutil.RequireValue(c.recipient.ExportReport(c.sendText(c.sender, c.recipient, conversationID, "a later threat"))))
	}

	c.wipeModeration(2)
	testutil.RequireValue(c.admin.ImportKeys(c.ctx, backup))
	addReportAt(6 * day)
	c.wipeModeration(3) // This group issues directories, and is lost before any import.
	addReportAt(12 * day)
	c.wipeModeration(4)
	testutil.RequireValue(c.admin.ImportKeys(c.ctx, backup))
	for _, report := range reports {
		c.expectVerdict(report, franking.VerdictVerified)
	}
	c.joinMember()
}

func TestLateKeyImportRebuildsATimelyCase(t *testing.T) {
	t.Parallel()
	c := startConversation(t)
	backup := testutil.RequireValue(c.admin.ExportKeys(c.ctx, nil))
	c.advanceClock(29 * day)
	c.waitForVerdict(c.submitReport(), franking.VerdictVerified)
	c.endReportWindow()
	c.wipeModeration(2)
	nodetest.WaitUntil(t, "the empty group has erased epoch 0", func() bool {
		return testutil.RequireValue(keyring.ParseBackup(testutil.RequireValue(c.admin.ExportKeys(c.ctx, nil)).Code))[0].Epoch > 0
	})

	testutil.RequireValue(c.admin.ImportKeys(c.ctx, backup))
	nodetest.WaitUntil(t, "the case is rebuilt", func() bool { return len(c.listCases()) == 1 })
	importedKey := testutil.RequireValue(keyring.ParseBackup(backup.Code))[0].ChainKey
	nodetest.WaitUntil(t, "the imported key is erased", func() bool { return !c.isOnModerationDisks(importedKey) })
}

func TestRollbackToBeforeARecoveryRestoresItsKeys(t *testing.T) {
	t.Parallel()
	c := startConversation(t)
	backup := testutil.RequireValue(c.admin.ExportKeys(c.ctx, nil))
	c.stopOperator(directory.Moderation)
	oldDisks := c.saveDisks()
	c.wipeModeration(2)
	testutil.RequireValue(c.admin.ImportKeys(c.ctx, backup))
	c.advanceClock(6 * day)
	conversationID := testutil.RequireValue(c.sender.ListConversations())[0].ID
	report := testutil.RequireValue(c.recipient.ExportReport(c.sendText(c.sender, c.recipient, conversationID, "a later threat")))

	c.rollBack(oldDisks)
	c.expectVerdict(report, franking.VerdictVerified)
}

func TestBackupFromAfterTheErasureRebuildsAnUnresolvedCase(t *testing.T) {
	t.Parallel()
	c := startConversation(t)
	c.advanceClock(29 * day)
	c.waitForVerdict(c.submitReport(), franking.VerdictVerified)
	expectedSender := c.listCases()[0].Message.Sender
	c.endReportWindow()
	var backup *hushpb.KeyBackup
	nodetest.WaitUntil(t, "epoch 0 is erased", func() bool {
		backup = testutil.RequireValue(c.admin.ExportKeys(c.ctx, nil))
		return testutil.RequireValue(keyring.ParseBackup(backup.Code))[0].Epoch > 0
	})

	// These senders exceed one console request.
	senders := testutil.RequireValue(keyring.ParseCaseSenders(backup.Code))
	for index := range 5000 {
		senders = append(senders, &hushpb.CaseSender{CaseId: fmt.Appendf(nil, "%016d", index), MemberKey: make([]byte, 32)})
	}
	backup.Code = keyring.AppendCaseSenders(keyring.EncodeBackup(testutil.RequireValue(keyring.ParseBackup(backup.Code))...), senders)

	c.wipeModeration(2)
	testutil.RequireValue(c.admin.ImportKeys(c.ctx, backup))
	nodetest.WaitUntil(t, "the case is rebuilt", func() bool { return len(c.listCases()) == 1 })
	if sender := c.listCases()[0].Message.Sender; sender != expectedSender {
		t.Errorf("the rebuilt case has the sender %q, expected %q", sender, expectedSender)
	}
	c.expectVerdict(c.report, franking.VerdictExpired)
}

func TestStatusNamesLostKeysUntilTheirImport(t *testing.T) {
	t.Parallel()
	c := startConversation(t)
	backup := testutil.RequireValue(c.admin.ExportKeys(c.ctx, nil))
	c.wipeModeration(2)
	node := c.GetNode(c.ListNodes(directory.Moderation)[0])
	nodetest.WaitUntil(t, "the status names the lost keys", func() bool { return strings.Contains(node.GetStatus().RoleProblem, "import-keys") })
	reportUnixMs := uint64(time.Now().UnixMilli())
	c.submitReport()
	nodetest.WaitUntil(t, "the intake has passed the unreadable report", func() bool {
		chart, _ := c.admin.GetIntakeChart(c.ctx, new(hushpb.GetIntakeChartRequest))
		return slices.ContainsFunc(chart.GetIntervals(), func(interval *hushpb.IntakeInterval) bool { return interval.Counts[0] > 0 })
	})
	isAnswered := func() bool { return testutil.RequireValue(c.admin.GetSummary(c.ctx, nil)).IntakeUnixMs > reportUnixMs }
	if isAnswered() {
		t.Error("the summary counts a report without a case as answered")
	}
	testutil.RequireValue(c.admin.ImportKeys(c.ctx, backup))
	nodetest.WaitUntil(t, "the status has no problem", func() bool { return node.GetStatus().RoleProblem == "" })
	nodetest.WaitUntil(t, "the summary counts the report as answered", isAnswered)
}

func TestBackupIsImportedAfterTheLossOfEveryServer(t *testing.T) {
	t.Parallel()
	c := &conversation{testCluster: startCluster(t, nodetest.Options{BuildRoles: server.BuildRoles, IsUnreplicated: true})}
	backup := testutil.RequireValue(c.admin.ExportKeys(c.ctx, nil))
	c.wipeEveryServer()
	foreign := keyring.EncodeNetworkBackup(&hushpb.Keyring{NetworkId: make([]byte, 32), Ratchets: []*hushpb.Ratchet{keyring.GenerateRatchet()}})
	if _, err := c.admin.ImportKeys(c.ctx, &hushpb.KeyBackup{Code: foreign, IsForced: true}); !strings.Contains(fmt.Sprint(err), "another network") {
		t.Errorf("the import of another network's backup returned %v", err)
	}
	testutil.RequireValue(c.admin.ImportKeys(c.ctx, backup))
	testutil.RequireValue(c.admin.ImportKeys(c.ctx, &hushpb.KeyBackup{Code: keyring.EncodeBackup(keyring.GenerateRatchet()), IsForced: true}))
	if count := len(testutil.RequireValue(keyring.ParseBackup(testutil.RequireValue(c.admin.ExportKeys(c.ctx, nil)).Code))); count != 3 {
		t.Errorf("moderation holds %d ratchets, expected its own and two imported ones", count)
	}
}

// wipeEveryServer restarts an unreplicated network with empty disks.
func (c *testCluster) wipeEveryServer() {
	for _, operator := range directory.Operators {
		c.stopOperator(operator)
	}
	for _, operator := range directory.Operators {
		topology, name := c.Store.Topology(operator), c.ListNodes(operator)[0]
		testutil.RequireNoError(c.t, os.RemoveAll(c.GetDataDirectory(name)))
		for _, group := range role.ListGroups(topology, name) {
			testutil.RequireNoError(c.t, group.Bootstrap(topology, name, c.GetDataDirectory(name), 2))
		}
		c.startOperator(operator)
	}
}

func TestBackupDerivesTheKeysFromAfterTheLossOfEveryServer(t *testing.T) {
	t.Parallel()
	c := &conversation{testCluster: startCluster(t, nodetest.Options{BuildRoles: server.BuildRoles, IsUnreplicated: true})}
	backup := testutil.RequireValue(c.admin.ExportKeys(c.ctx, nil))
	c.wipeEveryServer()
	c.WaitReady()
	store, epochRounds := c.GetNodeStore("moderation-1"), c.Network.Parameters.EpochRounds
	nodetest.WaitUntil(t, "epoch 1 has a directory", func() bool { return store.FindNewestDirectory(epochRounds) != nil })
	c.advanceClock(day)
	c.setModerationOffset(day)
	testutil.RequireValue(c.admin.ImportKeys(c.ctx, backup))
	isDerived := func(epoch uint64) bool {
		recovered := keyring.RecoverRatchets(testutil.RequireValue(keyring.ParseBackup(backup.Code)), store.ListAllDirectories())
		return keyring.NewCache(recovered).HasKeys(store.FindNewestDirectory(epoch * epochRounds))
	}
	nodetest.WaitUntil(t, "the backup derives the keys of the past and the current epoch", func() bool { return isDerived(0) && isDerived(1) })
}

func TestStartErasesTheSeedOfAKilledBootstrap(t *testing.T) {
	t.Parallel()
	c := &conversation{testCluster: startCluster(t, nodetest.Options{BuildRoles: server.BuildRoles, IsUnreplicated: true})}
	c.stopOperator(directory.Moderation)
	seed := []byte(keyring.EncodeBackup(keyring.GenerateRatchet()))
	path := filepath.Join(c.GetDataDirectory("moderation-1"), "opening-key-seed.123.tmp")
	testutil.RequireNoError(t, os.WriteFile(path, seed, 0o600))
	c.startOperator(directory.Moderation)
	testutil.RequireValue(c.admin.ExportKeys(c.ctx, nil))
	if !testutil.PollUntil(20*time.Second, 20*time.Millisecond, func() bool { return !c.isOnModerationDisks(seed) }) {
		t.Error("the temporary seed file outlasts the start")
	}
}

// bootstrapNode takes the documented step for a stopped node whose groups have lost their disks.
func (c *testCluster) bootstrapNode(operator directory.Operator, nodeName string, isSurvivor bool) {
	if !isSurvivor {
		testutil.RequireNoError(c.t, os.RemoveAll(c.GetDataDirectory(nodeName)))
	}
	options := daemon.BootstrapOptions{Incarnation: 2, KeepState: isSurvivor, DiscardState: !isSurvivor}
	testutil.RequireNoError(c.t, daemon.Bootstrap(c.Store.Topology(operator), nodeName, c.GetDataDirectory(nodeName), options))
}

func (c *testCluster) expectLostKeys(expected bool) *hushpb.KeyBackup {
	c.t.Helper()
	backup := testutil.RequireValue(c.admin.ExportKeys(c.ctx, nil))
	if backup.IsIncomplete != expected {
		c.t.Fatalf("the backup's is_incomplete is %t, expected %t", backup.IsIncomplete, expected)
	}
	for _, name := range c.ListNodes(directory.Moderation) {
		nodetest.WaitUntil(c.t, "the status of "+name+" agrees", func() bool {
			return strings.Contains(c.GetNode(name).GetStatus().RoleProblem, "import-keys") == expected
		})
	}
	return backup
}

func (c *testCluster) recoverEveryServer() {
	for _, operator := range directory.Operators {
		c.stopOperator(operator)
	}
	for _, operator := range directory.Operators {
		for _, name := range c.ListNodes(operator) {
			c.bootstrapNode(operator, name, false)
		}
		c.startOperator(operator)
	}
}

func TestStatusNamesLostKeysAfterTheLossOfEveryServer(t *testing.T) {
	t.Parallel()
	c := startCluster(t, nodetest.Options{BuildRoles: server.BuildRoles, IsUnreplicated: true})
	backup := c.expectLostKeys(false)
	c.recoverEveryServer()
	testutil.RequireValue(c.admin.ImportKeys(c.ctx, c.expectLostKeys(true))) // That backup has only the new keys.
	c.stopOperator(directory.Moderation)
	c.startOperator(directory.Moderation)
	c.expectLostKeys(true)
	testutil.RequireValue(c.admin.ImportKeys(c.ctx, backup))
	c.expectLostKeys(false)
}

func TestStatusNamesNoLostKeysAfterTheirExpiry(t *testing.T) {
	t.Parallel()
	c := startCluster(t, nodetest.Options{BuildRoles: server.BuildRoles, IsUnreplicated: true})
	c.recoverEveryServer()
	c.expectLostKeys(true)
	c.SetClockOffset(45 * day)
	nodetest.WaitUntil(t, "the lost keys have expired", func() bool { return c.GetNode("moderation-1").GetStatus().RoleProblem == "" })
	c.expectLostKeys(false)
}

func TestStatusNamesNoLostKeysWithASurvivor(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, nodetest.Options{BuildRoles: server.BuildRoles, ReplicatedOperators: []directory.Operator{directory.Moderation}})
	c := &testCluster{Cluster: cluster, t: t, ctx: t.Context()}
	c.admin = c.connectModerator(modclient.NewCredential(c.Store, modclient.DeriveAdminToken(c.IdentityKeys[directory.Moderation])))
	c.expectLostKeys(false)
	nodetest.WaitUntil(t, "moderation-1 has the keys", func() bool {
		return c.GetMetric("moderation-1", "hush_replica_commit_index", role.ControlGroup.Name) > 15
	})
	c.stopOperator(directory.Moderation)
	for index, name := range c.ListNodes(directory.Moderation) {
		c.bootstrapNode(directory.Moderation, name, index == 0)
	}
	c.startOperator(directory.Moderation)
	c.WaitReady()
	c.expectLostKeys(false)
}

func TestIncompleteBackupDoesNotClearTheLostKeys(t *testing.T) {
	t.Parallel()
	c := startCluster(t, nodetest.Options{BuildRoles: server.BuildRoles, IsUnreplicated: true})
	complete := c.expectLostKeys(false)
	c.recoverEveryServer()
	incomplete := c.expectLostKeys(true)
	c.recoverEveryServer()
	testutil.RequireValue(c.admin.ImportKeys(c.ctx, &hushpb.KeyBackup{Code: incomplete.Code}))
	c.expectLostKeys(true)
	testutil.RequireValue(c.admin.ImportKeys(c.ctx, complete))
	c.expectLostKeys(false)
}
