package state

// The contact is stored signed, because the entry passes it to members and must not choose it.

import "hushmarket.example/hush/internal/protocol/hushpb"

func (v *View) getSignedContact() *hushpb.Signed {
	return get[hushpb.Signed](v, contactTable.buildKey())
}

// decodeContact maps nil to an empty contact.
func (v *View) decodeContact(signed *hushpb.Signed) *hushpb.ModerationContact {
	return decode[hushpb.ModerationContact](v, signed.GetPayload())
}

func (t *transaction) setContact(text string) {
	changedUnixMs := max(t.command.UnixMs, t.decodeContact(t.getSignedContact()).ChangedUnixMs+1)
	t.putMessage(contactTable.buildKey(), t.Sign(&hushpb.ModerationContact{Text: text, ChangedUnixMs: changedUnixMs}))
	t.appendAudit(&hushpb.AuditEntry{Action: "set_contact", Note: text})
	t.advanceListVersion()
}
