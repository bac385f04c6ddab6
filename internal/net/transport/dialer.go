package transport

import (
	"context"
	"net"
	"time"
)

// Dialer opens a connection to a node's address.
type Dialer func(ctx context.Context, address string) (net.Conn, error)

func dialTCP(ctx context.Context, address string) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, "tcp", address)
}

// dialHedged dials a second time after redialDelay, and returns the first result.
func dialHedged(ctx context.Context, dial Dialer, address string) (net.Conn, error) {
	type outcome struct {
		socket net.Conn
		err    error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes := make(chan outcome)
	dialOnce := func() {
		socket, err := dial(ctx, address)
		select {
		case outcomes <- outcome{socket, err}:
		case <-ctx.Done():
			if err == nil {
				socket.Close()
			}
		}
	}
	go dialOnce()
	defer time.AfterFunc(redialDelay, dialOnce).Stop()
	select {
	case first := <-outcomes:
		return first.socket, first.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

type dialerKey struct{}

// WithDialer returns a context under which a node dials with dialer. Test binaries use it to partition the network.
func WithDialer(ctx context.Context, dialer Dialer) context.Context {
	return context.WithValue(ctx, dialerKey{}, dialer)
}

// GetDialer returns the argument of WithDialer, or nil.
func GetDialer(ctx context.Context) Dialer {
	dialer, _ := ctx.Value(dialerKey{}).(Dialer)
	return dialer
}
