package schema

import (
	"errors"
	"fmt"

	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/store"
	"hushmarket.example/hush/franking"
)

// The limits of package client.
const (
	MaxTextSize     = franking.MaxTextSize
	MaxNameSize     = franking.MaxNameSize
	MaxGroupSize    = group.MaxSize
	MaxOutboxSize   = 4096
	MaxLinkCount    = 256
	MaxRequestCount = 2000
)

// The errors of package client.
var (
	ErrNoProfile       = store.ErrNotFound
	ErrLocked          = store.ErrLocked
	ErrWrongPassphrase = store.ErrWrongPassphrase
	ErrDamagedProfile  = store.ErrDamaged
	ErrDamagedBackup   = errors.New("the file is damaged, incomplete or not a Hush backup")
	ErrClosed          = errors.New("client is closed")
	ErrNotFound        = errors.New("not found")
	ErrExists          = errors.New("already exists")
	ErrInvalidArgument = errors.New("invalid argument")
	ErrNotAllowed      = errors.New("not allowed")
	ErrLimitExceeded   = errors.New("limit exceeded")
	ErrSuspended       = fmt.Errorf("%w: a moderator has suspended this account", ErrNotAllowed)
)

// ConversationState is documented as client.ConversationState.
type ConversationState string

const (
	ConversationPending   ConversationState = "pending"
	ConversationRequested ConversationState = "requested"
	ConversationActive    ConversationState = "active"
	ConversationLeft      ConversationState = "left"
	ConversationRemoved   ConversationState = "removed"
	ConversationReturned  ConversationState = "returned"
)

// MessageState is documented as client.MessageState.
type MessageState string

const (
	MessageQueued    MessageState = "queued"
	MessageSaved     MessageState = "saved"
	MessageRetrying  MessageState = "retrying"
	MessageDelivered MessageState = "delivered"
	MessageFailed    MessageState = "failed"
	MessageCancelled MessageState = "cancelled"
	MessageHeld      MessageState = "held"
)

// IsFinal reports whether s is a state in which the client sends nothing more.
func (s MessageState) IsFinal() bool {
	return s == MessageDelivered || s == MessageFailed || s == MessageCancelled || s == MessageHeld
}

// Category is documented as client.Category.
type Category string

const (
	CategoryOther      Category = "other"
	CategorySpam       Category = "spam"
	CategoryHarassment Category = "harassment"
	CategoryThreat     Category = "threat"
)
