package schema

import "hushmarket.example/hush/client/internal/group"

// RoundRange includes both of its rounds.
type RoundRange = group.RoundRange

// ReplyLog holds rounds with an authentic reply, ascending: the newest up to clock.Progress.IndexRound, and all later ones.
type ReplyLog struct {
	Rounds []uint64
	// Gaps holds the newest accepted losses, and runs of rounds that did not commit. A committed round followed each.
	Gaps []RoundRange `cbor:",omitempty"`
}

func (*ReplyLog) GetKey() []byte { return tableReplyLog.BuildKey() }
