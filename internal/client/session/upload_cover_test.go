package session

import (
	"context"
	"crypto/ed25519"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"hushmarket.example/hush/internal/app/modclient"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/node/server"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
)

func TestCoverRateIsTheSameOnAPhone(t *testing.T) {
	const dayCount = 2000
	for name, checksPerDay := range map[string]int{"computer": 1440, "phone": 40} {
		random, uploadCount := rand.New(rand.NewPCG(1, 2)), 0
		var dueTime time.Time
		for check := range dayCount * checksPerDay {
			var isDue bool
			now := time.Unix(int64(check)*86_400/int64(checksPerDay), 0)
			if dueTime, isDue = advanceDueTime(dueTime, now, 12*time.Hour, random.ExpFloat64()); isDue {
				uploadCount++
			}
		}
		if rate := float64(uploadCount) / dayCount; rate < 1.9 || rate > 2.1 {
			t.Errorf("a %s sends %.2f cover uploads a day, expected 2", name, rate)
		}
	}
	now := time.Unix(1e9, 0)
	if next, isDue := advanceDueTime(now.AddDate(0, -1, 0), now, 12*time.Hour, 1); !isDue || !next.Equal(now.Add(-12*time.Hour)) {
		t.Errorf("after a month's absence the next due time is %v, expected 12 hours before %v", next, now)
	}
	if next, _ := advanceDueTime(now.AddDate(1, 0, 0), now, 12*time.Hour, 1); !next.Equal(now.Add(12 * time.Hour)) {
		t.Errorf("a due time from a wrong clock became %v, expected 12 hours after %v", next, now)
	}
}

func TestDueCoverUploadCrossesTheChainAndStoresNothing(t *testing.T) {
	testDueCoverUpload(t, false, time.Minute)
}

// A member with Data saver is never in the foreground, and the copy of a reported file needs a cover upload.
func TestOverdueCoverUploadLeavesInTheBackground(t *testing.T) {
	testDueCoverUpload(t, true, 25*time.Hour)
}

func testDueCoverUpload(t *testing.T, isBackground bool, lag time.Duration) {
	cluster := nodetest.Start(t, nodetest.Options{BuildRoles: server.BuildRoles, IsUnreplicated: true})
	cluster.WaitReady()
	console, err := modclient.New(modclient.NewCredential(cluster.Store, modclient.DeriveAdminToken(cluster.IdentityKeys[directory.Moderation])))
	testutil.RequireNoError(t, err)
	defer console.Close()
	invitation := testutil.RequireValue(console.CreateInvite(t.Context(), &hushpb.CreateInviteRequest{UseLimit: 1}))
	config := Config{Shared: NewShared(), IsBackground: isBackground}
	_, config.MemberKey, _ = ed25519.GenerateKey(nil)
	config.Membership = testutil.RequireValue(Join(t.Context(), config.Shared, invitation.Code, config.MemberKey))
	session, _ := runRecordedSession(t, config, func(uint64) []Slot { return nil })

	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	dueTime, saved := time.Now().Add(-lag), make(chan time.Time, 16)
	schedule := CoverSchedule{DueTime: dueTime, meanDelay: 10 * time.Millisecond}
	schedule.SaveDueTime = func(next time.Time) error { return recordValue(saved, next) }
	running.Go(func() { _ = session.SendCoverUploads(ctx, schedule) })
	if next := testutil.ReceiveValue(t, saved); !next.After(dueTime) {
		t.Errorf("the saved due time is %v, expected one after %v", next, dueTime)
	}
	nodetest.WaitUntil(t, "the entry answers the cover", func() bool {
		return cluster.SumMetric(directory.Entry, "hush_upload_lane_submissions_total", "answered") > 0
	})
	peeledCount := cluster.SumMetric(directory.Exit, "hush_upload_mix_onions_total", "")
	if storedCount := cluster.SumMetric(directory.Mailbox, "hush_chunk_store_chunks", ""); peeledCount < 1 || storedCount != 0 {
		t.Errorf("the exit peeled %v onions and %v chunks are stored, expected some and none", peeledCount, storedCount)
	}
}
