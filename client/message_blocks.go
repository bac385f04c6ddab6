package client

import (
	"fmt"
	"slices"

	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/projection"
	"hushmarket.example/hush/client/internal/update"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// This file stores what projection.FindVisibility defers or collapses.

// blockInterval is a range of rounds in which a member was blocked.
type blockInterval = projection.Interval

const openEndRound = projection.OpenEndRound

// blockHistory maps a fingerprint to its intervals, oldest first.
type blockHistory map[string][]blockInterval

func (p *profileRecord) isBlocked(memberKey [32]byte) bool {
	return len(p.BlockedMembers) > 0 && slices.Contains(p.BlockedMembers, franking.FormatFingerprint(memberKey))
}

// getBlocks leaves IsActive unset.
func (p *profileRecord) getBlocks(memberKey [32]byte) (blocks projection.Blocks) {
	if len(p.BlockHistory) > 0 {
		blocks.Intervals = p.BlockHistory[franking.FormatFingerprint(memberKey)]
	}
	if len(blocks.Intervals) == 0 && p.isBlocked(memberKey) { // The block is older than BlockHistory.
		blocks.Intervals = []blockInterval{{0, openEndRound}}
	}
	return blocks
}

// findBlockEnd returns the EndRound of the member's block that contains round, or 0.
func (p *profileRecord) findBlockEnd(memberKey [32]byte, round uint64) uint64 {
	return p.getBlocks(memberKey).FindEnd(round)
}

// wasBlocked reports whether the member is blocked now, or was in round. What precedes a restore is
// judged by its round alone, because the lost profile may have shown it before the block.
func (p *profileRecord) wasBlocked(memberKey [32]byte, round uint64) bool {
	return round > p.RestoredRound && p.isBlocked(memberKey) || p.findBlockEnd(memberKey, round) != 0
}

// wasWrittenDuringBlock reports whether the member vouches that it wrote payload during a block, whichever round stored it.
func (p *profileRecord) wasWrittenDuringBlock(memberKey [32]byte, payload *hushpb.Payload) bool {
	return payload.GetIsDated() && p.getBlocks(memberKey).ContainsSequence(payload.GetSequence())
}

// deferredUpdate is a post that waits for the end of a block. Unlike a contact's channel, a group's is read during one.
type deferredUpdate struct {
	Message         *messageRecord
	Evidence        []byte
	CompletionRound uint64         `cbor:",omitzero"`
	Order           groupNameOrder `cbor:",omitzero"`
}

// buildDeferredPrefix starts the keys of the group's deferredUpdates. Like the history, they outlast the membership.
func buildDeferredPrefix(groupID identifier) []byte {
	return tableReceived.buildKey(groupID[:], []byte("deferred "))
}

// deferBlockedName takes an authenticated post that a block hides.
func (p *groupPosts) deferBlockedName(conversation *conversationRecord, post receivedPost) bool {
	message := p.verifier.verifyContent(post.receivedEnvelope, post.payload, post.author.MemberKey)
	switch {
	case message == nil:
	case message.Content.Kind == franking.KindText && post.role >= group.RolePoster, message.Content.Kind == franking.KindDisplayName,
		message.Content.Kind == franking.KindGroupName && post.laterRole == group.RoleAdmin:
		if p.messages.deferUpdate(conversation, message, post.getNameOrder()); message.pairedName != nil {
			p.messages.deferUpdate(conversation, message.pairedName, groupNameOrder{})
		}
		if !p.profile.isBlocked(message.Author) {
			p.messages.applyDeferredUpdates(conversation)
		}
	}
	return true
}

// deferUpdate keeps each text from before the block. Of the names, it keeps only the author's last of each kind.
func (t *messageTable) deferUpdate(conversation *conversationRecord, message *messageRecord, order groupNameOrder) {
	key := slices.Concat(buildDeferredPrefix(conversation.ID), message.Author[:], []byte{byte(message.Content.Kind)})
	switch {
	case message.Content.Kind == franking.KindText:
		blocks := t.profile.getBlocks(message.Author)
		if blocks.IsActive = true; projection.FindVisibility(message.buildUpdate(update.KindText), blocks) == projection.Discarded {
			return
		}
		key = slices.Concat(key, encodeUint64(message.Sequence), message.ID[:])
	case order.IsRepeated:
		key = append(key, 1)
	}
	if previous := database.FindTransient[deferredUpdate](&t.db, key); previous == nil || previous.Message.Sequence < message.Sequence {
		database.PutTransient(&t.db, key, message.Round, deferredUpdate{message, message.evidence, message.completionRound, order})
	}
}

// applyDeferredUpdates inserts the deferredUpdates whose authors are no longer blocked, if they can still be reported.
func (t *messageTable) applyDeferredUpdates(conversation *conversationRecord) {
	for _, key := range t.db.ListKeys(buildDeferredPrefix(conversation.ID)) {
		deferred := database.FindTransient[deferredUpdate](&t.db, key)
		if deferred == nil || t.profile.isBlocked(deferred.Message.Author) {
			continue
		}
		message := deferred.Message
		message.evidence, message.completionRound = deferred.Evidence, deferred.CompletionRound
		switch t.db.Delete(key); {
		case t.clock.isExpired(message.Round) || t.findMessage(message.ID) != nil:
		case message.Content.Kind == franking.KindText:
			t.insertText(conversation, message)
		case message.Content.Kind == franking.KindGroupName:
			t.insertGroupName(conversation, message, deferred.Order)
		default:
			t.insertName(conversation, message)
		}
	}
}

// collapseText stores a text outside the history, which gets an event in its place.
func (t *messageTable) collapseText(conversation *conversationRecord, message *messageRecord) {
	message.IsCollapsed = true
	t.insertMessage(conversation, message)
	event := historyEventRecord{Kind: HistoryCollapsed, Actor: t.authors.describeMember(conversation, message.Author), MessageID: message.ID}
	t.timeline.putEvent(conversation, message.getPosition(), message.Round, event)
}

// expandMessage is Client.ExpandMessage.
func (t *messageTable) expandMessage(messageID string) (*messageRecord, error) {
	message, err := t.getMessage(messageID)
	if err != nil {
		return nil, err
	}
	if !message.IsCollapsed {
		return nil, fmt.Errorf("%w: the message is not collapsed", ErrNotAllowed)
	}
	conversation, u := t.conversations.byID[message.ConversationID], t.loadUpdate(message)
	message.evidence = t.loadEvidence(message)
	t.deleteMessage(message)
	t.db.Delete(buildTombstoneKey(conversation.ID, message.ID))
	if u.Kind, message.IsCollapsed = update.KindText, false; conversation.Contact != nil {
		message.TimerSeconds = projection.FindTimer(u, conversation.Contact.listOwnTimers())
	}
	t.showText(conversation, message, u)
	return message, nil
}
