package client

import (
	"context"
	"slices"

	"hushmarket.example/hush/franking"
)

// GetProfile returns this member's fingerprint and display name.
func (c *Client) GetProfile() Profile {
	var profile Profile
	c.db.View(func() {
		profile = Profile{
			Member: franking.FormatFingerprint(c.profile.MemberKey), Name: c.profile.Name, RestoredFrom: c.profile.getBackupTime(),
			IsRecovering: c.profile.Replay != nil, IsCopied: c.profile.IsCopied,
		}
	})
	return profile
}

// SetDisplayName changes the name that others see. Contacts and groups are told now.
func (c *Client) SetDisplayName(name string) error {
	return c.db.Run(func() error { return c.sender.setDisplayName(name) })
}

// ListNotices returns the notices that have not been dismissed, oldest first.
func (c *Client) ListNotices() ([]Notice, error) {
	return evaluateViews(c, presentNotice, func() []*noticeRecord {
		return slices.DeleteFunc(c.notices.listNotices(), func(notice *noticeRecord) bool {
			conversation := c.conversations.byID[parseIdentifier(notice.ConversationID)]
			return notice.Kind == NoticeRequestUnproven && (conversation == nil || conversation.State != ConversationPending)
		})
	})
}

// DismissNotice deletes a notice.
func (c *Client) DismissNotice(noticeID string) error {
	return c.db.Run(func() error { return c.notices.dismissNotice(noticeID) })
}

// ConfirmRestore ends the pause that follows [Restore]. The client reads the backup's links again, repeats
// the display name where that is due, and sends the requests that the backup held unsent. Before calling
// it, revoke the links and change the name that should not return. Held messages stay held.
func (c *Client) ConfirmRestore() error {
	return c.db.Run(c.recovery.confirmRestore)
}

// FlushSettings blocks until the profile log holds this member's blocks, deletions and other settings, so that a
// restore keeps them. It needs Run, and fails once the network is known to be unavailable.
func (c *Client) FlushSettings(ctx context.Context) error {
	return c.status.waitWhileConnected(ctx, func() bool { return !c.profile.HasLog || !c.account.HasUnlogged(false) })
}
