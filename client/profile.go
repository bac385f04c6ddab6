package client

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"hushmarket.example/hush/client/internal/store"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/base/textfold"
)

// GetProfile returns this member's fingerprint and display name.
func (c *Client) GetProfile() Profile {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return Profile{Member: franking.FormatFingerprint(c.profile.MemberKey), Name: c.profile.Name, RestoredFrom: c.getBackupTime()}
}

// SetDisplayName changes the name that others see. Contacts and groups are told now.
func (c *Client) SetDisplayName(name string) error {
	return c.runTransaction(func() error {
		name, err := normalizeName(name)
		if err = cmp.Or(err, c.checkOutboxSpace()); err != nil || name == c.profile.Name && !c.isNameHeld() {
			return err
		}
		if restoration := c.profile.Restoration; restoration != nil {
			restoration.IsNameConfirmed = true
		}
		c.profile.Name = name
		c.saveRecord(&c.profile)
		for _, conversation := range c.conversations {
			if conversation.Group != nil {
				c.announceRename(conversation)
			} else if c.checkCanSend(conversation) == nil {
				c.sendPayload(conversation, c.newNamePayload())
			}
		}
		return nil
	})
}

// normalizeName validates a name that this member typed.
func normalizeName(name string) (string, error) {
	name = norm.NFC.String(strings.TrimSpace(name))
	switch {
	case name == "":
		return "", fmt.Errorf("%w: the name is empty", ErrInvalidArgument)
	case len(name) > MaxNameSize:
		return "", fmt.Errorf("%w: the name has %d bytes, and the limit is %d", ErrLimitExceeded, len(name), MaxNameSize)
	case !utf8.ValidString(name) || strings.ContainsFunc(name, unicode.IsControl):
		return "", fmt.Errorf("%w: the name has a control character or invalid UTF-8", ErrInvalidArgument)
	}
	return name, nil
}

func normalizeFingerprint(member string) string {
	return textfold.FoldIdentifier(member)
}

// ListNotices returns the notices that have not been dismissed, oldest first.
func (c *Client) ListNotices() ([]Notice, error) {
	return evaluateTransaction(c, func() ([]Notice, error) {
		notices := []Notice{}
		for _, notice := range listValues[Notice](c, tableNotices.buildKey()) {
			notices = append(notices, *notice)
		}
		slices.SortStableFunc(notices, func(a, b Notice) int { return a.Time.Compare(b.Time) })
		return notices, nil
	})
}

// DismissNotice deletes a notice.
func (c *Client) DismissNotice(noticeID string) error {
	return c.runTransaction(func() error {
		id := parseIdentifier(noticeID)
		if c.store.Get(tableNotices.buildKey(id[:])) == nil {
			return fmt.Errorf("notice %.40q %w", noticeID, ErrNotFound)
		}
		c.store.Delete(tableNotices.buildKey(id[:]))
		c.emitEvent(Event{Kind: EventNotices})
		return nil
	})
}

// addNotice replaces any notice of the same kind and conversation, which bounds their number.
func (c *Client) addNotice(kind NoticeKind, conversationID identifier, at time.Time) {
	c.putNotice(conversationID, Notice{Kind: kind, Time: at})
}

// putNotice sets the IDs of notice.
func (c *Client) putNotice(conversationID identifier, notice Notice) {
	id := deriveNoticeID(notice.Kind, conversationID)
	notice.ID, notice.ConversationID = id.String(), conversationID.String()
	c.store.Put(tableNotices.buildKey(id[:]), store.Encode(notice))
	c.saveRecord(&c.progress)
	c.emitEvent(Event{Kind: EventNotices})
}

func (c *Client) removeNotice(kind NoticeKind, conversationID identifier) {
	if id := deriveNoticeID(kind, conversationID); c.store.Get(tableNotices.buildKey(id[:])) != nil {
		c.store.Delete(tableNotices.buildKey(id[:]))
		c.emitEvent(Event{Kind: EventNotices})
	}
}

func deriveNoticeID(kind NoticeKind, conversationID identifier) identifier {
	return deriveIdentifier(append(conversationID[:], kind...))
}
