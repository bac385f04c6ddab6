package grouphistory

import (
	"slices"
	"time"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/environment"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/schema"
)

// A member stores its oldest retained version of a group, and each valid change since. group.ResolveState computes the rest.
// schema.Group.State is the tip of the resulting chain, or the version before this member's removal.

const (
	// MaxDiscardedCount bounds the versions that each admin, or former one, can add beside the chain without a trailer of a lost round.
	MaxDiscardedCount = 32
	// MaxCopyCount bounds the stored copies of one version's changes. Beyond it, only a trailer of an earlier lost round counts.
	MaxCopyCount = 64
	// RetransmissionWindow is the time after a loss in which a retransmission gives a change the round of its trailer.
	// A shorter one needs a witness to be online sooner, and a longer one lets an admin withhold a hidden change for longer.
	RetransmissionWindow = 24 * time.Hour
)

type groupRoot struct {
	Snapshot []byte
	Round    uint64
}

func BuildRootKey(conversation *schema.Conversation) []byte {
	return schema.TableGroupHistory.BuildKey(conversation.ID[:], []byte{0})
}

// buildChangePrefix selects the copies for the version with forkKey, or for all versions if that is nil.
func buildChangePrefix(conversation *schema.Conversation, forkKey []byte) []byte {
	return schema.TableGroupHistory.BuildKey(conversation.ID[:], []byte{1}, forkKey)
}

func LoadLosses(e *environment.Environment) (losses group.Losses) {
	e.DB.LoadValue(schema.TableLosses.BuildKey(), &losses)
	return losses
}

func BuildAbortsKey() []byte { return schema.TableLosses.BuildKey([]byte{1}) }

// LoadAborts returns the losses of which this member knows that they held no record. Other members may not know that.
func LoadAborts(e *environment.Environment) (aborts []group.RoundRange) {
	e.DB.LoadValue(BuildAbortsKey(), &aborts)
	return aborts
}

// ResolveGroup returns nil if the member retains no version of the group.
func ResolveGroup(e *environment.Environment, conversation *schema.Conversation) *group.Resolution {
	g := conversation.Group
	if root := (groupRoot{}); g.Resolution == nil && e.DB.LoadValue(BuildRootKey(conversation), &root) {
		state, err := group.ParseSnapshot(root.Snapshot)
		if err != nil {
			e.DB.Stop(err)
			return nil
		}
		var changes []group.Change
		for _, change := range database.ListValues[group.Change](&e.DB, buildChangePrefix(conversation, nil)) {
			changes = append(changes, *change)
		}
		g.Resolution = ResolveChanges(e, conversation, state, root.Round, changes...)
	}
	return g.Resolution
}

func ResolveChanges(e *environment.Environment,
	conversation *schema.Conversation, root *group.State, round uint64, changes ...group.Change,
) *group.Resolution {
	return group.ResolveState(group.History{
		GroupID: conversation.ID[:], MemberKey: e.Profile.MemberKey, AuthorSeed: conversation.Group.AuthorSeed,
		Root: root, RootRound: round, Changes: changes, Losses: LoadLosses(e),
		WindowRoundCount: e.Network.CountRounds(RetransmissionWindow),
	})
}

// EraseHistory erases the group's superseded keys.
func EraseHistory(e *environment.Environment, conversation *schema.Conversation) {
	e.DB.DeletePrefix(schema.TableGroupHistory.BuildKey(conversation.ID[:]))
	e.DB.DeletePrefix(schema.TableGroupSuccessions.BuildKey(conversation.ID[:]))
	if g := conversation.Group; g != nil {
		g.Resolution, g.RetainedChannels, g.Reproposal, g.AbandonedKeyIDs = nil, nil, group.Reproposal{}, nil
		g.FirstUnreadRound = 0
	}
}

// StoreRoot keeps the changes. Those that do not descend from state have no effect.
func StoreRoot(e *environment.Environment, conversation *schema.Conversation, state *group.State, round uint64) {
	e.DB.PutValue(BuildRootKey(conversation), groupRoot{state.EncodeSnapshot(), round})
	conversation.Group.Resolution = nil
}

// IsCopyRedundant reports whether copied can affect no member's chain, given the stored copies for its version.
func IsCopyRedundant(e *environment.Environment, conversation *schema.Conversation, copied group.Change) bool {
	losses, copies := LoadLosses(e), database.ListValues[group.Change](&e.DB, buildChangePrefix(conversation, copied.ForkKey[:]))
	precedesAll := losses.ContainsRound(copied.TrailerRound) && !slices.ContainsFunc(copies, func(stored *group.Change) bool {
		return losses.ContainsRound(stored.TrailerRound) && stored.TrailerRound <= copied.TrailerRound
	})
	return len(copies) >= MaxCopyCount && !precedesAll || slices.ContainsFunc(copies, func(stored *group.Change) bool {
		lost, isLost := losses.FindRange(stored.StoredRound)
		if !copied.IsRetransmitted { // Only a channel's first valid change counts, and the first after that one's loss.
			return !stored.IsRetransmitted && (!isLost || copied.StoredRound <= lost.LastRound)
		}
		return !isLost && stored.StoredRound <= copied.StoredRound && string(stored.Envelope) == string(copied.Envelope) &&
			(!losses.ContainsRound(copied.TrailerRound) || stored.TrailerRound == copied.TrailerRound)
	})
}

func StoreChange(e *environment.Environment, conversation *schema.Conversation, copied group.Change) {
	id := schema.DeriveID(slices.Concat(schema.EncodeUint64(copied.StoredRound), schema.EncodeUint64(copied.TrailerRound), copied.Envelope))
	e.DB.PutValue(append(buildChangePrefix(conversation, copied.ForkKey[:]), id[:]...), copied)
	conversation.Group.Resolution = nil
}

// PruneHistory erases each version whose successor has expired, unless a loss keeps its channels in use.
func PruneHistory(e *environment.Environment, conversation *schema.Conversation) {
	g, resolution := conversation.Group, ResolveGroup(e, conversation)
	isRetained := func(version *group.Version) bool {
		return g.FindRetainedChannel(version.Key) != nil || g.FindRetainedChannel(group.DeriveForkKey(version.Key)) != nil
	}
	rootIndex := 0
	for _, successor := range resolution.Chain[1:] {
		if successor.RemovesSelf || !e.Clock.IsExpired(successor.StoredRound) || isRetained(successor.Parent) {
			break
		}
		rootIndex++
	}
	if rootIndex == 0 {
		return
	}
	for _, version := range slices.Concat(resolution.Chain, resolution.Discarded) {
		if forkKey := group.DeriveForkKey(version.Key); slices.Contains(resolution.Chain[:rootIndex], version.FindForkPoint()) {
			e.DB.DeletePrefix(buildChangePrefix(conversation, forkKey[:]))
		}
	}
	StoreRoot(e, conversation, resolution.Chain[rootIndex].State, resolution.Chain[rootIndex].Round)
}

// DeriveVersionID returns the hushpb.Payload.VersionId of the version with forkKey.
func DeriveVersionID(forkKey channel.Key) []byte {
	id := schema.DeriveKeyID(forkKey)
	return id[:]
}
