package transport

import (
	"context"
	"net"
)

// Dialer opens a connection to a node's address.
type Dialer func(ctx context.Context, address string) (net.Conn, error)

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
