package conversations

import (
	"bytes"
	"crypto/sha256"
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// A member cannot read the changes from before its addition. So each snapshot lists the members who were removed.

const labelRemovalTag = "hush/v1/group/removal-tag\x00"

type removalTag [8]byte

func deriveRemovalTag(conversation *schema.Conversation, memberKey [32]byte) removalTag {
	digest := sha256.Sum256(slices.Concat([]byte(labelRemovalTag), conversation.ID[:], memberKey[:]))
	return removalTag(digest[:])
}

// buildRemovalTagsKey returns the key of the tags that snapshots have listed. CloseGroup deletes it with the states.
func buildRemovalTagsKey(conversation *schema.Conversation) []byte {
	return schema.TableGroupStates.BuildKey(conversation.ID[:], []byte{0})
}

func (t *Authors) loadRemovalTags(conversation *schema.Conversation) (tags []removalTag) {
	t.DB.LoadValue(buildRemovalTagsKey(conversation), &tags)
	return tags
}

// WasRemoved reports whether an admin has removed the member with memberKey since its last addition to the group.
func (t *Authors) WasRemoved(conversation *schema.Conversation, memberKey [32]byte) bool {
	return t.LoadAuthor(conversation.ID, memberKey).WasRemoved ||
		slices.Contains(t.loadRemovalTags(conversation), deriveRemovalTag(conversation, memberKey))
}

// maxRemovalTagCount is as many as a snapshot can hold.
const maxRemovalTagCount = channel.MaxEnvelopeSize / len(removalTag{})

// StoreRemovalTags adds the tags of an encoded snapshot to the stored ones.
func (t *Authors) StoreRemovalTags(conversation *schema.Conversation, encoded []byte) {
	snapshot, _ := hushpb.Unmarshal[hushpb.GroupSnapshot](encoded) // group.ParseSnapshot has accepted it.
	tags := t.loadRemovalTags(conversation)
	for tag := range slices.Chunk(snapshot.GetRemovalTags(), len(removalTag{})) {
		if len(tag) == len(removalTag{}) {
			tags = append(tags, removalTag(tag))
		}
	}
	slices.SortFunc(tags, func(a, b removalTag) int { return bytes.Compare(a[:], b[:]) })
	tags = slices.Compact(tags)
	t.DB.PutValue(buildRemovalTagsKey(conversation), tags[:min(len(tags), maxRemovalTagCount)])
}

// PruneRemovalTags deletes the tags of the current roster's members.
func (t *Authors) PruneRemovalTags(conversation *schema.Conversation) {
	tags := t.loadRemovalTags(conversation)
	if len(tags) == 0 {
		return
	}
	isInRoster := map[removalTag]bool{}
	for _, member := range conversation.Group.State.Roster {
		isInRoster[deriveRemovalTag(conversation, member.MemberKey)] = true
	}
	t.DB.PutValue(buildRemovalTagsKey(conversation), slices.DeleteFunc(tags, func(tag removalTag) bool { return isInRoster[tag] }))
}

// EncodeSnapshot returns state with as many removal tags as fit an envelope, this member's own first.
func (t *Authors) EncodeSnapshot(conversation *schema.Conversation, state *group.State) []byte {
	const fieldOverhead = 4
	var tags []byte
	prefix, isListed := schema.TableAuthors.BuildKey(conversation.ID[:]), map[removalTag]bool{}
	snapshot := state.EncodeSnapshot()
	appendTag := func(tag removalTag) {
		if !isListed[tag] && len(snapshot)+fieldOverhead+len(tags)+len(tag) <= channel.MaxEnvelopeSize {
			tags, isListed[tag] = append(tags, tag[:]...), true
		}
	}
	keys := t.DB.ListKeys(prefix)
	for index, author := range database.ListValues[schema.Author](&t.DB, prefix) {
		if author.WasRemoved {
			appendTag(deriveRemovalTag(conversation, [32]byte(keys[index][len(prefix):])))
		}
	}
	for _, tag := range t.loadRemovalTags(conversation) {
		appendTag(tag)
	}
	return append(snapshot, hushpb.Marshal(&hushpb.GroupSnapshot{RemovalTags: tags})...)
}

func (t *Authors) HasProvenKey(conversation *schema.Conversation, member group.Member) bool {
	return slices.Contains(t.LoadAuthor(conversation.ID, member.MemberKey).ProvenKeys, member.AuthorKey)
}
