package moderation

import (
	"context"
	"crypto/rand"
	"math"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"hushmarket.example/hush/internal/base/random"
	"hushmarket.example/hush/internal/net/transport"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
	"hushmarket.example/hush/internal/role/moderation/keyring"
	"hushmarket.example/hush/internal/role/moderation/state"
)

// loadedKeys is a result of loadKeys, and the totals of the state that it came from. It is immutable.
type loadedKeys struct {
	cache  *keyring.Cache
	totals *hushpb.ModerationTotals
}

// loadKeys returns the keys of the local state, after adding its directories to the store.
func (m *Moderation) loadKeys() (*keyring.Cache, error) {
	held := m.keys.Load()
	loaded := *held
	var directories []*hushpb.Signed
	if err := m.readState(func(view *state.View) {
		loaded.totals = view.Totals
		if view.Totals.KeyGeneration != held.totals.GetKeyGeneration() || view.Totals.FloorEpoch != held.totals.GetFloorEpoch() {
			loaded.cache = keyring.NewCache(view.ListRatchets())
			loaded.cache.CaseSenders = map[string][]byte{}
			for _, sender := range view.ListImportedSenders() {
				loaded.cache.CaseSenders[string(sender.CaseId)] = sender.MemberKey
			}
		}
		if view.Totals.LastSerial != held.totals.GetLastSerial() {
			directories = view.ListDirectories()
		}
	}); err != nil {
		return nil, err
	}
	if loaded.cache != held.cache || len(directories) > 0 {
		if err := m.env.Store.Merge(&hushpb.PublicState{Directories: slices.DeleteFunc(directories, m.isInStore)}); err != nil {
			return nil, err
		}
		m.keys.CompareAndSwap(held, &loaded) // If an older result wins, the next call replaces it.
	}
	return loaded.cache, nil
}

func (m *Moderation) isInStore(signed *hushpb.Signed) bool {
	document, err := hushpb.Unmarshal[hushpb.Directory](signed.Payload)
	return err == nil && m.env.Store.FindDirectory(document.Serial) != nil
}

// followState hands each committed directory to gossip, and drops erased keys from memory.
func (m *Moderation) followState(ctx context.Context) (err error) {
	_ = m.applied.WaitUntil(ctx, func() bool {
		_, err = m.loadKeys()
		return err != nil
	})
	return err
}

type directoryService struct {
	hushrpc.UnimplementedModerationDirectoryServer
	*Moderation
}

// PublishKeys implements hushrpc.ModerationDirectoryServer.
func (s *directoryService) PublishKeys(ctx context.Context, request *hushpb.PublishKeysRequest) (*hushpb.PublishKeysResponse, error) {
	hop, _ := transport.GetCaller(ctx)
	hopKeys, err := s.env.Network.ParseHopKeys(hop, request.Keys)
	if err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	if err := s.waitUntilCurrent(ctx); err != nil {
		return nil, err
	}
	// The entry must not regain an envelope key that it has erased, nor collect those of the far future.
	epoch, currentEpoch := hopKeys.Epoch, s.env.Network.EpochOf(s.env.CurrentRound())
	if epoch < currentEpoch || epoch > currentEpoch+directory.PublishedEpochs {
		return nil, status.Errorf(codes.OutOfRange, "epoch is %d, expected %d to %d", epoch, currentEpoch, currentEpoch+directory.PublishedEpochs)
	}
	command, err := s.buildPublishCommand(epoch)
	if err != nil {
		return nil, err
	}
	command.Hop, command.Keys = hop, request.Keys
	if err := s.commitKeys(ctx, command); err != nil {
		return nil, err
	}
	if hop != directory.Entry {
		return &hushpb.PublishKeysResponse{}, nil
	}
	return s.releaseEnvelopeKey(hopKeys)
}

// buildPublishCommand returns a command for epoch that has no hop's keys.
func (s *directoryService) buildPublishCommand(epoch uint64) (*hushpb.ModerationCommand_PublishKeys, error) {
	cache, err := s.loadKeys()
	if err != nil {
		return nil, err
	}
	keys, keyIndex := cache.DeriveKeys(epoch), 0
	if len(keys.Sealing) == 0 {
		return nil, status.Errorf(codes.OutOfRange, "the opening keys of epoch %d are erased", epoch)
	}
	command := &hushpb.ModerationCommand_PublishKeys{}
	if newest := findEpochDirectory(s.env.Store, epoch); newest != nil {
		command.Newest, keyIndex = newest.Signed, max(keys.FindIndex(newest.ModerationKey), 0)
	}
	command.Template = &hushpb.Directory{
		Serial:        chooseSerial(slices.Max(append(s.env.Store.Summarize().DirectorySerials, 0)), s.getNowUnixMs()),
		Epoch:         epoch,
		ModerationKey: keys.Sealing[keyIndex].Public[:],
		PriorityKey:   s.issuer.EncodeKey(),
		ReadClass:     s.env.Topology().ReadClass,
		UploadClass:   s.env.Topology().UploadClass,
	}
	if command.Template.SealedChainKeys, err = keys.SealChainKey(epoch, keyIndex, s.findLostDirectory(cache, epoch)); err != nil {
		return nil, err
	}
	return command, nil
}

// resealDirectories issues again each directory whose keys the state holds, and an imported backup does not derive.
// A group that started without any earlier directory had no key to which it could seal its chain key.
func (s *directoryService) resealDirectories(ctx context.Context, backup []*hushpb.Ratchet) error {
	held, err := s.loadVerifier(ctx)
	if err != nil {
		return err
	}
	directories := s.env.Store.ListAllDirectories()
	derived := keyring.NewCache(append(keyring.RecoverRatchets(backup, directories), backup...))
	for _, issued := range directories {
		if !held.keys.HasKeys(issued) || !areKeysLost(derived, issued) || issued != findEpochDirectory(s.env.Store, issued.Epoch) {
			continue
		}
		command, err := s.buildPublishCommand(issued.Epoch)
		if err == nil {
			err = s.commitKeys(ctx, command)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// maxSerialStep is a minute, in the unit of serials.
const maxSerialStep = 60_000

// chooseSerial returns the time, unless a clock that was ahead has issued newestSerial. The step is then random, or a
// restore of every server would give the serial of a lost directory to another one.
func chooseSerial(newestSerial, nowUnixMs uint64) uint64 {
	if newestSerial > nowUnixMs+maxSerialStep {
		return newestSerial + 1 + random.N[uint64](maxSerialStep)
	}
	return max(newestSerial+1, nowUnixMs)
}

// findLostDirectory returns the newest directory, up to maxEpoch, whose keys are neither in cache nor erased, or nil.
// A key of a later epoch would open the chain key of maxEpoch after its erasure.
func (m *Moderation) findLostDirectory(cache *keyring.Cache, maxEpoch uint64) (lost *directory.Directory) {
	for _, issued := range m.env.Store.ListAllDirectories() {
		isNewest := issued.Epoch <= maxEpoch && (lost == nil || issued.Epoch >= lost.Epoch)
		if isNewest && areKeysLost(cache, issued) {
			lost = issued
		}
	}
	return lost
}

// areKeysLost reports whether cache lacks the keys of issued, although their epoch is not erased.
func areKeysLost(cache *keyring.Cache, issued *directory.Directory) bool {
	return len(cache.DeriveKeys(issued.Epoch).Sealing) > 0 && !cache.HasKeys(issued)
}

// findFirstUnreadableRound returns the first round whose reports may need a lost key, or math.MaxUint64.
func (m *Moderation) findFirstUnreadableRound(cache *keyring.Cache) uint64 {
	round := uint64(math.MaxUint64)
	for _, issued := range m.env.Store.ListAllDirectories() {
		if areKeysLost(cache, issued) {
			round = min(round, issued.Epoch*m.env.Network.Parameters.EpochRounds)
		}
	}
	return round
}

// releaseEnvelopeKey answers the entry only once a directory records which ratchet the key is from.
// Otherwise the loss of that ratchet would go unnoticed, and would look like the entry's fault.
func (s *directoryService) releaseEnvelopeKey(entryKeys *hushpb.HopKeys) (*hushpb.PublishKeysResponse, error) {
	cache, err := s.loadKeys()
	if err != nil {
		return nil, err
	}
	issued := findEpochDirectory(s.env.Store, entryKeys.Epoch)
	if issued == nil || issued.FrankingKeys[0] != [32]byte(entryKeys.FrankingKey) {
		return nil, status.Errorf(codes.Unavailable, "another hop has not yet published its keys for epoch %d", entryKeys.Epoch)
	}
	keys := cache.DeriveKeys(issued.Epoch)
	keyIndex := keys.FindIndex(issued.ModerationKey)
	if keyIndex < 0 {
		return nil, status.Errorf(codes.Unavailable, "the opening keys of epoch %d are lost: import a key backup", issued.Epoch)
	}
	return &hushpb.PublishKeysResponse{EnvelopeKey: keys.Envelope[keyIndex][:]}, nil
}

func (s *directoryService) commitKeys(ctx context.Context, command *hushpb.ModerationCommand_PublishKeys) error {
	var isPublished bool
	if err := s.readState(func(view *state.View) { isPublished = view.IsPublished(command) }); err != nil || isPublished {
		return err
	}
	// The request ID stops a late copy of the command from restoring keys that the hop has since replaced.
	return s.proposeCommand(ctx, &hushpb.ModerationCommand{
		RequestId: []byte(rand.Text()),
		Command:   &hushpb.ModerationCommand_PublishKeys_{PublishKeys: command},
	})
}

// findEpochDirectory returns the newest directory of epoch, which may be any value, or nil.
func findEpochDirectory(store *directory.Store, epoch uint64) *directory.Directory {
	if found := store.FindNewestDirectory(epoch * store.Network.Parameters.EpochRounds); found != nil && found.Epoch == epoch {
		return found
	}
	return nil
}
