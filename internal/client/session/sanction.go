package session

import (
	"time"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/reportwire"
)

// maxEndUnixMs is in the year 5138. JSON cannot encode a time after 9999.
const maxEndUnixMs = 1e14

// Sanction explains a warning or a suspension. Any field may be empty.
type Sanction struct {
	// Reason is the name of a reportwire.Category that the moderator chose.
	Reason string
	// Contact says whom to ask. Moderation signed it.
	Contact string
	// EndsAt is the end of a timed suspension.
	EndsAt time.Time
}

// parseSanction omits a reason that is not specific, and a contact that moderation did not sign. sanction may be nil.
func parseSanction(network *directory.Network, sanction *hushpb.Sanction) (parsed Sanction) {
	if reason := reportwire.Category(sanction.GetReason()); reason.IsValid() && reason != reportwire.CategoryOther {
		parsed.Reason = reason.String()
	}
	if unixMs := sanction.GetEndsUnixMs(); unixMs != 0 && unixMs < maxEndUnixMs {
		parsed.EndsAt = time.Unix(int64(unixMs/1000), 0)
	}
	var contact hushpb.ModerationContact
	if sanction.GetContact() != nil && network.Verify(directory.Moderation, sanction.Contact, &contact) == nil {
		parsed.Contact = contact.Text
	}
	return parsed
}
