package conversations

import (
	"crypto/sha512"
	"slices"
	"strings"

	"go.mau.fi/libsignal/fingerprint"
	"golang.org/x/crypto/curve25519"

	"hushmarket.example/hush/client/internal/account"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/crypto/symmetric"
)

const (
	labelContactChannel = "hush/v1/contact/channel\x00"
	labelSafetyNumber   = "hush/v1/contact/safety-number\x00"
)

// NewContactConversation derives a conversation, and does not add it. It fails for an identityKey of small order.
func (t *Table) NewContactConversation(memberKey, identityKey [32]byte, bucketValue uint32) (*schema.Conversation, error) {
	secret, err := curve25519.X25519(t.Profile.Identity.Private[:], identityKey[:])
	if err != nil {
		return nil, err
	}
	own, peer := slices.Concat(t.Profile.MemberKey[:], t.Profile.Identity.Public[:]), slices.Concat(memberKey[:], identityKey[:])
	contact := &schema.Contact{
		MemberKey: memberKey, IdentityKey: identityKey, BucketValue: bucketValue,
		SendingKey:   symmetric.ComputeMAC(secret, []byte(labelContactChannel), t.Network.ID[:], own, peer),
		ReceivingKey: symmetric.ComputeMAC(secret, []byte(labelContactChannel), t.Network.ID[:], peer, own),
	}
	lowerKey := min(string(contact.SendingKey[:]), string(contact.ReceivingKey[:]))
	return &schema.Conversation{ID: schema.DeriveID([]byte(lowerKey)), Contact: contact}, nil
}

func (t *Table) ComputeSafetyNumber(conversation *schema.Conversation) string {
	hashKeys := func(memberKey, identityKey [32]byte) []byte {
		sum := sha512.Sum512(slices.Concat([]byte(labelSafetyNumber), t.Network.ID[:], memberKey[:], identityKey[:]))
		return sum[:]
	}
	own, peer := hashKeys(t.Profile.MemberKey, t.Profile.Identity.Public), hashKeys(conversation.Contact.MemberKey,
		conversation.Contact.IdentityKey)
	var groups []string
	for digits := range slices.Chunk([]byte(fingerprint.NewDisplay(own, peer).DisplayText()), 5) {
		groups = append(groups, string(digits))
	}
	return strings.Join(groups, " ")
}

// RecordContact follows each change of a contact's state or proof.
func (t *Table) RecordContact(conversation *schema.Conversation) {
	if value, isKnown := conversation.ExportContact(); isKnown {
		t.Account.RecordFact(conversation.ID.BuildRegisterKey(account.KindContact), value)
	}
}
