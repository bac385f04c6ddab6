package client

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"hushmarket.example/hush/client/internal/component/accountsync"
	"hushmarket.example/hush/client/internal/component/composer"
	"hushmarket.example/hush/client/internal/component/contacts"
	"hushmarket.example/hush/client/internal/component/conversations"
	"hushmarket.example/hush/client/internal/component/eraser"
	"hushmarket.example/hush/client/internal/component/files"
	"hushmarket.example/hush/client/internal/component/groupannounce"
	"hushmarket.example/hush/client/internal/component/groupchanges"
	"hushmarket.example/hush/client/internal/component/groupintents"
	"hushmarket.example/hush/client/internal/component/groupjoins"
	"hushmarket.example/hush/client/internal/component/grouprepair"
	"hushmarket.example/hush/client/internal/component/inbox"
	"hushmarket.example/hush/client/internal/component/links"
	"hushmarket.example/hush/client/internal/component/messages"
	"hushmarket.example/hush/client/internal/component/outbox"
	"hushmarket.example/hush/client/internal/component/readers"
	"hushmarket.example/hush/client/internal/component/readpolicy"
	"hushmarket.example/hush/client/internal/component/receive"
	"hushmarket.example/hush/client/internal/component/recovery"
	"hushmarket.example/hush/client/internal/component/redate"
	"hushmarket.example/hush/client/internal/component/reports"
	"hushmarket.example/hush/client/internal/component/requests"
	"hushmarket.example/hush/client/internal/component/resender"
	"hushmarket.example/hush/client/internal/component/resends"
	"hushmarket.example/hush/client/internal/component/rollback"
	"hushmarket.example/hush/client/internal/component/sender"
	"hushmarket.example/hush/client/internal/component/sendgate"
	"hushmarket.example/hush/client/internal/component/slots"
	"hushmarket.example/hush/client/internal/component/transfers"
	"hushmarket.example/hush/client/internal/component/verifier"
	"hushmarket.example/hush/client/internal/environment"
	"hushmarket.example/hush/client/internal/store"
	"hushmarket.example/hush/internal/client/session"
)

// Client is one member.
type Client struct {
	env       environment.Environment
	session   *session.Session
	trace     Trace
	publisher eventPublisher
	running   sync.WaitGroup
	// closeMutex makes each Close return only once the profile is released.
	closeMutex sync.Mutex
	// file is the store in directory, or nil for a profile in memory.
	file      *store.File
	directory string

	// The components are in the order of wireComponents.
	conversations conversations.Components
	files         files.Table
	messages      messages.Table
	requests      requests.Table
	resends       resends.Table
	verifier      verifier.Verifier
	readers       readers.Components
	links         links.Table
	readpolicy    readpolicy.Components
	outbox        outbox.Outbox
	composer      composer.Composer
	eraser        eraser.Eraser
	reports       reports.Components
	transfers     transfers.Components
	contacts      contacts.Components
	resender      resender.Resender
	groupannounce groupannounce.Components
	grouprepair   grouprepair.Components
	groupintents  groupintents.Components
	groupchanges  groupchanges.Components
	groupjoins    groupjoins.Components
	inbox         inbox.Inbox
	accountsync   accountsync.Components
	sender        sender.Sender
	corrector     redate.Corrector
	recovery      recovery.Recovery
	rollback      rollback.Detector
	receive       receive.Components
	gate          sendgate.Gate
	slots         slots.Components
	viewLayer
}

// Run keeps the member online until ctx ends, the client is closed, or its store fails. It
// reconnects by itself. It may be called again after it returns.
func (c *Client) Run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if err := c.startRun(cancel); err != nil {
		return err
	}
	defer c.running.Done()
	var requesting sync.WaitGroup
	requesting.Go(func() { c.reports.Tokens.ObtainCredential(ctx) })
	requesting.Go(func() { c.transfers.Uploads.RunUploads(ctx) })
	requesting.Go(func() { c.transfers.Uploads.RunCoverUploads(ctx) })
	runErr := c.session.Run(ctx)
	cancel()
	requesting.Wait()
	c.readers.Live.LiveSession.SetEnabled(false) // A stopped client runs no transaction.
	return c.env.DB.Run(func() error {
		c.slots.Control.FinishRun()
		return runErr
	})
}

func (c *Client) startRun(cancel context.CancelFunc) (err error) {
	c.env.DB.View(func() {
		switch err = c.env.DB.Err(); {
		case err != nil:
		case c.env.Connection.CancelRun != nil:
			err = fmt.Errorf("%w: the client is already running", ErrNotAllowed)
		default:
			c.env.Connection.CancelRun = cancel
			c.running.Add(1)
		}
	})
	return err
}

// Close ends Run, closes the subscriptions and releases the profile.
func (c *Client) Close() error {
	err := c.env.DB.Run(c.saveFinalState)
	if errors.Is(err, errMoving) {
		err = nil
	}
	return c.releaseProfile(err)
}

// saveFinalState is the last change of an opening.
func (c *Client) saveFinalState() error {
	c.env.Clock.AdvanceResumeRound(c.receive.Index.ReceivedIndexRound)
	c.recovery.ReleaseLeases()
	return nil
}

// releaseProfile stops c and commits nothing more. It adds saveErr to its result, unless c was already closed.
func (c *Client) releaseProfile(saveErr error) error {
	c.closeMutex.Lock()
	defer c.closeMutex.Unlock()
	var wasClosed bool
	c.env.DB.View(func() {
		wasClosed = errors.Is(c.env.DB.Err(), ErrClosed)
		c.env.DB.Stop(ErrClosed)
	})
	c.running.Wait()
	if wasClosed {
		return nil
	}
	return errors.Join(saveErr, c.env.DB.Close())
}
