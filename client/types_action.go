package client

import (
	"time"

	"hushmarket.example/hush/franking"
)

// UnsentAction describes an action of this member that is not delivered.
type UnsentAction struct {
	// ID is for [Client.RetryMessage], [Client.CancelMessage] and [Client.DeleteMessage].
	ID string `json:"id"`
	// Kind is "edit", "deletion", "reaction" or "vote".
	Kind  string       `json:"kind"`
	State MessageState `json:"state"`
}

// Limits of a poll. Sizes are in bytes.
const (
	MinPollOptionCount  = franking.MinPollOptionCount
	MaxPollOptionCount  = franking.MaxPollOptionCount
	MaxPollQuestionSize = franking.MaxPollQuestionSize
	MaxPollOptionSize   = franking.MaxPollOptionSize
)

// Poll holds the options of a poll, and their totals. Votes are not secret: see [Client.ListResponses].
type Poll struct {
	Options []PollOption `json:"options"`
	// OwnVote is the number of this member's option, from 1, or 0.
	OwnVote int `json:"own_vote,omitempty"`
}

// PollOption is one choice of a Poll.
type PollOption struct {
	Text      string `json:"text"`
	VoteCount int    `json:"vote_count"`
}

// ReactionCount is the number of members whose reaction to a message is Emoji.
type ReactionCount struct {
	Emoji string `json:"emoji"`
	Count int    `json:"count"`
	// IsOwn means that this member is one of them.
	IsOwn bool `json:"is_own,omitempty"`
}

// Response is one member's reaction or vote. Exactly one of Emoji and Option is set.
type Response struct {
	// ID reports an incoming reaction. A vote has no report.
	ID         string    `json:"id"`
	Sender     string    `json:"sender"`
	SenderName string    `json:"sender_name"`
	Direction  Direction `json:"direction"`
	Emoji      string    `json:"emoji,omitempty"`
	// Option is a number from 1.
	Option int       `json:"option,omitempty"`
	Time   time.Time `json:"time"`
	// IsReplaced marks a reaction that no longer counts, and can still be reported.
	IsReplaced bool `json:"is_replaced,omitempty"`
}
