package session

import (
	"testing"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/reportwire"
	"hushmarket.example/hush/internal/role/moderation/moderationtest"
)

func TestOnlyModerationChoosesTheContact(t *testing.T) {
	network := moderationtest.NewNetwork(int(directory.NewDefaultParameters().RecordBodySize))
	for signer, expected := range map[directory.Operator]Sanction{directory.Moderation: {Reason: "spam", Contact: "Room 4"},
		directory.Entry: {Reason: "spam"}} {
		contact := network.Sign(moderationtest.DeriveIdentityKey(signer), &hushpb.ModerationContact{Text: "Room 4"})
		if actual := parseSanction(network, &hushpb.Sanction{Reason: uint32(reportwire.CategorySpam), Contact: contact}); actual != expected {
			t.Errorf("a contact signed by %v gives %+v, expected %+v", signer, actual, expected)
		}
	}
}
