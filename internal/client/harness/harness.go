// Package harness gives load generators and tests the shortcuts that package client does not export. That
// package imports this one and sets the functions, so its types appear here as any.
package harness

import (
	"time"

	"hushmarket.example/hush/internal/client/session"
)

var (
	// Introduce makes two *client.Client of this process contacts without the network, and returns the conversation's ID.
	Introduce func(first, second any) (conversationID string, err error)
	// IntroduceGroup creates a group of a *client.Client and a []*client.Client without the network.
	IntroduceGroup func(name string, admin, others any) (conversationID string, err error)
	// GetSession returns the session of a *client.Client.
	GetSession func(c any) *session.Session
	// Kill stops a *client.Client as the end of its process would. The profile stays as the last transaction left it.
	Kill func(c any) error
	// SetAbsence makes the next catch-up of a *client.Client as large as that after absence.
	SetAbsence func(c any, absence time.Duration)
	// SetShared makes the clients that are opened with a *client.Options share verified documents, and
	// build their onions in batches. All must be of one network.
	SetShared func(options any, shared *session.Shared)
)
