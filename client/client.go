package client

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"hushmarket.example/hush/internal/client/session"
)

// Client is one member.
type Client struct {
	environment
	session   *session.Session
	trace     Trace
	publisher eventPublisher
	running   sync.WaitGroup
	// closeMutex makes each Close return only once the profile is released.
	closeMutex sync.Mutex

	tableLayer
	channelLayer
	contactLayer
	groupLayer
	accountLayer
	receiveLayer
	slotLayer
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
	requesting.Go(func() { c.tokens.obtainCredential(ctx) })
	runErr := c.session.Run(ctx)
	cancel()
	requesting.Wait()
	c.live.link.SetEnabled(false) // A stopped client runs no transaction.
	return c.db.Run(func() error {
		c.control.finishRun()
		return runErr
	})
}

func (c *Client) startRun(cancel context.CancelFunc) (err error) {
	c.db.View(func() {
		switch err = c.db.Err(); {
		case err != nil:
		case c.connection.cancelRun != nil:
			err = fmt.Errorf("%w: the client is already running", ErrNotAllowed)
		default:
			c.connection.cancelRun = cancel
			c.running.Add(1)
		}
	})
	return err
}

// Close ends Run, closes the subscriptions and releases the profile.
func (c *Client) Close() error {
	err := c.db.Run(func() error {
		c.clock.advanceResumeRound(c.index.receivedIndexRound)
		c.recovery.releaseLeases()
		return nil
	})
	return c.releaseProfile(err)
}

// releaseProfile stops c and commits nothing more. It adds saveErr to its result, unless c was already closed.
func (c *Client) releaseProfile(saveErr error) error {
	c.closeMutex.Lock()
	defer c.closeMutex.Unlock()
	var wasClosed bool
	c.db.View(func() {
		wasClosed = errors.Is(c.db.Err(), ErrClosed)
		c.db.Stop(ErrClosed)
	})
	c.running.Wait()
	if wasClosed {
		return nil
	}
	return errors.Join(saveErr, c.db.Close())
}
