package client

import (
	"fmt"
	"slices"
	"time"

	"hushmarket.example/hush/client/internal/database"
)

// noticeRecord is a Notice.
type noticeRecord struct {
	ID             string         `cbor:"id"`
	Kind           NoticeKind     `cbor:"kind"`
	ConversationID string         `cbor:"conversation_id,omitempty"`
	Time           time.Time      `cbor:"time"`
	Warning        sanctionRecord `cbor:"warning,omitzero"`
}

// noticeTable stores the notices that the member has not dismissed.
type noticeTable struct {
	*environment
}

// listNotices returns the oldest first.
func (t *noticeTable) listNotices() []*noticeRecord {
	notices := database.ListValues[noticeRecord](&t.db, tableNotices.buildKey())
	slices.SortStableFunc(notices, func(a, b *noticeRecord) int { return a.Time.Compare(b.Time) })
	return notices
}

func (t *noticeTable) dismissNotice(noticeID string) error {
	id := parseIdentifier(noticeID)
	if !t.db.HasKey(tableNotices.buildKey(id[:])) {
		return fmt.Errorf("notice %.40q %w", noticeID, ErrNotFound)
	}
	t.db.Delete(tableNotices.buildKey(id[:]))
	t.events.emitChange(EventNotices, identifier{})
	return nil
}

// addNotice replaces any notice of the same kind and conversation, which bounds their number.
func (t *noticeTable) addNotice(kind NoticeKind, conversationID identifier, at time.Time) {
	t.putNotice(conversationID, noticeRecord{Kind: kind, Time: at})
}

// extendNotice is addNotice for a notice about everything since at. It keeps the earlier time of one that it replaces.
func (t *noticeTable) extendNotice(kind NoticeKind, at time.Time) {
	id := deriveNoticeID(kind, identifier{})
	if previous := (noticeRecord{}); t.db.LoadValue(tableNotices.buildKey(id[:]), &previous) && previous.Time.Before(at) {
		at = previous.Time
	}
	t.addNotice(kind, identifier{}, at)
}

// putNotice sets the IDs of notice.
func (t *noticeTable) putNotice(conversationID identifier, notice noticeRecord) {
	id := deriveNoticeID(notice.Kind, conversationID)
	notice.ID, notice.ConversationID = id.String(), conversationID.String()
	t.db.PutValue(tableNotices.buildKey(id[:]), notice)
	t.clock.saveProgress()
	t.events.emitChange(EventNotices, identifier{})
}

func (t *noticeTable) hasNotice(kind NoticeKind, conversationID identifier) bool {
	id := deriveNoticeID(kind, conversationID)
	return t.db.HasKey(tableNotices.buildKey(id[:]))
}

func (t *noticeTable) removeNotice(kind NoticeKind, conversationID identifier) {
	if id := deriveNoticeID(kind, conversationID); t.db.HasKey(tableNotices.buildKey(id[:])) {
		t.db.Delete(tableNotices.buildKey(id[:]))
		t.events.emitChange(EventNotices, identifier{})
	}
}

func (t *noticeTable) removeChatNotices(conversationID identifier) {
	for _, notice := range t.listNotices() {
		if notice.ConversationID == conversationID.String() {
			t.removeNotice(notice.Kind, conversationID)
		}
	}
}

func deriveNoticeID(kind NoticeKind, conversationID identifier) identifier {
	return deriveIdentifier(append(conversationID[:], kind...))
}
