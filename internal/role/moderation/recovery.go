package moderation

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"hushmarket.example/hush/internal/base/durable"
	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/role/moderation/keyring"
	"hushmarket.example/hush/internal/role/moderation/state"
)

const (
	seedFileName = "opening-key-seed"
	// lossMarkerName exists beside the seed of a group that has lost its disks.
	lossMarkerName = "follows-loss"
	// revocationTimeout is how long a call waits for revocationsRecovered before it is refused.
	revocationTimeout = 5 * time.Second
)

// Bootstrap writes a random ratchet into a new node's data directory, so that even a copy of the
// disks from before the first start derives every opening key. The group adopts one node's ratchet,
// and each node deletes its file. Without a file, the first start generates the ratchet.
func Bootstrap(dataDirectory string) error {
	if err := durable.MkdirAll(dataDirectory); err != nil {
		return err
	}
	return durable.WriteSecretFile(filepath.Join(dataDirectory, seedFileName), []byte(keyring.EncodeBackup(keyring.GenerateRatchet())))
}

// SetLossMarker records, for the node's next start, whether an earlier incarnation of its group had keys.
// After the loss of every server, no directory shows that.
func SetLossMarker(dataDirectory string, followsLoss bool) error {
	if !followsLoss {
		return os.RemoveAll(filepath.Join(dataDirectory, lossMarkerName))
	}
	return durable.WriteFile(filepath.Join(dataDirectory, lossMarkerName), nil)
}

// recoverState establishes the conditions of Moderation.recovered.
func (m *Moderation) recoverState(ctx context.Context) error {
	if err := m.fetchDirectories(ctx); err != nil {
		return err
	}
	if err := m.importSeed(ctx); err != nil {
		return err
	}
	if _, err := m.importSealedKeys(ctx); err != nil {
		return err
	}
	if err := m.env.Clock.WaitUntilAgreed(ctx); err != nil {
		return err
	}
	return m.checkHeartbeat(ctx)
}

// checkHeartbeat records a gap if the state may be from a backup, and migrates outdated tables. importSeed has made the local
// state current.
func (m *Moderation) checkHeartbeat(ctx context.Context) error {
	var isDue bool
	if err := m.readState(func(view *state.View) {
		isDue = view.HasHeartbeatGap(m.getNowUnixMs()) || view.NeedsMigration()
	}); err != nil || !isDue {
		return err
	}
	command := &hushpb.ModerationCommand_RunTimers{IsAfterStart: true}
	return m.proposeCommand(ctx, &hushpb.ModerationCommand{Command: &hushpb.ModerationCommand_RunTimers_{RunTimers: command}})
}

// fetchDirectories merges the directories of a majority of the hops. A starting replica cannot know
// whether its whole group was rolled back. The hops may have been too, so the verifier never takes
// the store to be complete.
func (m *Moderation) fetchDirectories(ctx context.Context) error {
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	merged := make(chan struct{}, len(directory.Hops))
	for _, hop := range directory.Hops {
		calls.Go(func() {
			for m.fetchFromHop(ctx, hop) != nil {
				if notify.Sleep(ctx, retryDelay) != nil {
					return
				}
			}
			merged <- struct{}{}
		})
	}
	for range len(directory.Hops)/2 + 1 {
		select {
		case <-merged:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func (m *Moderation) fetchFromHop(ctx context.Context, hop directory.Operator) error {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	_, err := role.CallControl(ctx, m.env, hop, func(ctx context.Context, connection grpc.ClientConnInterface) (struct{}, error) {
		return struct{}{}, m.fetchFromNode(ctx, connection)
	})
	return err
}

// fetchFromNode merges the documents that the node at connection holds.
func (m *Moderation) fetchFromNode(ctx context.Context, connection grpc.ClientConnInterface) error {
	response, err := hushrpc.NewGossipClient(connection).Sync(ctx, m.env.Store.Summarize())
	if err != nil {
		return err
	}
	return m.env.Store.Merge(response.Missing)
}

// mergeSuppliedDirectory adds the directory that a reporter attached, if all six operators signed it.
func (m *Moderation) mergeSuppliedDirectory(attachments *hushpb.ReportAttachments) {
	if signed := attachments.GetDirectory(); signed != nil && !m.isInStore(signed) {
		_ = m.env.Store.Merge(&hushpb.PublicState{Directories: []*hushpb.Signed{signed}}) // The report is decided without an invalid one.
	}
}

// recoverRevocations closes revocationsRecovered. Only joins and moderators' credentials wait for it, so
// directories, reports and the administrator do not depend on the entry's shards.
func (m *Moderation) recoverRevocations(ctx context.Context) error {
	for m.fetchHeldList(ctx) != nil {
		if err := notify.Sleep(ctx, retryDelay); err != nil {
			return err
		}
	}
	close(m.revocationsRecovered)
	return nil
}

func (m *Moderation) fetchHeldList(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	var replicas []string
	for _, shard := range m.env.Store.Topology(directory.Entry).Shards {
		replicas = append(replicas, shard.Replicas...)
	}
	startUnixMs, err := m.mergeListFrom(ctx, replicas)
	if err != nil {
		return err
	}
	var hasGap bool
	if err := m.readState(func(view *state.View) { hasGap = view.HasUnresolvedGap() }); err != nil || !hasGap {
		return err
	}
	// The request ID stops a late copy of the command from resolving a later gap.
	return m.proposeCommand(ctx, &hushpb.ModerationCommand{
		RequestId: []byte(rand.Text()),
		Command:   &hushpb.ModerationCommand_ResolveHeartbeatGap{ResolveHeartbeatGap: m.findEarliestEntryStart(ctx, replicas, startUnixMs)},
	})
}

// findEarliestEntryStart returns the least of knownUnixMs and the start times of the replicas that answer in time. 0 means unknown.
func (m *Moderation) findEarliestEntryStart(ctx context.Context, replicas []string, knownUnixMs uint64) uint64 {
	ctx, cancel := context.WithTimeout(ctx, revocationTimeout/2)
	defer cancel()
	startTimes := make([]uint64, len(replicas))
	var calls sync.WaitGroup
	for index, name := range replicas {
		calls.Go(func() {
			if startUnixMs, err := m.mergeListFrom(ctx, []string{name}); err == nil {
				startTimes[index] = startUnixMs
			}
		})
	}
	calls.Wait()
	if startTimes = slices.DeleteFunc(append(startTimes, knownUnixMs), func(unixMs uint64) bool { return unixMs == 0 }); len(startTimes) == 0 {
		return 0
	}
	return slices.Min(startTimes)
}

// waitForRevocations must precede the read of an invite or a credential that grants access.
func (m *Moderation) waitForRevocations(ctx context.Context) error {
	select {
	case <-m.revocationsRecovered:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(revocationTimeout):
		return status.Error(codes.Unavailable, "moderation has restarted, and accepts no invite or moderator credential until an entry shard "+
			"has returned the list of revocations: try again, or use the administrator's credential")
	}
}

// importSeed offers the group this node's seed, or else a random ratchet. The group adopts it if it
// has no ratchet yet, or if a directory was issued from it.
func (m *Moderation) importSeed(ctx context.Context) error {
	path := filepath.Join(m.env.DataDirectory, seedFileName)
	durable.RemoveTemporaryFiles(path)
	text, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	ratchets := []*hushpb.Ratchet{keyring.GenerateRatchet()}
	if err == nil {
		if ratchets, err = keyring.ParseBackup(string(text)); err != nil {
			return fmt.Errorf("restore or delete %s: %w", path, err)
		}
	}
	_, markerErr := os.Stat(filepath.Join(m.env.DataDirectory, lossMarkerName))
	command := &hushpb.ModerationCommand_AddRatchets{Ratchets: ratchets, OnlyIfEmpty: len(m.selectUsedRatchets(ratchets)) == 0, FollowsLoss: markerErr == nil}
	if err := m.proposeCommand(ctx, &hushpb.ModerationCommand{Command: &hushpb.ModerationCommand_AddRatchets_{AddRatchets: command}}); err != nil {
		return err
	}
	return errors.Join(os.RemoveAll(path), SetLossMarker(m.env.DataDirectory, false))
}

// importSealedKeys adds the ratchets that directories seal to the state's own. They are missing after a rollback to
// before a loss of every disk. It reports no progress, because one pass finds them all.
func (m *Moderation) importSealedKeys(ctx context.Context) (madeProgress bool, err error) {
	cache, err := m.loadKeys()
	if err != nil || m.findLostDirectory(cache, math.MaxUint64) == nil {
		return false, err
	}
	var held []*hushpb.Ratchet
	if err := m.readState(func(view *state.View) { held = view.ListRatchets() }); err != nil {
		return false, err
	}
	opened := slices.DeleteFunc(m.selectUsedRatchets(held), func(recovered *hushpb.Ratchet) bool {
		return slices.ContainsFunc(held, func(ratchet *hushpb.Ratchet) bool { return keyring.Derives(ratchet, recovered) })
	})
	if len(opened) == 0 {
		return false, nil
	}
	command := &hushpb.ModerationCommand_AddRatchets{Ratchets: opened, IsIncomplete: true}
	return false, m.proposeCommand(ctx, &hushpb.ModerationCommand{Command: &hushpb.ModerationCommand_AddRatchets_{AddRatchets: command}})
}

// selectUsedRatchets returns what ratchets restore of the keys of the retained directories.
func (m *Moderation) selectUsedRatchets(ratchets []*hushpb.Ratchet) []*hushpb.Ratchet {
	return keyring.RecoverRatchets(ratchets, m.env.Store.ListAllDirectories())
}

// hasLostKeys reports whether a report can need a key that only an import restores.
func (m *Moderation) hasLostKeys(cache *keyring.Cache, totals *hushpb.ModerationTotals) bool {
	lossUnixMs := totals.GetKeyLossUnixMs()
	return lossUnixMs != 0 && m.getNowUnixMs() < lossUnixMs+uint64(directory.ReportWindow.Milliseconds()) || m.findLostDirectory(cache, math.MaxUint64) != nil
}

// DescribeProblem implements role.ProblemReporter. The node stays ready, because an operator may have no backup.
func (m *Moderation) DescribeProblem() string {
	if loaded := m.keys.Load(); !m.hasLostKeys(loaded.cache, loaded.totals) {
		return m.checkpoints.describeProblem()
	}
	return "has lost opening keys, and answers no report or join that needs them: run 'hush operator import-keys'"
}
