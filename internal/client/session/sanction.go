package session

import (
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/reportwire"
)

// Sanction explains a warning or a suspension. Either field may be empty.
type Sanction struct {
	// Reason is the name of a reportwire.Category that the moderator chose.
	Reason string
	// Contact says whom to ask. Moderation signed it.
	Contact string
}

// parseSanction omits a reason that is not specific, and a contact that moderation did not sign. sanction may be nil.
func parseSanction(network *directory.Network, sanction *hushpb.Sanction) (parsed Sanction) {
	if reason := reportwire.Category(sanction.GetReason()); reason.IsValid() && reason != reportwire.CategoryOther {
		parsed.Reason = reason.String()
	}
	var contact hushpb.ModerationContact
	if sanction.GetContact() != nil && network.Verify(directory.Moderation, sanction.Contact, &contact) == nil {
		parsed.Contact = contact.Text
	}
	return parsed
}
