package session

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

const photoSlotCount = 12

var fastLink = linkModel{kbits: 20_000, roundTrip: 90 * time.Millisecond}

// checkPhotoUpload bounds the time, the bytes as a multiple of the chunks', and the 95th percentile of the write slots' wait.
func checkPhotoUpload(t *testing.T, link linkModel, timeout time.Duration, maxOverhead float64, maxTextDelay time.Duration) {
	t.Run(fmt.Sprintf("%+v", link), func(t *testing.T) {
		t.Parallel()
		simulateUploads(t, link, 1, func(t *testing.T, s *uploadSimulation) {
			testutil.RequireNoError(t, waitForUpload(t, s.startUpload(Upload{Operations: buildChunks(photoSlotCount)}), timeout))
			s.mutex.Lock()
			defer s.mutex.Unlock()
			if limit := int(maxOverhead * photoSlotCount * onion.ChunkSize); s.sentSize > limit || len(s.operations) < photoSlotCount {
				t.Errorf("%d bytes carried %d chunks, expected at most %d for %d", s.sentSize, len(s.operations), limit, photoSlotCount)
			}
			if delay := slices.Sorted(slices.Values(s.textDelays))[len(s.textDelays)*95/100]; delay > maxTextDelay {
				t.Errorf("95%% of the write slots waited up to %v, expected %v", delay, maxTextDelay)
			}
		})
	})
}

func TestChunksOfALongRoundTripArriveWhileTheirRoundIsAdmitted(t *testing.T) {
	t.Parallel()
	for _, roundTrip := range []time.Duration{90 * time.Millisecond, 600 * time.Millisecond, 2 * time.Second, 3 * time.Second, 5 * time.Second} {
		checkPhotoUpload(t, linkModel{kbits: 20_000, roundTrip: roundTrip}, 2*time.Second+11*roundTrip, 1.1, 50*time.Millisecond)
	}
	checkPhotoUpload(t, linkModel{kbits: 1000, roundTrip: 2 * time.Second, jitter: 500 * time.Millisecond, lossRate: 0.02}, 3*time.Minute, 1.6, time.Second)
}

func TestUploadShrinksToWhatASlowUplinkCarries(t *testing.T) {
	t.Parallel()
	const roundTrip = 90 * time.Millisecond
	checkPhotoUpload(t, linkModel{kbits: 256, roundTrip: roundTrip}, 15*time.Second, 1.15, 400*time.Millisecond)
	checkPhotoUpload(t, linkModel{kbits: 64, roundTrip: roundTrip}, 50*time.Second, 1.25, 750*time.Millisecond)
	checkPhotoUpload(t, linkModel{kbits: 32, roundTrip: roundTrip}, 2*time.Minute, 1.35, 750*time.Millisecond)
	checkPhotoUpload(t, linkModel{kbits: 32, roundTrip: roundTrip, burstSize: 32_000}, 2*time.Minute, 1.7, 3*time.Second)
	checkPhotoUpload(t, linkModel{kbits: 32, roundTrip: 5 * time.Second}, 3*time.Minute, 1.45, 1500*time.Millisecond)
	checkPhotoUpload(t, linkModel{kbits: 20_000, roundTrip: roundTrip, lossRate: 0.3}, 30*time.Second, 1.5, 50*time.Millisecond)
}

func TestUplinkWithoutRoomIsReportedAndSpared(t *testing.T) {
	t.Parallel()
	simulateUploads(t, linkModel{kbits: 11, roundTrip: 90 * time.Millisecond}, 1, func(t *testing.T, s *uploadSimulation) {
		result := s.startUpload(Upload{Operations: buildChunks(photoSlotCount)})
		time.Sleep(10 * time.Minute)
		s.expectProblem(t, UploadProblemSlowLink)
		earlierSize := s.getSentSize()
		if time.Sleep(time.Hour); s.getSentSize()-earlierSize > 400_000 {
			t.Errorf("%d bytes left in an hour, expected at most 400,000", s.getSentSize()-earlierSize)
		}
		s.update(func() { s.link, s.idleTime = fastLink, time.Now() })
		testutil.RequireNoError(t, waitForUpload(t, result, 20*time.Second))
		s.expectProblem(t, UploadProblemNone)
	})
}

func TestUploadWaitsOutAnOutageWithoutChunksAndResumesAtOnce(t *testing.T) {
	t.Parallel()
	for _, outage := range []time.Duration{20 * time.Second, 70 * time.Second, time.Hour} {
		simulateUploads(t, fastLink, 1, func(t *testing.T, s *uploadSimulation) {
			s.update(func() { s.isUnavailable = true })
			result := s.startUpload(Upload{Operations: buildChunks(photoSlotCount)})
			time.Sleep(outage)
			s.expectProblem(t, UploadProblemUnavailable)
			if size, limit := s.getSentSize(), 8000*int(1+outage/permitTimeout); size > limit {
				t.Errorf("%d bytes left in an outage of %v, expected at most %d", size, outage, limit)
			}
			s.update(func() { s.isUnavailable = false })
			testutil.RequireNoError(t, waitForUpload(t, result, 3*time.Second))
		})
	}
}

func TestFailingRoundsCostLittleData(t *testing.T) {
	t.Parallel()
	simulateUploads(t, fastLink, 1, func(t *testing.T, s *uploadSimulation) {
		s.update(func() { s.isFailing = true })
		result := s.startUpload(Upload{Operations: buildChunks(photoSlotCount)})
		time.Sleep(time.Hour)
		s.expectProblem(t, UploadProblemUnavailable)
		if size := s.getSentSize(); size > 2_000_000 {
			t.Errorf("%d bytes left in an hour, expected at most 2,000,000", size)
		}
		s.update(func() { s.isFailing = false })
		testutil.RequireNoError(t, waitForUpload(t, result, maxAttemptBackoff+time.Minute))
	})
}

// recordFrames returns what the entry sees of an upload that an outage interrupts.
func recordFrames(t *testing.T, upload Upload, isCancelled bool) (frames [][2]int64, stored []onion.Operation, err error) {
	simulateUploads(t, linkModel{kbits: 64, roundTrip: 90 * time.Millisecond, jitter: time.Millisecond}, 1, func(t *testing.T, s *uploadSimulation) {
		cancelled := make(chan struct{})
		upload.Cancelled = cancelled
		startTime, result := time.Now(), s.startUpload(upload)
		time.Sleep(15 * time.Second)
		s.update(func() { s.isUnavailable, s.operations = true, nil })
		time.Sleep(20 * time.Second)
		if isCancelled {
			close(cancelled)
		}
		time.Sleep(time.Minute)
		s.update(func() { s.isUnavailable = false })
		err = waitForUpload(t, result, 2*time.Minute)
		s.update(func() {
			for _, frame := range s.frameLog {
				frames = append(frames, [2]int64{frame[0] - startTime.UnixNano(), frame[1]})
			}
			stored = s.operations
		})
	})
	return frames, stored, err
}

func TestEntrySeesTheSameFramesForAFileACancelledFileAndCover(t *testing.T) {
	t.Parallel()
	cover, _, err := recordFrames(t, Upload{Operations: make([]onion.Operation, photoSlotCount)}, false)
	testutil.RequireNoError(t, err)

	saveSlowly := func(UploadProgress) error {
		time.Sleep(3 * time.Second)
		return nil
	}
	file, _, err := recordFrames(t, Upload{Operations: buildChunks(photoSlotCount), SaveProgress: saveSlowly}, false)
	if err != nil || !slices.Equal(file, cover) {
		t.Errorf("a file had %d frames and the error %v, expected the same %d frames as cover", len(file), err, len(cover))
	}

	file, stored, err := recordFrames(t, Upload{Operations: buildChunks(photoSlotCount)}, true)
	if !errors.Is(err, ErrUploadCancelled) || !slices.Equal(file, cover) {
		t.Errorf("a cancelled file had %d frames and the error %v, expected the same %d frames as cover", len(file), err, len(cover))
	}
	if slices.ContainsFunc(stored, func(operation onion.Operation) bool { return operation.Kind == onion.OperationStoreChunk }) {
		t.Error("a chunk left after the cancellation, expected only no-ops")
	}
}

func TestUploadKeepsItsRateOnAPathThatBecomesLonger(t *testing.T) {
	t.Parallel()
	for _, addedDelay := range []time.Duration{160 * time.Millisecond, 300 * time.Millisecond, time.Second} {
		simulateUploads(t, fastLink, 1, func(t *testing.T, s *uploadSimulation) {
			result := s.startUpload(Upload{Operations: buildChunks(96)})
			time.Sleep(1500 * time.Millisecond)
			s.update(func() { s.link.addedDelay = addedDelay })
			testutil.RequireNoError(t, waitForUpload(t, result, 25*time.Second+30*addedDelay))
		})
	}
}

func TestUploadSpeedsUpWithItsUplink(t *testing.T) {
	t.Parallel()
	for _, kbits := range []int{12, 14, 16, 24, 64} {
		for _, duration := range []time.Duration{5 * time.Second, 20 * time.Second} {
			simulateUploads(t, linkModel{kbits: kbits, roundTrip: fastLink.roundTrip}, 1, func(t *testing.T, s *uploadSimulation) {
				result := s.startUpload(Upload{Operations: buildChunks(photoSlotCount)})
				time.Sleep(duration)
				s.update(func() { s.link, s.idleTime = fastLink, time.Now() })
				testutil.RequireNoError(t, waitForUpload(t, result, 25*time.Second))
			})
		}
	}
}

// An overloaded entry delays the session's slots too, as a slow uplink does.
func TestUploadOutlastsAStallOfTheEntry(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{1500 * time.Millisecond, 5 * time.Second} {
		for phase := range 10 {
			simulateUploads(t, fastLink, 1, func(t *testing.T, s *uploadSimulation) {
				result := s.startUpload(Upload{Operations: buildChunks(photoSlotCount)})
				time.Sleep(time.Duration(phase) * 97 * time.Millisecond)
				s.update(func() { s.link.addedDelay, s.sessionDelay = delay, time.Second })
				time.Sleep(15 * time.Second)
				s.update(func() { s.link.addedDelay = 0 })
				testutil.RequireNoError(t, waitForUpload(t, result, 25*time.Second))
			})
		}
	}
}
