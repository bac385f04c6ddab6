package client

import (
	"syscall"
	"testing"
	"time"

	"hushmarket.example/hush/client/internal/store"
	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/testutil"
)

func TestJoinKeepsTheMemberKeyIfTheDiskFailsAfterTheRedemption(t *testing.T) {
	options := Options{Directory: t.TempDir(), Passphrase: "passphrase"}
	var memberKeys [2][32]byte
	for index := range memberKeys {
		_, err := openClient(options, store.Create, func(c *Client, shared *session.Shared) error {
			testutil.PanicOnError(c.env.DB.Run(func() error { return c.createProfile("Member") }))
			memberKeys[index] = c.env.Profile.MemberKey
			c.env.DB.Stop(syscall.ENOSPC)
			return c.storeMembership(session.Membership{}, shared)
		})
		expectError(t, err, syscall.ENOSPC)
	}
	expectEqual(t, "member key of the second attempt", memberKeys[1], memberKeys[0])
}

// blockingStore blocks in Close until release is closed.
type blockingStore struct {
	store.Store
	closing, release chan struct{}
}

func (s blockingStore) Close() error {
	close(s.closing)
	<-s.release
	return s.Store.Close()
}

func TestConcurrentCloseWaitsForTheStore(t *testing.T) {
	backend := blockingStore{store.NewMemory(), make(chan struct{}), make(chan struct{})}
	m, results := newSimulation(t).addMemberWithStore("Member", backend), make(chan error, 2)
	m.running.Add(1) // It stands for a Run that has yet to return.
	for range 2 {
		go func() { results <- m.Close() }()
	}
	time.Sleep(50 * time.Millisecond)
	m.running.Done()
	<-backend.closing
	time.Sleep(50 * time.Millisecond)
	returnedCount := len(results)
	close(backend.release)
	expectEqual(t, "number of calls that returned before the store was closed", returnedCount, 0)
	for range 2 {
		testutil.PanicOnError(<-results)
	}
}
