// Package round times single rounds of prebuilt onions through a running cluster, from the seal to
// the commit and to the last reply. It checks every receipt and reply, outside the timed interval.
package round

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/protocol/directory"
)

const (
	// requestConcurrency is the number of members that wait for the entry at a time.
	requestConcurrency = 256
	// buildAllowance is the time reserved to build one onion on one core, until it has been measured.
	buildAllowance = 100 * time.Microsecond
)

// Size is the content of a round. Each write is read in the same round. The other onions are cover.
type Size struct{ OnionCount, WriteCount int }

// CountMembers returns the number of members needed to submit the round.
func (s Size) CountMembers() int {
	return (s.OnionCount + directory.MaxSlotsPerRound - 1) / directory.MaxSlotsPerRound
}

// Validate checks that every member's writes and reads fit in its slots.
func (s Size) Validate() error {
	if s.OnionCount <= 0 || s.OnionCount%directory.MaxSlotsPerRound != 0 {
		return fmt.Errorf("the onion count is %d, expected a positive multiple of %d", s.OnionCount, directory.MaxSlotsPerRound)
	}
	if s.WriteCount < 0 || s.WriteCount > s.OnionCount/2 {
		return fmt.Errorf("the write count is %d, expected 0 to %d", s.WriteCount, s.OnionCount/2)
	}
	return nil
}

// Timing holds durations from the round's close time, at which the entry proposes the seal.
type Timing struct {
	// Commit ends when a member receives the round's index, and Reply when every member has its replies.
	Commit, Reply time.Duration
}

// Driver holds the members' connections. It reads the local clock, so the cluster must be on this host.
type Driver struct {
	store   *directory.Store
	size    Size
	members []*member
	// round is the round that BuildRound prepared.
	round         uint64
	buildDuration time.Duration
}

// Connect joins and connects size.CountMembers() members. Their connections close when ctx ends.
func Connect(ctx context.Context, store *directory.Store, inviteCode string, size Size) (*Driver, error) {
	d := &Driver{store: store, size: size, members: make([]*member, size.CountMembers())}
	d.buildDuration = buildAllowance * time.Duration(size.OnionCount/runtime.GOMAXPROCS(0))
	shared := session.NewShared()
	return d, d.visitMembers(requestConcurrency, func(index int) (err error) {
		d.members[index], err = connectMember(ctx, store, shared, inviteCode, index)
		return err
	})
}

func (d *Driver) visitMembers(concurrency int, visit func(index int) error) error {
	group, ctx := errgroup.WithContext(context.Background())
	group.SetLimit(concurrency)
	for index := 0; index < len(d.members) && ctx.Err() == nil; index++ {
		group.Go(func() error { return visit(index) })
	}
	return group.Wait()
}

// BuildRound builds the onions of a future round, and waits until that round opens.
func (d *Driver) BuildRound(ctx context.Context) error {
	network := d.store.Network
	for ctx.Err() == nil {
		start := time.Now()
		d.round = network.RoundAt(start.Add(d.buildDuration)) + 1
		keys := d.store.FindNewestDirectory(d.round)
		if keys == nil {
			return fmt.Errorf("round %d has no directory", d.round)
		}
		err := d.visitMembers(runtime.GOMAXPROCS(0), func(index int) error {
			return d.members[index].buildSubmission(keys, d.round, (d.size.WriteCount+index)/len(d.members))
		})
		runtime.GC() // A collection during the round would take CPU from the servers.
		d.buildDuration = time.Since(start) * 5 / 4
		if delay := time.Until(network.OpenTime(d.round)); err != nil || delay > 0 {
			return errors.Join(err, notify.Sleep(ctx, delay))
		}
	}
	return ctx.Err()
}

// RunRound submits the built onions, and waits for their replies.
func (d *Driver) RunRound() (timing Timing, err error) {
	if err := d.visitMembers(requestConcurrency, func(index int) error { return d.members[index].sendSubmission() }); err != nil {
		return Timing{}, err
	}
	closeTime := d.store.Network.CloseTime(d.round)
	err = d.visitMembers(len(d.members), func(index int) error { return d.members[index].receiveReplies() })
	return Timing{Commit: d.members[0].indexTime.Sub(closeTime), Reply: time.Since(closeTime)}, err
}

// CheckRound verifies the receipts and replies of the last round.
func (d *Driver) CheckRound() error {
	return d.visitMembers(runtime.GOMAXPROCS(0), func(index int) error { return d.members[index].checkAnswers() })
}
