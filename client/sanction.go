package client

import (
	"time"

	"hushmarket.example/hush/internal/client/session"
)

// Sanction explains a warning or a suspension. It names no message and no reporter.
type Sanction struct {
	// Reason is the moderator's choice. It is empty if they gave no specific one.
	Reason Category `json:"reason,omitempty"`
	// Contact says whom to ask. It is empty if the network's administrator has set none.
	Contact string `json:"contact,omitempty"`
}

func convertSanction(sanction session.Sanction) Sanction {
	return Sanction{Category(sanction.Reason), sanction.Contact}
}

// recordSanctions must follow applySuspension.
func (c *Client) recordSanctions(status session.Status) {
	previous := c.profile.Suspension
	if status.State == session.StateSuspended {
		c.profile.Suspension = convertSanction(status.Suspension)
	} else if !c.profile.IsSuspended {
		c.profile.Suspension = Sanction{}
	}
	if c.profile.Suspension != previous {
		c.saveRecord(&c.profile)
	}
	if status.WarnedUnixMs > c.profile.WarnedUnixMs {
		c.profile.WarnedUnixMs = status.WarnedUnixMs
		c.saveRecord(&c.profile)
		c.putNotice(identifier{}, Notice{Kind: NoticeWarning, Time: time.UnixMilli(int64(status.WarnedUnixMs)), Warning: convertSanction(status.Warning)})
	}
}
