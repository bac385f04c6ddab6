package session

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

func TestScheduleRateIsLimitedByTheAllowance(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		mode := rapid.IntRange(0, 2).Draw(t, "mode")
		rates := directory.Schedule{ForegroundSlots: 2, SlotLimit: 16, BackgroundRounds: 64, DayRounds: 1024}
		tested := schedule{Schedule: rates, roundInterval: testRoundInterval, isBackground: mode == 0, allowance: rapid.Uint32Range(1, directory.MaxSlotAllowance).Draw(t, "allowance"), phase: rapid.Uint32().Draw(t, "phase")}
		if mode == 2 {
			tested.boostEnd = 1
		}
		firstRound, slotCount := rapid.Uint64Max(1<<40).Draw(t, "firstRound"), 0
		for offset := range uint64(64 * directory.AllowanceRounds) {
			slotCount += tested.takeSlots(firstRound+offset, 0)
		}
		if expected := min([]int{64, 128, 1024}[mode], int(tested.allowance)) * []int{1, 64, 64}[mode]; slotCount != expected {
			t.Fatalf("slot count is %d, expected %d", slotCount, expected)
		}
	})
}

func TestClockErrorIsWithinTheLastRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		drawDuration := func(label string, limit time.Duration) time.Duration {
			return time.Duration(rapid.Int64Range(0, int64(limit)).Draw(t, label))
		}
		var clock entryClock
		var now, offset time.Duration
		for range 20 {
			if rapid.IntRange(0, 4).Draw(t, "jump") == 0 {
				offset = drawDuration("offset", 1000*time.Hour)
			}
			sent := now + drawDuration("gap", time.Minute)
			answered := sent + drawDuration("uplink", time.Second)
			now = answered + drawDuration("downlink", time.Second)
			clock.addSample(int64(answered+offset), sent, now)
			if deviation := (clock.estimateOffset() - offset).Abs(); deviation > now-sent {
				t.Fatalf("error is %v after a round trip of %v", deviation, now-sent)
			}
		}
	})
}

func TestCacheRejectsAlteredPayload(t *testing.T) {
	entry := startFakeEntry(t)
	var cache documentCache[*hushpb.Decision]
	genuine := entry.signDocument(directory.Mailbox, &hushpb.Decision{Round: 5, Committed: true})
	_, err := cache.verifyDocument(entry.network, genuine, parseDecision)
	testutil.RequireNoError(t, err)
	altered := &hushpb.Signed{Payload: hushpb.Marshal(&hushpb.Decision{Round: 5}), Signature: genuine.Signature}
	for _, signed := range []*hushpb.Signed{altered, nil} {
		if _, err := cache.verifyDocument(entry.network, signed, parseDecision); err == nil {
			t.Errorf("accepted %v", signed)
		}
	}
}

func FuzzParseIndex(f *testing.F) {
	entry := startFakeEntry(f)
	f.Add(hushpb.Marshal(&hushpb.Index{FirstRound: 3, LastRound: 9, HintCounts: []uint32{1, 0}, Hints: []byte("1234")}))
	f.Add(hushpb.Marshal(&hushpb.Index{FirstRound: 3, LastRound: 4, HintCounts: []uint32{1, 0, 0}, Hints: []byte("1234")}))
	f.Fuzz(func(t *testing.T, payload []byte) {
		document, err := hushpb.Unmarshal[hushpb.Index](payload)
		if err != nil {
			return
		}
		index, err := parseIndex(entry.network, entry.signDocument(directory.Mailbox, document))
		if err != nil {
			return
		}
		for _, hints := range index.Rounds {
			if hints.Round < index.FirstRound || hints.Round > index.LastRound || len(hints.Hints)%onion.HintSize != 0 {
				t.Fatalf("accepted %+v", index)
			}
		}
	})
}
