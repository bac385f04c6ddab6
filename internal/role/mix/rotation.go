package mix

import (
	"context"
	"time"

	"google.golang.org/grpc"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/onion"
)

const (
	publishInterval = 500 * time.Millisecond
	publishTimeout  = 5 * time.Second
	// followerPublishInterval is longer, because the leader has usually published.
	followerPublishInterval = 4 * publishInterval
	// floorStep is the least number of rounds by which the floor rises, to limit log entries.
	floorStep         = 4
	followerFloorStep = 8 * floorStep
)

// publishKeys keeps the hop's keys in the directories of the current and coming epochs. The same
// steps restore a hop that lost its keys: it holds none, or none that match, so it publishes again.
func (c *Control) publishKeys(ctx context.Context) {
	for err := c.env.Clock.WaitUntilAgreed(ctx); err == nil; err = notify.WaitForTick(ctx, publishInterval) {
		c.runForEachEpoch(ctx, c.generateEpoch) // Followers may need these while publishEpoch times out.
		c.runForEachEpoch(ctx, c.publishEpoch)
	}
}

// publishAsFollower publishes the keys of a leader that does not reach moderation. If such a leader resigned instead,
// an outage of moderation would cause elections at every hop. The barrier keeps a stale replica from publishing replaced keys.
func (c *Control) publishAsFollower(ctx context.Context) {
	for notify.Sleep(ctx, followerPublishInterval) == nil {
		if !c.group.Status().IsLeader && c.env.Clock.IsAgreed() && c.group.ReadBarrier(ctx) == nil {
			c.runForEachEpoch(ctx, c.publishEpoch)
		}
	}
}

// runForEachEpoch runs step for the current and coming epochs, until it fails.
func (c *Control) runForEachEpoch(ctx context.Context, step func(context.Context, uint64) error) {
	for ahead := range uint64(directory.PublishedEpochs) {
		epoch := c.env.Network.EpochOf(c.env.CurrentRound()) + ahead
		if err := step(ctx, epoch); err != nil {
			if ctx.Err() == nil {
				c.env.Logger.Warn("cannot publish keys", "epoch", epoch, "error", err)
			}
			return
		}
	}
}

func (c *Control) generateEpoch(ctx context.Context, epoch uint64) error {
	if c.state.ViewSecrets(epoch, func(*hushpb.EpochSecrets) {}) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, publishTimeout)
	defer cancel()
	command := &hushpb.HopCommand_AddSecrets{AddSecrets: generateSecrets(c.env.Network, epoch)}
	_, err := c.proposeCommand(ctx, &hushpb.HopCommand{Command: command})
	return err
}

// publishEpoch does nothing unless the hop has the secrets of epoch.
func (c *Control) publishEpoch(ctx context.Context, epoch uint64) error {
	ctx, cancel := context.WithTimeout(ctx, publishTimeout)
	defer cancel()
	var frankingKey [32]byte
	var lacksEnvelopeKey bool
	keys := &hushpb.HopKeys{Epoch: epoch, FrankingKey: frankingKey[:], MaxBucketBits: directory.ComputeBucketBits(c.env.Topology().ActiveMemberCount)}
	readKeys := func(secrets *hushpb.EpochSecrets) {
		frankingKey, keys.OnionKeys = franking.DerivePublicKey([32]byte(secrets.FrankingSeed)), secrets.OnionPublicKeys
		lacksEnvelopeKey = c.env.Operator == directory.Entry && secrets.EnvelopeKey == nil
	}
	if !c.state.ViewSecrets(epoch, readKeys) {
		return nil
	}
	newest := c.env.Store.FindNewestDirectory(epoch * c.env.Network.Parameters.EpochRounds)
	if newest != nil && newest.FrankingKeys[c.env.Operator-directory.Entry] == frankingKey && !lacksEnvelopeKey {
		return nil
	}
	request := &hushpb.PublishKeysRequest{Keys: c.env.Network.Sign(c.env.IdentityKey, keys)}
	response, err := role.CallControl(ctx, c.env, directory.Moderation,
		func(ctx context.Context, connection grpc.ClientConnInterface) (*hushpb.PublishKeysResponse, error) {
			return hushrpc.NewModerationDirectoryClient(connection).PublishKeys(ctx, request)
		})
	if err == nil && lacksEnvelopeKey {
		command := &hushpb.HopCommand_SetEnvelopeKey{SetEnvelopeKey: &hushpb.EpochSecrets{Epoch: epoch, EnvelopeKey: response.EnvelopeKey}}
		_, err = c.proposeCommand(ctx, &hushpb.HopCommand{Command: command})
	}
	return err
}

func generateSecrets(network *directory.Network, epoch uint64) *hushpb.EpochSecrets {
	frankingSeed, _ := franking.GenerateKey()
	secrets := &hushpb.EpochSecrets{Epoch: epoch, FrankingSeed: frankingSeed[:]}
	for range network.OnionKeyCount() {
		privateKey, publicKey := onion.GenerateKey()
		secrets.OnionKeys = append(secrets.OnionKeys, privateKey[:])
		secrets.OnionPublicKeys = append(secrets.OnionPublicKeys, publicKey[:])
	}
	return secrets
}

// raiseFloor moves the floor past the rounds that both this operator's agreed clock and the
// mailbox tier's decisions have left behind (invariant I9). Followers do so less often, in case the leader does not reach that tier.
func (c *Control) raiseFloor(ctx context.Context) {
	network := c.env.Network
	liveRoundCount := network.CountRounds(2*network.RoundTimeout) + directory.MaxUndecidedRounds
	var floor uint64
	c.env.FollowDecisions(ctx, role.DecisionSubscription{
		BuildRequest: func() *hushpb.WatchDecisionsRequest { return new(hushpb.WatchDecisionsRequest) },
		Handle: func(decision *hushpb.Decision, _ *hushpb.WatchDecisionsResponse) error {
			reached := min(decision.Round, c.env.CurrentRound())
			current, step := c.group.Status(), uint64(followerFloorStep)
			if current.IsLeader {
				step = floorStep
			}
			if !current.Ready || !c.env.Clock.IsAgreed() || reached < floor+step+liveRoundCount {
				return nil
			}
			floor = reached - liveRoundCount
			_, err := c.proposeCommand(ctx, &hushpb.HopCommand{Command: &hushpb.HopCommand_RaiseFloor{RaiseFloor: floor}})
			return err
		},
		IdleTimeout: network.RoundTimeout,
		RetryDelay:  publishInterval,
	})
}

// eraseHistory removes erased keys from this replica's log and snapshots. It also runs once at
// start, in case a crash interrupted the last erasure.
func (c *Control) eraseHistory(ctx context.Context) error {
	for c.group.WaitReady(ctx) == nil {
		erased := c.state.Erased.Changed()
		if err := c.group.EraseHistory(ctx); err != nil && ctx.Err() == nil {
			return err
		}
		select {
		case <-erased:
		case <-ctx.Done():
			return nil
		}
	}
	return nil
}
