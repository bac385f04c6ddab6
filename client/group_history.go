package client

import (
	"slices"
	"time"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/group"
)

// A member stores its oldest retained version of a group, and each valid change since. group.ResolveState computes the rest.
// groupRecord.state is the tip of the resulting chain, or the version before this member's removal.

const (
	tableGroupHistory table = 37 // conversation, 0 -> groupRoot; conversation, 1, fork key, ID of the copy -> group.Change
	tableLosses       table = 38 // -> group.Losses

	// maxDiscardedCount bounds the versions that each admin, or former one, can add beside the chain without a trailer of a lost round.
	maxDiscardedCount = 32
	// maxCopyCount bounds the stored copies of one version's changes. Beyond it, only a trailer of an earlier lost round counts.
	maxCopyCount = 64
	// retransmissionWindow is the time after a loss in which a retransmission gives a change the round of its trailer.
	// A shorter one needs a witness to be online sooner, and a longer one lets an admin withhold a hidden change for longer.
	retransmissionWindow = 24 * time.Hour
)

type groupRoot struct {
	Snapshot []byte
	Round    uint64
}

func buildRootKey(conversation *conversationRecord) []byte {
	return tableGroupHistory.buildKey(conversation.ID[:], []byte{0})
}

// buildChangePrefix selects the copies for the version with forkKey, or for all versions if that is nil.
func buildChangePrefix(conversation *conversationRecord, forkKey []byte) []byte {
	return tableGroupHistory.buildKey(conversation.ID[:], []byte{1}, forkKey)
}

func (e *environment) loadLosses() (losses group.Losses) {
	e.db.LoadValue(tableLosses.buildKey(), &losses)
	return losses
}

// resolveGroup returns nil if the member retains no version of the group.
func (e *environment) resolveGroup(conversation *conversationRecord) *group.Resolution {
	g := conversation.Group
	if root := (groupRoot{}); g.resolution == nil && e.db.LoadValue(buildRootKey(conversation), &root) {
		state, err := group.ParseSnapshot(root.Snapshot)
		if err != nil {
			e.db.Stop(err)
			return nil
		}
		var changes []group.Change
		for _, change := range database.ListValues[group.Change](&e.db, buildChangePrefix(conversation, nil)) {
			changes = append(changes, *change)
		}
		g.resolution = e.resolveChanges(conversation, state, root.Round, changes...)
	}
	return g.resolution
}

func (e *environment) resolveChanges(
	conversation *conversationRecord, root *group.State, round uint64, changes ...group.Change,
) *group.Resolution {
	return group.ResolveState(group.History{
		GroupID: conversation.ID[:], MemberKey: e.profile.MemberKey, AuthorSeed: conversation.Group.AuthorSeed,
		Root: root, RootRound: round, Changes: changes, Losses: e.loadLosses(),
		WindowRoundCount: e.network.CountRounds(retransmissionWindow),
	})
}

// eraseHistory erases the group's superseded keys.
func (e *environment) eraseHistory(conversation *conversationRecord) {
	e.db.DeletePrefix(tableGroupHistory.buildKey(conversation.ID[:]))
	e.db.DeletePrefix(tableGroupSuccessions.buildKey(conversation.ID[:]))
	if g := conversation.Group; g != nil {
		g.resolution, g.RetainedChannels, g.Reproposal, g.AbandonedKeyIDs = nil, nil, group.Reproposal{}, nil
	}
}

// storeRoot keeps the changes. Those that do not descend from state have no effect.
func (e *environment) storeRoot(conversation *conversationRecord, state *group.State, round uint64) {
	e.db.PutValue(buildRootKey(conversation), groupRoot{state.EncodeSnapshot(), round})
	conversation.Group.resolution = nil
}

// isCopyRedundant reports whether copied can affect no member's chain, given the stored copies for its version.
func (e *environment) isCopyRedundant(conversation *conversationRecord, copied group.Change) bool {
	losses, copies := e.loadLosses(), database.ListValues[group.Change](&e.db, buildChangePrefix(conversation, copied.ForkKey[:]))
	precedesAll := losses.ContainsRound(copied.TrailerRound) && !slices.ContainsFunc(copies, func(stored *group.Change) bool {
		return losses.ContainsRound(stored.TrailerRound) && stored.TrailerRound <= copied.TrailerRound
	})
	return len(copies) >= maxCopyCount && !precedesAll || slices.ContainsFunc(copies, func(stored *group.Change) bool {
		lost, isLost := losses.FindRange(stored.StoredRound)
		if !copied.IsRetransmitted { // Only a channel's first valid change counts, and the first after that one's loss.
			return !stored.IsRetransmitted && (!isLost || copied.StoredRound <= lost.LastRound)
		}
		return !isLost && stored.StoredRound <= copied.StoredRound && string(stored.Envelope) == string(copied.Envelope) &&
			(!losses.ContainsRound(copied.TrailerRound) || stored.TrailerRound == copied.TrailerRound)
	})
}

func (e *environment) storeChange(conversation *conversationRecord, copied group.Change) {
	id := deriveIdentifier(slices.Concat(encodeUint64(copied.StoredRound), encodeUint64(copied.TrailerRound), copied.Envelope))
	e.db.PutValue(append(buildChangePrefix(conversation, copied.ForkKey[:]), id[:]...), copied)
	conversation.Group.resolution = nil
}

// pruneHistory erases each version whose successor has expired, unless a loss keeps its channels in use.
func (e *environment) pruneHistory(conversation *conversationRecord) {
	g, resolution := conversation.Group, e.resolveGroup(conversation)
	isRetained := func(version *group.Version) bool {
		return g.findRetainedChannel(version.Key) != nil || g.findRetainedChannel(group.DeriveForkKey(version.Key)) != nil
	}
	rootIndex := 0
	for _, successor := range resolution.Chain[1:] {
		if successor.RemovesSelf || !e.clock.isExpired(successor.StoredRound) || isRetained(successor.Parent) {
			break
		}
		rootIndex++
	}
	if rootIndex == 0 {
		return
	}
	for _, version := range slices.Concat(resolution.Chain, resolution.Discarded) {
		if forkKey := group.DeriveForkKey(version.Key); slices.Contains(resolution.Chain[:rootIndex], version.FindForkPoint()) {
			e.db.DeletePrefix(buildChangePrefix(conversation, forkKey[:]))
		}
	}
	e.storeRoot(conversation, resolution.Chain[rootIndex].State, resolution.Chain[rootIndex].Round)
}

func deriveKeyID(key channel.Key) identifier { return deriveIdentifier(key[:]) }

// deriveVersionID returns the hushpb.Payload.VersionId of the version with forkKey.
func deriveVersionID(forkKey channel.Key) []byte {
	id := deriveKeyID(forkKey)
	return id[:]
}
