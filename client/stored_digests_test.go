package client

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

// countReadsOfMissedVersions returns the reads of a member on low who returns after dayCount days to versionCount removals.
// With isInterrupted, its first run ends after the digests.
func countReadsOfMissedVersions(t *testing.T, dayCount, versionCount int, isInterrupted bool) int {
	s := newSimulation(t)
	admin, reader := s.addMember("Admin"), s.addMember("Reader")
	removed := s.addOfflineClients(versionCount)
	id := testutil.RequireValue(introduceGroup("Tenants", admin.Client, append(slices.Clone(removed), reader.Client)))
	s.runUntilIdle()
	reader.isOffline = true
	for index := range versionCount {
		testutil.PanicOnError(admin.RemoveGroupMember(id, removed[index].GetProfile().Member))
		s.runUntilIdle()
		admin.sendText(id, fmt.Sprint("post ", index))
		s.skipDaysWithExpiry(1)
	}
	for range (dayCount - versionCount) / 4 {
		s.skipDaysWithExpiry(4)
	}
	admin.sendText(id, "newest")
	s.runUntilIdle()
	reader.hasLowDataFrames = true
	if s.returnOnLowData(reader, time.Hour, 1); isInterrupted {
		s.restartMember(reader)
		s.reconnectMember(reader)
		reader.slotCount = 1
	}
	s.runUntilIdle()
	s.runRound()
	if dayCount < 30 {
		s.expectTexts(reader, id, admin.listTexts(id)...)
	}
	s.expectShownText(reader, id, "newest")
	expectEqual(t, "count of stored digests", len(reader.env.DB.ListKeys(schema.TableDigests.BuildKey())), 0)
	return reader.operationCount[onion.OperationRead]
}

func TestInterruptedCatchUpProbesOnlyTheLastDaysOfEachVersion(t *testing.T) {
	const versionCount, channelCount, probedDayCount = 4, 4, 2
	for _, dayCount := range []int{12, 40} {
		t.Run(fmt.Sprint(dayCount), func(t *testing.T) {
			t.Parallel()
			maxCount := countReadsOfMissedVersions(t, dayCount, versionCount, false) + versionCount*channelCount*probedDayCount
			if count := countReadsOfMissedVersions(t, dayCount, versionCount, true); count > maxCount {
				t.Errorf("the interrupted catch-up took %d reads, expected at most %d", count, maxCount)
			}
		})
	}
}
