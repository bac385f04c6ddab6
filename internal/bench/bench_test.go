package bench

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"hushmarket.example/hush/internal/app/modclient"
	"hushmarket.example/hush/internal/bench/history"
	"hushmarket.example/hush/internal/bench/summary"
	"hushmarket.example/hush/internal/bench/workload"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/node/server"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
)

// runTwoSlices runs smoke.toml without its faults, and requires every read and no violation.
func runTwoSlices(t *testing.T, overrides ...string) *summary.Summary {
	text, err := os.ReadFile("../../workloads/smoke.toml")
	testutil.RequireNoError(t, err)
	load, err := workload.Parse(string(text), append(overrides, "fault = []", "phase = [{duration = '4s', rate = 20}]")...)
	testutil.RequireNoError(t, err)
	cluster := nodetest.Start(t, nodetest.Options{BuildRoles: server.BuildRoles, IsUnreplicated: true})
	cluster.WaitReady()
	console, err := modclient.New(modclient.NewCredential(cluster.Store, modclient.DeriveAdminToken(cluster.IdentityKeys[directory.Moderation])))
	testutil.RequireNoError(t, err)
	defer console.Close()
	invitation, err := console.CreateInvite(t.Context(), &hushpb.CreateInviteRequest{UseLimit: 100})
	testutil.RequireNoError(t, err)

	var running errgroup.Group
	var paths []string
	expectedReadCount := 0
	for index := range 2 {
		plan, err := load.BuildPlan(workload.Slice{Index: index, Count: 2})
		testutil.RequireNoError(t, err)
		for _, send := range plan.Sends {
			expectedReadCount += len(plan.ListRecipients(send))
		}
		file, err := os.Create(filepath.Join(t.TempDir(), fmt.Sprint(index)))
		testutil.RequireNoError(t, err)
		defer file.Close()
		paths = append(paths, file.Name())
		running.Go(func() error {
			// Both slices are late for WarmupStart.
			return Run(t.Context(), Options{Plan: plan, InviteCode: invitation.Code, Console: console, WarmupStart: time.Now(), History: file, Progress: t.Output()})
		})
	}
	testutil.RequireNoError(t, running.Wait())

	result, err := summary.SummarizeFiles(paths)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, result.WriteText(t.Output()))
	if result.ViolationCount != 0 || result.Messages["read"] != expectedReadCount {
		t.Errorf("%d violations and %d reads, expected 0 and %d", result.ViolationCount, result.Messages["read"], expectedReadCount)
	}
	return result
}

func TestEveryMemberEndsWithTheLastEditsAndResponses(t *testing.T) {
	result := runTwoSlices(t, "keep_histories = true", "modifications = {edit_share = 0.3, response_share = 0.3}", "members.background_share = 0.0")
	for _, eventType := range []history.Type{history.TypeEdit, history.TypeResponse, history.TypeView, history.TypeCaughtUp} {
		if result.Checked[eventType] == 0 {
			t.Errorf("no %s event was checked", eventType)
		}
	}
}

func TestTwoSlicesShareAnInvite(t *testing.T) {
	result := runTwoSlices(t)
	for _, expected := range []string{"sampled/verified", "genuine/verified", "replayed/verified", "forged/rejected", "altered/rejected"} {
		if result.Verdicts[expected] == 0 {
			t.Errorf("no report is %s", expected)
		}
	}
}
