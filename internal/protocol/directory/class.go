package directory

import (
	"cmp"
	"fmt"
	"time"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/onion"
)

// These keep a LaneSubmission and its LaneReplies within their frames.
const (
	maxLaneSubmissionSize = 112 << 10
	maxLaneRepliesSize    = 2 << 20
)

// Class holds the parameters of a traffic class that is neither franked nor replicated. See docs/traffic-classes.md.
type Class struct {
	Layout onion.Layout
	// MaxRoundSlots is the most slots of one member in one round.
	MaxRoundSlots int
	// A member's token bucket holds BurstSlots slots, and gains one in each SlotInterval.
	BurstSlots   int
	SlotInterval time.Duration
	// CoverInterval is the mean time between a member's cover uploads. Only the upload class has it.
	CoverInterval time.Duration
}

// GetLayout returns the sizes of class in the directory's rounds.
func (d *Directory) GetLayout(class onion.Class) onion.Layout {
	if class == onion.ClassWrite {
		return d.network.OnionLayout
	}
	return d.GetClass(class).Layout
}

// GetClass returns the parameters of a class other than onion.ClassWrite.
func (d *Directory) GetClass(class onion.Class) Class { return d.classes[class] }

// ParseReadClass applies the defaults to parameters, which may be nil. Moderation alone signs them,
// so the bounds keep it from starving the reads or inflating a member's traffic.
func (n *Network) ParseReadClass(parameters *hushpb.ClassParameters) (Class, error) {
	recordCount := cmp.Or(parameters.GetRecordsPerReply(), 3)
	maxRoundSlots := cmp.Or(parameters.GetMaxRoundSlots(), 384)
	slotsPerMinute := cmp.Or(parameters.GetSlotsPerMinute(), 240)
	burstSlots := cmp.Or(parameters.GetBurstSlots(), 2048)
	if err := checkLimits([]parameterLimit{
		{"records_per_reply", uint64(recordCount), 1, 8},
		{"max_round_slots", uint64(maxRoundSlots), 64, 384},
		{"slots_per_minute", uint64(slotsPerMinute), 150, 6000},
		{"burst_slots", uint64(burstSlots), 512, 65_536},
	}); err != nil {
		return Class{}, fmt.Errorf("read class: %w", err)
	}
	layout := n.OnionLayout
	layout.Class, layout.RecordsPerReply = onion.ClassRead, int(recordCount)
	return Class{
		Layout:        layout,
		MaxRoundSlots: min(int(maxRoundSlots), maxLaneSubmissionSize/layout.OnionSize(int(Entry)), maxLaneRepliesSize/layout.ReplySize()),
		BurstSlots:    int(burstSlots),
		SlotInterval:  time.Minute / time.Duration(slotsPerMinute),
	}, nil
}
