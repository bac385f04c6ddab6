package client

import "errors"

// Kill stops c as the end of its process would, for load generators and tests. Unlike [Client.Close], it
// commits nothing more: the profile stays as the last transaction left it, and can be opened again.
func Kill(c *Client) error {
	c.mutex.Lock()
	wasClosed := errors.Is(c.err, ErrClosed)
	c.stopClient(ErrClosed)
	c.mutex.Unlock()
	c.running.Wait()
	if wasClosed {
		return nil
	}
	return c.store.Close()
}
