// Package session is the lower half of a member's client.
package session

import (
	"context"
	"crypto/ed25519"
	"errors"
	"time"

	"hushmarket.example/hush/internal/directory"
)

// Membership is the public data that a member keeps from joining. Its fields are plain data, so
// any encoding can store it.
type Membership struct {
	Genesis     []byte
	Certificate []byte
	PublicState []byte
	// JoinRound precedes every write to this member: the first Config.NextIndexRound.
	JoinRound uint64
}

// Shared holds what the sessions of one process share: a directory.Store, verified documents and
// the onion builder. It binds to the network of its first use, and needs no closing.
type Shared struct{}

// NewShared returns an empty Shared.
func NewShared() *Shared { return new(Shared) }

// Join redeems a pasted invite code for memberKey, and retries until ctx ends or it is refused.
func Join(ctx context.Context, shared *Shared, inviteCode string, memberKey ed25519.PrivateKey) (Membership, error) {
	return Membership{}, errors.ErrUnsupported
}

// Config describes a session.
type Config struct {
	Shared     *Shared
	Membership Membership
	MemberKey  ed25519.PrivateKey
	Handler    Handler
	// BucketValue is the member's 32-bit value. Only its top bucket_bits bits leave the session.
	BucketValue uint32
	// NextIndexRound is the first round whose hints the member has not processed.
	NextIndexRound uint64
	// LastFilledRound is the last round for which an earlier session's FillSlots returned slots.
	LastFilledRound uint64
	// IsBackground is the initial mode.
	IsBackground bool
}

// Traffic counts a session's bytes on the wire, TLS included.
type Traffic struct{ SentBytes, ReceivedBytes uint64 }

// Session is one member's connection. Its methods do not block, and are safe for concurrent use.
type Session struct{}

// New validates config. It does no I/O.
func New(config Config) (*Session, error) { return nil, errors.ErrUnsupported }

// Run connects and reconnects until ctx ends or the Handler fails. No Handler call outlives it.
// It may be called again after it returns.
func (s *Session) Run(ctx context.Context) error { return errors.ErrUnsupported }

// Store returns the network and its directories. It works offline too.
func (s *Session) Store() *directory.Store { return nil }

// Status returns the current status.
func (s *Session) Status() Status { return Status{} }

// Now returns the entry's time, and false if the session has never connected.
func (s *Session) Now() (time.Time, bool) { return time.Time{}, false }

// SetBackground selects the background or the foreground schedule.
func (s *Session) SetBackground(isBackground bool) {}

// Boost uses the per-member slot limit for duration. Only a user's request may cause it (I10).
func (s *Session) Boost(duration time.Duration) {}

// Traffic returns the totals since New.
func (s *Session) Traffic() Traffic { return Traffic{} }
