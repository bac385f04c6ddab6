package messages

import (
	"slices"

	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/client/internal/update"
)

// A post that is written again has the position and the timer of its first transmission. Its author states those separately, and a
// reader applies that statement whether it reads it before or after the post.

// maxPendingOriginCount bounds one author's stored origins whose posts have not arrived.
const maxPendingOriginCount = 2 * schema.MaxOutboxSize

// PostOrigin is the round that first completed a post, and the timer that the post got then.
type PostOrigin struct {
	ID    schema.ID
	Round uint64
	// TimerSeconds is nil if the post keeps the timer of the transmission that this member has read.
	TimerSeconds *uint32 `cbor:",omitzero"`
}

func buildOriginPrefix(groupID schema.ID, author [32]byte) []byte {
	return schema.TableReceived.BuildKey(groupID[:], []byte("origin "), author[:])
}

// ApplyOrigins takes the plausible origins that author has stated in round.
func (t *Table) ApplyOrigins(conversation *schema.Conversation, author [32]byte, origins []PostOrigin, round uint64) {
	prefix := buildOriginPrefix(conversation.ID, author)
	pendingCount := len(t.DB.ListKeys(prefix))
	for _, origin := range origins {
		switch post := t.FindMessage(origin.ID); {
		case post == nil && pendingCount < maxPendingOriginCount:
			key := slices.Concat(prefix, origin.ID[:])
			if stored := database.FindTransient[PostOrigin](&t.DB, key); stored == nil || origin.Round <= stored.Round {
				pendingCount++
				database.PutTransient(&t.DB, key, round, origin)
			}
		case post != nil && post.ConversationID == conversation.ID && post.Author == author && post.IsInHistory() && post.Round != 0:
			t.ApplyOrigin(conversation, post, origin)
		}
	}
}

// ApplyOrigin moves post, a stored row, to the round of origin, unless this member has read an earlier transmission.
func (t *Table) ApplyOrigin(conversation *schema.Conversation, post *schema.Message, origin PostOrigin) {
	u := t.LoadUpdate(post)
	if origin.Round > u.StoredRound || !t.canMove(conversation, u, origin.Round) {
		return
	}
	u.StoredRound = origin.Round
	t.ApplyChanges(conversation, t.OpenLog(conversation.ID).Merge(u, nil))
	post.TimeMs = min(post.TimeMs, t.Network.CloseTime(origin.Round).UnixMilli())
	if seconds := origin.TimerSeconds; seconds != nil && *seconds != post.TimerSeconds {
		t.DB.Delete(buildExpiryKey(post))
		if post.TimerSeconds, post.ExpiryMs = *seconds, 0; !post.IsUnread || post.HasUnreadEdit {
			t.StartTimer(post)
		}
	}
	t.PutMessage(post)
	t.EmitMessage(schema.EventMessageChanged, post)
}

// canMove reports whether storing u in round moves few rows. Honest origins are ascending, and move none but their own.
func (t *Table) canMove(conversation *schema.Conversation, u update.Update, round uint64) bool {
	u.StoredRound = round
	return t.OpenLog(conversation.ID).CountMoves(u, MaxReorderDistance) < MaxReorderDistance
}

// InsertPost is InsertText for a text or an action that was read from a group's channel.
func (t *Table) InsertPost(conversation *schema.Conversation, post *schema.Message) {
	if post.IsAction() {
		t.clearRefusedActions(conversation, post)
	} else {
		t.takeOrigin(conversation, post)
	}
	t.InsertText(conversation, post)
}

// takeOrigin gives post, which is new, the origin that its author has stated for it, if there is one.
func (t *Table) takeOrigin(conversation *schema.Conversation, post *schema.Message) {
	key := slices.Concat(buildOriginPrefix(conversation.ID, post.Author), post.ID[:])
	origin := database.FindTransient[PostOrigin](&t.DB, key)
	if origin == nil {
		return
	}
	if t.DB.Delete(key); origin.Round <= post.CompletionRound && t.canMove(conversation, post.BuildLogKey(), origin.Round) {
		post.CompletionRound, post.TimeMs = origin.Round, min(post.TimeMs, t.Network.CloseTime(origin.Round).UnixMilli())
		if origin.TimerSeconds != nil {
			post.TimerSeconds = *origin.TimerSeconds
		}
	}
}
