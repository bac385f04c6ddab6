package moderation_test

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/app/modclient"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
)

const (
	day         = 24 * time.Hour
	testTimeout = 5 * time.Minute
)

// testCluster is a running network and the administrator's client.
type testCluster struct {
	*nodetest.Cluster
	t     testing.TB
	ctx   context.Context
	admin *modclient.Client
}

func startCluster(t testing.TB, options nodetest.Options) *testCluster {
	if options.ReplicatedOperators == nil {
		options.ReplicatedOperators = nodetest.ReplicateUnderRace(directory.Moderation)
	}
	cluster := nodetest.Start(t, options)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	c := &testCluster{Cluster: cluster, t: t, ctx: ctx}
	c.admin = c.connectModerator(modclient.NewCredential(c.Store, modclient.DeriveAdminToken(c.IdentityKeys[directory.Moderation])))
	return c
}

func (c *testCluster) connectModerator(credential modclient.Credential) *modclient.Client {
	client, err := modclient.New(credential)
	testutil.RequireNoError(c.t, err)
	c.t.Cleanup(func() { client.Close() })
	return client
}

func (c *testCluster) listCases() []*hushpb.Case {
	c.t.Helper()
	response, err := c.admin.ListCases(c.ctx, &hushpb.ListCasesRequest{Page: &hushpb.Page{Size: 1000}})
	testutil.RequireNoError(c.t, err)
	return response.Cases
}

func (c *testCluster) createInvite(useLimit int) string {
	c.t.Helper()
	response, err := c.admin.CreateInvite(c.ctx, &hushpb.CreateInviteRequest{UseLimit: uint64(useLimit)})
	testutil.RequireNoError(c.t, err)
	return response.Code
}

func (c *testCluster) takeAction(action hushpb.Action, caseID string) {
	c.t.Helper()
	_, err := c.admin.TakeAction(c.ctx, &hushpb.TakeActionRequest{Action: action, CaseIds: []string{caseID}})
	testutil.RequireNoError(c.t, err)
}

func (c *testCluster) expectVerdict(report []byte, expected franking.Verdict) {
	c.t.Helper()
	response, err := c.admin.VerifyReport(c.ctx, &hushpb.VerifyReportRequest{Report: report})
	if err != nil || franking.Verdict(response.Verdict) != expected {
		c.t.Fatalf("VerifyReport = %v, %v; expected %v", franking.Verdict(response.GetVerdict()), err, expected)
	}
}

func (c *testCluster) stopOperator(operator directory.Operator) {
	for _, name := range c.ListNodes(operator) {
		c.StopNode(name)
	}
}

func (c *testCluster) startOperator(operator directory.Operator) {
	for _, name := range c.ListNodes(operator) {
		c.StartNode(name)
	}
}

// saveDisks copies the disks of moderation, which must be stopped, and returns the copies' directory.
func (c *testCluster) saveDisks() string {
	copies := c.t.TempDir()
	for _, name := range c.ListNodes(directory.Moderation) {
		testutil.RequireNoError(c.t, os.CopyFS(filepath.Join(copies, name), os.DirFS(c.GetDataDirectory(name))))
	}
	return copies
}

// rollBack restarts every moderation node from its disk in copies.
func (c *testCluster) rollBack(copies string) {
	c.stopOperator(directory.Moderation)
	for _, name := range c.ListNodes(directory.Moderation) {
		testutil.RequireNoError(c.t, os.RemoveAll(c.GetDataDirectory(name)))
		testutil.RequireNoError(c.t, os.CopyFS(c.GetDataDirectory(name), os.DirFS(filepath.Join(copies, name))))
	}
	c.startOperator(directory.Moderation)
}
