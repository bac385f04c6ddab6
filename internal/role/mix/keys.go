package mix

import (
	"context"
	"crypto/hkdf"
	"crypto/sha256"
	"fmt"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/onion"
)

// hopKeys are a hop's secrets for one onion key period.
type hopKeys struct {
	onionKey, frankingSeed, envelopeKey [32]byte
	// directoryDigest identifies the directory that publishes them.
	directoryDigest [32]byte
	directory       *directory.Directory
}

// getLayout returns the sizes of class under the keys' directory. The genesis fixes those of the write class.
func (k *hopKeys) getLayout(network *directory.Network, class onion.Class) onion.Layout {
	if class == onion.ClassWrite {
		return network.OnionLayout
	}
	return k.directory.GetLayout(class)
}

// deriveRoundKey returns a secret for one purpose in one round of one class. It derives from the onion key, so
// erasing that key also erases the round's permutation.
func (k *hopKeys) deriveRoundKey(purpose string, plan *hushpb.RoundPlan) [32]byte {
	info := fmt.Sprintf("hush/v1/mix/%s/%d", purpose, plan.Round)
	if class := dataflow.GetClass(plan); class != onion.ClassWrite {
		info += "/" + class.String()
	}
	key, err := hkdf.Key(sha256.New, k.onionKey[:], nil, info, 32)
	if err != nil {
		panic(err) // Only an invalid key length fails.
	}
	return [32]byte(key)
}

// keyCache holds the keys of the rounds in progress, in memory only.
type keyCache struct {
	env     *role.Environment
	entries sync.Map // keyPeriod to *hopKeys
}

type keyPeriod struct {
	directorySerial uint64
	lastRound       uint64
}

// Run implements role.Role. It drops the keys of periods that have ended.
func (c *keyCache) Run(ctx context.Context) error {
	for notify.Sleep(ctx, c.env.Network.RoundTimeout) == nil {
		for period := range c.entries.Range {
			if period.(keyPeriod).lastRound < c.env.CurrentRound() {
				c.entries.Delete(period)
			}
		}
	}
	return nil
}

// getKeys returns the keys that the plan's directory publishes for this hop. Any other key is an
// error of the task: peeling with it would drop every onion and still commit the round.
func (c *keyCache) getKeys(ctx context.Context, plan *hushpb.RoundPlan) (*hopKeys, error) {
	periodLength := c.env.Network.Parameters.OnionKeyRounds
	period := keyPeriod{plan.DirectorySerial, (plan.Round/periodLength+1)*periodLength - 1}
	if keys, found := c.entries.Load(period); found {
		return keys.(*hopKeys), nil
	}
	published, err := c.env.Store.WaitForDirectory(ctx, plan.DirectorySerial)
	if err != nil {
		return nil, fmt.Errorf("wait for directory %d: %w", plan.DirectorySerial, err)
	}
	secrets, err := role.CallControl(ctx, c.env, c.env.Operator, func(ctx context.Context, connection grpc.ClientConnInterface) (*hushpb.RoundKeys, error) {
		return hushrpc.NewHopControlClient(connection).GetRoundKeys(ctx, &hushpb.GetRoundKeysRequest{Round: plan.Round})
	})
	if err != nil {
		return nil, err
	}
	keys := &hopKeys{directoryDigest: published.Digest, directory: published}
	copy(keys.onionKey[:], secrets.OnionKey)
	copy(keys.frankingSeed[:], secrets.FrankingSeed)
	if copy(keys.envelopeKey[:], secrets.EnvelopeKey) != len(keys.envelopeKey) && c.env.Operator == directory.Entry {
		return nil, status.Errorf(codes.Unavailable, "the entry has no envelope key for round %d yet", plan.Round)
	}
	hopIndex := c.env.Operator - directory.Entry
	if published.FrankingKeys[hopIndex] != franking.DerivePublicKey(keys.frankingSeed) ||
		published.OnionKeys(plan.Round)[hopIndex] != onion.DerivePublicKey(keys.onionKey) {
		return nil, status.Errorf(codes.FailedPrecondition, "this hop does not hold the keys of directory %d for round %d", plan.DirectorySerial, plan.Round)
	}
	c.entries.Store(period, keys)
	return keys, nil
}
