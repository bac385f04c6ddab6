package messages

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"hushmarket.example/hush/client/internal/account"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/client/internal/store"
)

// A backlog arrives newest first, so a position in a history does not tell which texts the member has seen. A timer starts only
// for a text that was shown, and the log names exactly those. It names an edit that made its text unread again in the same way.

// A register of account.ReadTexts takes further texts while it fits in one record, and up to maxReadTextCount of one call
// or after an unread text.
const (
	maxOpenReadTextCount = 16
	maxReadTextCount     = 128
)

// MarkTextsRead takes unread texts of one conversation that the member has been shown, and starts their timers.
func (t *Table) MarkTextsRead(texts []*schema.Message) {
	var disappearing []*schema.Message
	for _, text := range texts {
		if text.HasUnreadEdit && text.ExpiryMs != 0 {
			text.FirstExpiryMs = 0
			t.ExtendTimer(text)
			disappearing = append(disappearing, &schema.Message{ID: text.GetEditID(), ConversationID: text.ConversationID, Round: text.Round})
		} else if t.StartTimer(text); text.TimerSeconds != 0 {
			disappearing = append(disappearing, text)
		}
		t.clearUnread(text)
		t.PutMessage(text)
	}
	for chunk := range slices.Chunk(disappearing, maxReadTextCount) {
		t.recordReadTexts(chunk)
	}
	if len(texts) > 0 {
		t.recordReadPosition(t.conversations.ByID[texts[0].ConversationID])
	}
}

// MarkSpanRead marks the first limit texts of span, a part of SelectUnread, as read, except those for which isSkipped holds.
// It removes those limit texts from span, and returns their number.
func (t *Table) MarkSpanRead(span *store.Span, isSkipped func(*schema.Message) bool, limit int) int {
	texts := t.ListReferencedMessages(*span, limit)
	textCount := len(texts)
	if textCount > 0 {
		span.Start = schema.TableUnread.BuildKey(texts[textCount-1].BuildKey(), []byte{0})
	}
	t.MarkTextsRead(slices.DeleteFunc(texts, isSkipped))
	return textCount
}

// trackLateText takes each new row.
func (t *Table) trackLateText(text *schema.Message) {
	if !text.IsUnread || text.TimerSeconds == 0 {
		return
	}
	for last := range t.ScanTextsBackward(t.conversations.ByID[text.ConversationID]) {
		if bytes.Compare(text.BuildKey(), last.BuildKey()) < 0 {
			t.UnlistedIDs[text.ID] = true
		}
		return
	}
}

// recordReadTexts follows the start of the timers of texts, which belong to one conversation.
func (t *Table) recordReadTexts(texts []*schema.Message) {
	id := texts[0].ConversationID
	throughRound, key := min(t.Clock.GetCurrentRound(), t.findUnstartedRound(id)-1), t.openReadKeys[id]
	var read account.ReadTexts
	var newestKey account.Key
	if series := t.Account.ListSeries(id.BuildRegisterKey(account.KindReadTexts)); len(series) > 0 {
		newestKey = series[len(series)-1].Key
		read, _ = account.Decode[account.ReadTexts](series[len(series)-1])
	}
	// The registers above throughRound stay in the log, and their number is bounded. So each is filled, across runs.
	textCount := len(read.Digests) + len(texts)
	isContinued := read.LastRound > throughRound && textCount <= maxReadTextCount || newestKey == key && textCount <= maxOpenReadTextCount
	if !isContinued {
		read = account.ReadTexts{}
	}
	if !isContinued || newestKey != key || key.Kind == 0 {
		changeID := schema.GenerateID()
		key = id.BuildRegisterKey(account.KindReadTexts).WithChangeID(binary.BigEndian.Uint64(changeID[:]))
		t.openReadKeys[id] = key
	}
	for _, text := range texts {
		read.AddText(id, text.ID, text.Round)
	}
	read.ThroughRound = throughRound
	t.Account.RecordFact(key, read)
}

// findUnstartedRound returns the oldest round of a disappearing text whose timer has not started, or math.MaxUint64.
func (t *Table) findUnstartedRound(conversationID schema.ID) uint64 {
	round, laterCount := uint64(math.MaxUint64), 0
	for _, id := range t.DB.Scan(SelectUnread(conversationID)) {
		if text := t.FindMessage(schema.ID(id)); text != nil && text.TimerSeconds != 0 && text.ExpiryMs == 0 {
			round = min(round, max(text.Round, 1))
		}
		if round != math.MaxUint64 {
			if laterCount++; laterCount > MaxReorderDistance {
				break
			}
		}
	}
	return round
}
