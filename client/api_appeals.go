package client

import (
	"context"
	"fmt"
	"time"

	"hushmarket.example/hush/internal/protocol/appeal"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// MaxAppealSize is the size of the longest appeal, in bytes.
const MaxAppealSize = appeal.MaxTextSize

// AppealState says what became of a member's newest appeal.
type AppealState string

// The states of an appeal.
const (
	// AppealNone means that the member has never appealed, or has been suspended again since.
	AppealNone    AppealState = "none"
	AppealPending AppealState = "pending"
	// AppealUpheld means that a senior moderator has kept the suspension.
	AppealUpheld AppealState = "upheld"
	// AppealReinstated means that a moderator has ended the suspension, or that it has reached its end.
	AppealReinstated AppealState = "reinstated"
)

// Appeal is a member's request to end a suspension. Unlike a report, it names the member to the moderators.
type Appeal struct {
	State AppealState `json:"state"`
	// CanSubmit means that the member is suspended, and has not appealed that suspension.
	CanSubmit bool `json:"can_submit"`
	// Text is set in state AppealPending. Moderation then erases it.
	Text        string    `json:"text,omitempty"`
	SubmittedAt time.Time `json:"submitted_at,omitzero"`
	// Answer is a senior moderator's text. It may be empty in state AppealReinstated.
	Answer    string    `json:"answer,omitempty"`
	DecidedAt time.Time `json:"decided_at,omitzero"`
}

// GetAppeal asks moderation for the member's appeal. It connects by itself, without Run, and retries until ctx ends.
func (c *Client) GetAppeal(ctx context.Context) (Appeal, error) {
	status, err := c.session.ExchangeAppeal(ctx, "")
	return presentAppeal(status), err
}

// SubmitAppeal is GetAppeal after filing text. Each suspension can be appealed once, and otherwise the error is ErrNotAllowed.
// Repeating the text of a pending appeal is no error.
func (c *Client) SubmitAppeal(ctx context.Context, text string) (Appeal, error) {
	if err := appeal.CheckText(text); len(text) > MaxAppealSize {
		return Appeal{}, fmt.Errorf("%w: %w", ErrLimitExceeded, err)
	} else if err != nil {
		return Appeal{}, fmt.Errorf("%w: %w", ErrInvalidArgument, err)
	}
	status, err := c.session.ExchangeAppeal(ctx, text)
	switch presented := presentAppeal(status); {
	case err != nil || presented.Text == text:
		return presented, err
	case presented.CanSubmit:
		return presented, fmt.Errorf("%w: a moderator has just changed the suspension: submit the appeal again", ErrNotAllowed)
	case presented.State == AppealPending || presented.State == AppealUpheld:
		return presented, fmt.Errorf("%w: this suspension has already been appealed", ErrNotAllowed)
	default:
		return presented, fmt.Errorf("%w: this member is not suspended", ErrNotAllowed)
	}
}

// presentAppeal accepts nil.
func presentAppeal(status *hushpb.AppealStatus) Appeal {
	filed, canSubmit := status.GetAppeal(), status.GetSuspensionId() != 0
	if filed == nil || canSubmit {
		return Appeal{State: AppealNone, CanSubmit: canSubmit}
	}
	presented := Appeal{State: AppealPending, Text: filed.Text, SubmittedAt: time.UnixMilli(int64(filed.SubmittedUnixMs)),
		Answer: filed.Answer}
	if filed.Outcome != hushpb.Appeal_OUTCOME_PENDING {
		presented.State, presented.DecidedAt = AppealReinstated, time.UnixMilli(int64(filed.DecidedUnixMs))
	}
	if filed.Outcome == hushpb.Appeal_OUTCOME_UPHELD {
		presented.State = AppealUpheld
	}
	return presented
}
