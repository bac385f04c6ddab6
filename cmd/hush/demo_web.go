package main

import (
	"context"
	"fmt"
	"net"

	"golang.org/x/sync/errgroup"

	"hushmarket.example/hush/internal/app/cli/webcli"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// serveWebApp takes a new port each time, because a browser would keep an earlier demo's profile under the same address.
func (d *demo) serveWebApp(ctx context.Context, background *errgroup.Group) error {
	const label = "Phone app:"
	if d.site == nil {
		fmt.Fprintf(d.output, "%-19s not built. Run scripts/build-web --fast web, and pass --web-dir web. A release archive includes it.\n", label)
		return nil
	}
	invite, err := d.console.CreateInvite(ctx, &hushpb.CreateInviteRequest{})
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	background.Go(func() error { return webcli.ServeSite(ctx, listener, d.site) })
	fmt.Fprintf(d.output, "%-19s http://%s/\n%-19s %s\n", label, listener.Addr(), "Its invite code:", invite.Code)
	return nil
}
