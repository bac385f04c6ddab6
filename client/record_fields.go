package client

import "hushmarket.example/hush/client/internal/store"

// This file lists the fields of the records that each message reads or writes. See store.Record.

func (r *progressRecord) CodeFields(c *store.Coder) {
	c.CodeUint64s(&r.IndexRound, &r.BroadcastRound, &r.FilledRound, &r.SweepRound)
}

func (r *conversationRecord) CodeFields(c *store.Coder) {
	c.CodeArrays(r.ID[:], r.DisplayNameID[:])
	c.CodeUint64s(&r.Sequence, &r.LastPosition)
	c.CodeFlags(&r.IsPinned)
	store.CodeInteger(c, &r.UnreadCount)
	store.CodeInteger(c, &r.UpdatedMs)
	store.CodeString(c, &r.State)
	store.CodeString(c, &r.Name)
	store.CodeString(c, &r.DisplayName)
	store.CodePointer(c, &r.Contact, (*contactRecord).CodeFields)
	store.CodePointer(c, &r.Group, store.CodeValue)
}

func (r *contactRecord) CodeFields(c *store.Coder) {
	c.CodeArrays(r.MemberKey[:], r.IdentityKey[:], r.SendingKey[:], r.ReceivingKey[:])
	c.CodeUint64s(&r.PeerSequence, &r.TimerSequence, &r.NextResetRound)
	c.CodeFlags(&r.IsVerified)
	store.CodeInteger(c, &r.BucketValue)
	store.CodeInteger(c, &r.OwnTimerSeconds)
	store.CodeInteger(c, &r.PeerTimerSeconds)
	r.Sessions.CodeFields(c)
}

func (e *outboxEntry) CodeFields(c *store.Coder) {
	c.CodeArrays(e.ConversationID[:], e.MessageID[:], e.Route.Key[:], e.Seed[:])
	c.CodeUint64s(&e.Number, &e.StoredRound)
	c.CodeBytes(&e.Content)
	store.CodeInteger(c, &e.Route.Kind)
	store.CodeInteger(c, &e.Route.BucketValue)
	store.CodeSlice(c, &e.Fragments, func(fragment **outboxFragment, c *store.Coder) {
		store.CodePointer(c, fragment, (*outboxFragment).CodeFields)
	})
}

func (f *outboxFragment) CodeFields(c *store.Coder) {
	f.Fragment.CodeFields(c)
	c.CodeArrays(f.Mailbox.Key[:])
	c.CodeUint64s(&f.AttemptRound, &f.Mailbox.Period.FirstRound, &f.Mailbox.Period.LastRound)
	c.CodeFlags(&f.IsStored)
	store.CodeInteger(c, &f.Generation)
	store.CodeInteger(c, &f.ReceiptCount)
}

func (m *messageRecord) CodeFields(c *store.Coder) {
	c.CodeArrays(m.ID[:], m.ConversationID[:], m.Author[:], m.ReplyTo[:])
	c.CodeUint64s(&m.Position, &m.Sequence, &m.Round)
	c.CodeFlags(&m.IsUnread)
	c.CodeBytes(&m.Tag)
	store.CodeInteger(c, &m.TimeMs)
	store.CodeInteger(c, &m.TimerSeconds)
	store.CodeInteger(c, &m.ExpiryMs)
	store.CodeString(c, &m.State)
	store.CodeInteger(c, &m.Content.Kind)
	store.CodeString(c, &m.Content.Name)
	store.CodeString(c, &m.Content.Text)
}

func (r *authorRecord) CodeFields(c *store.Coder) {
	c.CodeArrays(r.NameID[:])
	c.CodeUint64s(&r.TextSequence, &r.NameSequence)
	store.CodeString(c, &r.Name)
}

// CodeFields puts Round first, where sweepTransients reads it.
func (v *transientValue[T]) CodeFields(c *store.Coder) {
	c.CodeUint64s(&v.Round)
	store.CodeValue(&v.Value, c)
}

func (*emptyRecord) CodeFields(*store.Coder) {}
