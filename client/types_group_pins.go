package client

import (
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/schema"
)

const (
	// MaxDescriptionSize is in bytes.
	MaxDescriptionSize = schema.MaxDescriptionSize
	// MaxPinCount is the most pinned posts of a group.
	MaxPinCount = group.MaxPinCount
)

// The changes and events of a group's description and pinned posts. Those of a post have its MessageID.
const (
	ChangeSetDescription GroupChangeKind = "set_description"
	// ChangePin pins a post if GroupChange.IsEnabled, and otherwise unpins it.
	ChangePin GroupChangeKind = "pin"
	// CauseTooManyPins means that other admins have pinned MaxPinCount posts first.
	CauseTooManyPins FailureCause = "too_many_pins"
	// HistoryDescriptionChanged means that Actor set or removed the description.
	HistoryDescriptionChanged HistoryEventKind = "description_changed"
	HistoryPinned             HistoryEventKind = "pinned"
	HistoryUnpinned           HistoryEventKind = "unpinned"
)

// PinState says whether this member has the text of a Pin.
type PinState string

// The states of a pin.
const (
	PinShown PinState = "shown"
	// PinWaiting means that the text arrives once its author has been online. Nobody else can send it, or a report would not name its author.
	PinWaiting PinState = "waiting"
	// PinUnavailable means that the post is deleted, or that its author left before this member got the text, or is blocked.
	PinUnavailable PinState = "unavailable"
)

// Pin is a group's description, or one of its pinned posts.
type Pin struct {
	// MessageID is the ID of the post. It is empty for a description.
	MessageID string `json:"message_id,omitempty"`
	// Author is a fingerprint.
	Author string   `json:"author"`
	State  PinState `json:"state"`
	// IsInHistory is false if the post preceded this member's addition.
	IsInHistory bool `json:"is_in_history,omitempty"`
	// IsUnshared means that new members do not get the text, because its author has left.
	IsUnshared bool `json:"is_unshared,omitempty"`
	// Message is set in PinShown. It is the post, or its author's newest copy of it, which has the post's times and attachment.
	// Report it, and read its file, as Message.ID.
	Message *Message `json:"message,omitempty"`
}

// GroupPins is what every member of a group gets, whenever it joined.
type GroupPins struct {
	Description *Pin `json:"description,omitempty"`
	// Posts is in the order of pinning.
	Posts []Pin `json:"posts"`
}
