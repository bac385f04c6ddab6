package conversations

import (
	"fmt"
	"slices"
	"time"

	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/environment"
	"hushmarket.example/hush/client/internal/schema"
)

// Notice is a Notice.
type Notice struct {
	ID             string            `cbor:"id"`
	Kind           schema.NoticeKind `cbor:"kind"`
	ConversationID string            `cbor:"conversation_id,omitempty"`
	Time           time.Time         `cbor:"time"`
	Warning        schema.Sanction   `cbor:"warning,omitzero"`
}

// Notices stores the notices that the member has not dismissed.
type Notices struct {
	*environment.Environment
}

// ListNotices returns the oldest first.
func (t *Notices) ListNotices() []*Notice {
	notices := database.ListValues[Notice](&t.DB, schema.TableNotices.BuildKey())
	slices.SortStableFunc(notices, func(a, b *Notice) int { return a.Time.Compare(b.Time) })
	return notices
}

func (t *Notices) DismissNotice(noticeID string) error {
	id := schema.ParseID(noticeID)
	if !t.DB.HasKey(schema.TableNotices.BuildKey(id[:])) {
		return fmt.Errorf("notice %.40q %w", noticeID, schema.ErrNotFound)
	}
	t.DB.Delete(schema.TableNotices.BuildKey(id[:]))
	t.Events.EmitChange(schema.EventNotices, schema.ID{})
	return nil
}

// AddNotice replaces any notice of the same kind and conversation, which bounds their number.
func (t *Notices) AddNotice(kind schema.NoticeKind, conversationID schema.ID, at time.Time) {
	t.PutNotice(conversationID, Notice{Kind: kind, Time: at})
}

// ExtendNotice is AddNotice for a notice about everything since at. It keeps the earlier time of one that it replaces.
func (t *Notices) ExtendNotice(kind schema.NoticeKind, at time.Time) {
	id := deriveNoticeID(kind, schema.ID{})
	if previous := (Notice{}); t.DB.LoadValue(schema.TableNotices.BuildKey(id[:]), &previous) && previous.Time.Before(at) {
		at = previous.Time
	}
	t.AddNotice(kind, schema.ID{}, at)
}

// PutNotice sets the IDs of notice.
func (t *Notices) PutNotice(conversationID schema.ID, notice Notice) {
	id := deriveNoticeID(notice.Kind, conversationID)
	notice.ID, notice.ConversationID = id.String(), conversationID.String()
	t.DB.PutValue(schema.TableNotices.BuildKey(id[:]), notice)
	t.Clock.SaveProgress()
	t.Events.EmitChange(schema.EventNotices, schema.ID{})
}

func (t *Notices) HasNotice(kind schema.NoticeKind, conversationID schema.ID) bool {
	id := deriveNoticeID(kind, conversationID)
	return t.DB.HasKey(schema.TableNotices.BuildKey(id[:]))
}

func (t *Notices) RemoveNotice(kind schema.NoticeKind, conversationID schema.ID) {
	if id := deriveNoticeID(kind, conversationID); t.DB.HasKey(schema.TableNotices.BuildKey(id[:])) {
		t.DB.Delete(schema.TableNotices.BuildKey(id[:]))
		t.Events.EmitChange(schema.EventNotices, schema.ID{})
	}
}

func (t *Notices) RemoveChatNotices(conversationID schema.ID) {
	for _, notice := range t.ListNotices() {
		if notice.ConversationID == conversationID.String() {
			t.RemoveNotice(notice.Kind, conversationID)
		}
	}
}

func deriveNoticeID(kind schema.NoticeKind, conversationID schema.ID) schema.ID {
	return schema.DeriveID(append(conversationID[:], kind...))
}
