// Package directory holds a network's public description: the genesis, each operator's signed
// topology, and the signed directories of hop keys. Servers and clients share it.
package directory

import (
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"math/bits"
	"time"

	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/onion"
)

// Numbers fixed by the protocol.
const (
	// ProtocolVersion is the version of the genesis and of every message signed under it.
	ProtocolVersion = 1
	// MessageLifetime is how long a record is retained, and how long a message may first be shown.
	MessageLifetime = 30 * 24 * time.Hour
	// ReportWindow is how long after its round a message can be reported, grace included.
	ReportWindow = MessageLifetime + 2*24*time.Hour
	// MaxSlotsPerRound bounds Schedule.SlotLimit in every network.
	MaxSlotsPerRound = 16
	// RoundSizeLimit is the largest max_round_size. A mailbox shard reports all hints of a round in one Raft command.
	RoundSizeLimit = 1_800_000
	// MaxUndecidedRounds is the most rounds that are opened and not yet decided. docs/guarantees.md promises it.
	MaxUndecidedRounds = 3
	// PublishedEpochs is the number of epochs with a directory: the current one and those after it.
	PublishedEpochs = 3
)

// DefaultRoundInterval is the production round interval. See journal/slot-schedule.md.
const DefaultRoundInterval = 500 * time.Millisecond

// NewDefaultParameters returns the production parameters. The key periods are left for NewNetwork
// to derive, so that they follow a change of the round interval.
func NewDefaultParameters() *hushpb.Parameters {
	return &hushpb.Parameters{
		RoundIntervalMs: uint32(DefaultRoundInterval.Milliseconds()),
		RoundTimeoutMs:  10_000,
		MaxRoundSize:    200_000,
		RecordBodySize:  512,
		RecordsPerReply: 1,
		CommitmentBatch: 1,
		ForegroundSlots: 1,
	}
}

// Network is a parsed genesis. It is immutable.
type Network struct {
	// ID is the SHA-256 hash of Genesis.
	ID [32]byte
	// Genesis is the encoded hushpb.Genesis.
	Genesis        []byte
	Parameters     *hushpb.Parameters
	RoundInterval  time.Duration
	RoundTimeout   time.Duration
	Schedule       Schedule
	FrankingLayout franking.Layout
	OnionLayout    onion.Layout

	start        time.Time
	identityKeys [][]byte
}

// CompleteParameters returns a validated copy of parameters. Unless it sets them, an onion key lasts an hour and an epoch has 24 onion keys.
func CompleteParameters(parameters *hushpb.Parameters) (*hushpb.Parameters, error) {
	parameters = proto.CloneOf(parameters)
	parameters.OnionKeyRounds = cmp.Or(parameters.OnionKeyRounds, uint64(time.Hour.Milliseconds())/uint64(max(parameters.RoundIntervalMs, 1)))
	parameters.EpochRounds = cmp.Or(parameters.EpochRounds, 24*parameters.OnionKeyRounds)
	return parameters, validateParameters(parameters)
}

// NewNetwork creates a network from the operators' identity keys, given in Operators order, and CompleteParameters(parameters).
func NewNetwork(start time.Time, identityKeys []ed25519.PublicKey, parameters *hushpb.Parameters) (*Network, error) {
	parameters, err := CompleteParameters(parameters)
	if err != nil {
		return nil, err
	}
	genesis := &hushpb.Genesis{Version: ProtocolVersion, StartUnixMs: start.UnixMilli(), Parameters: parameters}
	for _, key := range identityKeys {
		genesis.IdentityKeys = append(genesis.IdentityKeys, key)
	}
	return ParseNetwork(hushpb.Marshal(genesis))
}

// ParseNetwork validates an encoded genesis.
func ParseNetwork(encoded []byte) (*Network, error) {
	var genesis hushpb.Genesis
	if err := proto.Unmarshal(encoded, &genesis); err != nil {
		return nil, fmt.Errorf("decode genesis: %w", err)
	}
	if genesis.Version != ProtocolVersion {
		return nil, fmt.Errorf("genesis has protocol version %d, expected %d", genesis.Version, ProtocolVersion)
	}
	if len(genesis.IdentityKeys) != len(Operators) || !haveKeySize(genesis.IdentityKeys...) {
		return nil, fmt.Errorf("genesis must list %d identity keys of %d bytes", len(Operators), keySize)
	}
	if err := validateParameters(genesis.Parameters); err != nil {
		return nil, err
	}
	frankingLayout := franking.Layout{CommitmentBatch: int(genesis.Parameters.CommitmentBatch)}
	network := &Network{
		ID:             sha256.Sum256(encoded),
		Genesis:        encoded,
		Parameters:     genesis.Parameters,
		RoundInterval:  time.Duration(genesis.Parameters.RoundIntervalMs) * time.Millisecond,
		RoundTimeout:   time.Duration(genesis.Parameters.RoundTimeoutMs) * time.Millisecond,
		FrankingLayout: frankingLayout,
		OnionLayout: onion.Layout{
			RecordBodySize:  int(genesis.Parameters.RecordBodySize),
			RecordsPerReply: int(genesis.Parameters.RecordsPerReply),
			TrailerSize:     frankingLayout.TrailerSize(),
		},
		start:        time.UnixMilli(genesis.StartUnixMs),
		identityKeys: genesis.IdentityKeys,
	}
	network.Schedule = network.deriveSchedule()
	return network, nil
}

type parameterLimit struct {
	name                    string
	value, minimum, maximum uint64
}

func checkLimits(limits []parameterLimit) error {
	for _, limit := range limits {
		if limit.value < limit.minimum || limit.value > limit.maximum {
			return fmt.Errorf("%s is %d, expected %d to %d", limit.name, limit.value, limit.minimum, limit.maximum)
		}
	}
	return nil
}

func validateParameters(p *hushpb.Parameters) error {
	if err := checkLimits([]parameterLimit{
		{"round_interval_ms", uint64(p.GetRoundIntervalMs()), 50, 60_000},
		{"round_timeout_ms", uint64(p.GetRoundTimeoutMs()), uint64(p.GetRoundIntervalMs()), 600_000},
		{"max_round_size", uint64(p.GetMaxRoundSize()), MaxSlotsPerRound, RoundSizeLimit},
		{"record_body_size", uint64(p.GetRecordBodySize()), 256, 4096},
		{"records_per_reply", uint64(p.GetRecordsPerReply()), 1, 8},
		{"commitment_batch", uint64(p.GetCommitmentBatch()), 1, 64},
		{"foreground_slots", uint64(p.GetForegroundSlots()), 1, MaxSlotsPerRound},
		{"onion_key_rounds", p.GetOnionKeyRounds(), 1, 1 << 32},
		{"epoch_rounds", p.GetEpochRounds(), p.GetOnionKeyRounds(), 256 * p.GetOnionKeyRounds()},
	}); err != nil {
		return err
	}
	if bits.OnesCount32(p.CommitmentBatch) != 1 {
		return fmt.Errorf("commitment_batch is %d, expected a power of two", p.CommitmentBatch)
	}
	if p.EpochRounds%p.OnionKeyRounds != 0 {
		return fmt.Errorf("onion_key_rounds (%d) must divide epoch_rounds (%d)", p.OnionKeyRounds, p.EpochRounds)
	}
	return nil
}

// IdentityKey returns an operator's public identity key.
func (n *Network) IdentityKey(operator Operator) ed25519.PublicKey {
	return n.identityKeys[operator-Entry]
}

// RoundAt returns the round that accepts submissions at time t.
func (n *Network) RoundAt(t time.Time) uint64 {
	return n.CountRounds(t.Sub(n.start))
}

// CountRounds returns the number of whole rounds in duration, or 0 if it is negative.
func (n *Network) CountRounds(duration time.Duration) uint64 {
	return uint64(max(duration, 0) / n.RoundInterval)
}

// CountRoundsCeil returns the least number of rounds that last at least duration.
func (n *Network) CountRoundsCeil(duration time.Duration) uint64 {
	return n.CountRounds(duration + n.RoundInterval - 1)
}

// OpenTime returns when a round starts to accept submissions.
func (n *Network) OpenTime(round uint64) time.Time {
	return n.start.Add(time.Duration(round) * n.RoundInterval)
}

// CloseTime returns when a round is sealed and starts to cross the chain.
func (n *Network) CloseTime(round uint64) time.Time {
	return n.OpenTime(round + 1)
}

// EpochOf returns the epoch that contains round.
func (n *Network) EpochOf(round uint64) uint64 {
	return round / n.Parameters.EpochRounds
}

// OnionKeyIndex returns which of its epoch's onion keys a round uses.
func (n *Network) OnionKeyIndex(round uint64) int {
	return int(round % n.Parameters.EpochRounds / n.Parameters.OnionKeyRounds)
}

// OnionKeyCount returns the number of onion keys that a hop has in each epoch.
func (n *Network) OnionKeyCount() int {
	return int(n.Parameters.EpochRounds / n.Parameters.OnionKeyRounds)
}
