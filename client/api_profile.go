package client

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"hushmarket.example/hush/client/internal/account"
	"hushmarket.example/hush/client/internal/component/conversations"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/franking"
)

// GetProfile returns this member's fingerprint and display name.
func (c *Client) GetProfile() Profile {
	var profile Profile
	c.env.DB.View(func() {
		profile = Profile{
			Member: franking.FormatFingerprint(c.env.Profile.MemberKey), Name: c.env.Profile.Name, RestoredFrom: c.env.Profile.GetBackupTime(),
			IsRecovering: c.env.Profile.Replay != nil, IsCopied: c.env.Profile.IsCopied,
			IsMoved: c.env.Profile.Restoration != nil && c.env.Profile.Restoration.IsMove,
		}
	})
	return profile
}

// SetDisplayName changes the name that others see. Contacts and groups are told now.
func (c *Client) SetDisplayName(name string) error {
	return c.env.DB.Run(func() error { return c.sender.SetDisplayName(name) })
}

// SetLockTimeout stores the time without input after which a user interface locks its screen, or 0 for never. A move and a
// restore keep it. The client only reports it, as [Status.LockSeconds].
func (c *Client) SetLockTimeout(timeout time.Duration) error {
	if timeout < 0 || timeout%time.Second != 0 || timeout > math.MaxUint32*time.Second {
		return fmt.Errorf("%w: the lock timeout is %v, expected a whole number of seconds below 2^32", ErrInvalidArgument, timeout)
	}
	return c.env.DB.Run(func() error {
		c.env.Account.WriteChoice(account.Key{Kind: account.KindLockTimeout}, uint32(timeout/time.Second))
		return nil
	})
}

// ListNotices returns the notices that have not been dismissed, oldest first.
func (c *Client) ListNotices() ([]Notice, error) {
	return evaluateViews(c, presentNotice, func() []*conversations.Notice {
		return slices.DeleteFunc(c.conversations.Notices.ListNotices(), func(notice *conversations.Notice) bool {
			conversation := c.conversations.Table.ByID[schema.ParseID(notice.ConversationID)]
			return notice.Kind == NoticeRequestUnproven && (conversation == nil || conversation.State != ConversationPending)
		})
	})
}

// DismissNotice deletes a notice.
func (c *Client) DismissNotice(noticeID string) error {
	return c.env.DB.Run(func() error { return c.conversations.Notices.DismissNotice(noticeID) })
}

// ConfirmRestore ends the pause that follows [Restore]. The client reads the backup's links again, repeats
// the display name where that is due, and sends the requests that the backup held unsent. Before calling
// it, revoke the links and change the name that should not return. Held messages stay held.
func (c *Client) ConfirmRestore() error {
	return c.env.DB.Run(c.recovery.ConfirmRestore)
}

// FlushSettings blocks until the profile log holds this member's blocks, deletions and other settings, so that a
// restore keeps them. It needs Run, and fails once the network is known to be unavailable.
func (c *Client) FlushSettings(ctx context.Context) error {
	return c.status.waitWhileConnected(ctx, func() bool { return !c.env.Profile.HasLog || !c.env.Account.HasUnlogged(false) })
}
