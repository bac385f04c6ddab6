package impairment

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"time"

	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/bench/wan"
	"hushmarket.example/hush/internal/net/transport"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/replica/wal"
)

const pollInterval = 25 * time.Millisecond

type follower struct {
	path, nodeName string
	store          *directory.Store
	content        []byte
	table          atomic.Pointer[table]
}

// Follow makes this process, which is the named node, obey the File in runDirectory until it exits,
// if that file exists. Run the node under the returned context.
func Follow(ctx context.Context, runDirectory, nodeName string, store *directory.Store) context.Context {
	if !NewFile(runDirectory).IsFollowed() {
		return ctx
	}
	f := &follower{path: filepath.Join(runDirectory, fileName), nodeName: nodeName, store: store}
	f.table.Store(new(table))
	f.reloadTable()
	go func() {
		for notify.WaitForTick(context.Background(), pollInterval) == nil {
			f.reloadTable()
		}
	}()
	wal.BeforeSync = func() { time.Sleep((*f.table.Load())[nodeName].SyncDelay) }
	return transport.WithDialer(ctx, f.dialNode)
}

func (f *follower) reloadTable() {
	content, err := os.ReadFile(f.path)
	if err != nil || bytes.Equal(content, f.content) {
		return
	}
	var next table
	if err := errors.Join(json.Unmarshal(content, &next), setDiskFull(next[f.nodeName].IsDiskFull)); err != nil {
		panic(fmt.Sprintf("cannot apply %s: %v", f.path, err)) // Otherwise a run would pass without its fault.
	}
	f.content = content
	f.table.Store(&next)
}

// dialNode returns a connection that applies the impairments of both of its ends.
func (f *follower) dialNode(ctx context.Context, address string) (net.Conn, error) {
	dialer, dialed := new(net.Dialer), &connection{follower: f}
	for _, operator := range directory.Operators {
		for _, node := range f.store.Topology(operator).Nodes {
			if node.Address == address {
				dialed.peerName = node.Name
			}
			if own, err := netip.ParseAddrPort(node.Address); err == nil && node.Name == f.nodeName && wan.IsActive() {
				dialer.LocalAddr = &net.TCPAddr{IP: own.Addr().AsSlice()} // The source address selects the emulated link.
			}
		}
	}
	var err error
	if dialed.Conn, err = dialer.DialContext(ctx, "tcp", address); err != nil {
		return nil, err
	}
	return dialed, nil
}

// connection stalls during a partition, without an error, and then continues, as TCP does.
type connection struct {
	net.Conn
	follower      *follower
	peerName      string
	isClosed      atomic.Bool
	writeDeadline atomic.Pointer[time.Time]
}

func (c *connection) applyLinkDelay() {
	current := *c.follower.table.Load()
	time.Sleep(max(current[c.follower.nodeName].LinkDelay, current[c.peerName].LinkDelay))
}

func (c *connection) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	c.applyLinkDelay()
	for c.follower.table.Load().isBlocked(c.peerName, c.follower.nodeName, false) {
		if c.isClosed.Load() {
			return 0, net.ErrClosed
		}
		time.Sleep(pollInterval)
	}
	return size, err
}

func (c *connection) Write(buffer []byte) (int, error) {
	for c.follower.table.Load().isBlocked(c.follower.nodeName, c.peerName, true) {
		if c.isClosed.Load() {
			return 0, net.ErrClosed
		}
		if deadline := c.writeDeadline.Load(); deadline != nil && !deadline.IsZero() && time.Now().After(*deadline) {
			return 0, os.ErrDeadlineExceeded
		}
		time.Sleep(pollInterval)
	}
	c.applyLinkDelay()
	return c.Conn.Write(buffer)
}

func (c *connection) SetWriteDeadline(deadline time.Time) error {
	c.writeDeadline.Store(&deadline)
	return c.Conn.SetWriteDeadline(deadline)
}

// SyscallConn lets the node set socket options.
func (c *connection) SyscallConn() (syscall.RawConn, error) {
	return c.Conn.(syscall.Conn).SyscallConn()
}

func (c *connection) Close() error {
	c.isClosed.Store(true)
	return c.Conn.Close()
}
