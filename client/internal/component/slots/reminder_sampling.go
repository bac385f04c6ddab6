package slots

import "hushmarket.example/hush/internal/base/random"

const (
	// Half of the owner's samples are from the newest recentReminderCount reminders.
	recentReminderCount = 64
	// A quarter are scans of the newest reminderScanLength, and the rest are uniform.
	reminderScanLength = 32
	// sampleCycleLength samples include one scan. At one slot a round they take less than ReminderCount rounds.
	sampleCycleLength = 4 * reminderScanLength
)

// reminderSamples chooses the indexes to read in one mailbox of reminders.
//
// Independent samples can all miss a requester. A scan reads consecutive indexes that end with a round, so it finds
// every requester who wrote in that round, if the round added at most reminderScanLength records.
type reminderSamples struct {
	// recordCount is the last known size of the mailbox, and scanEnd is its value at the start of the last scan.
	recordCount, scanEnd uint64
	sampleCount          uint64
}

func (s *reminderSamples) chooseIndex() uint64 {
	recordCount, step := max(s.recordCount, 1), s.sampleCount%sampleCycleLength
	s.sampleCount++
	if step%2 == 1 {
		return recordCount - 1 - random.N(min(recordCount, recentReminderCount))
	}
	if step >= sampleCycleLength/2 {
		offset := step/2 - reminderScanLength
		if offset == 0 {
			s.scanEnd = recordCount
		}
		if offset < s.scanEnd {
			return s.scanEnd - 1 - offset
		}
	}
	return random.N(recordCount)
}
