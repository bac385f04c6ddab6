package grouprepair

import (
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/schema"
)

// A change expires like any record, and its version's channel then looks current. So members renew their group's
// changes as retransmissions (change.go), which a member reads after an absence of over directory.MessageLifetime.

// maxQueuedRenewalCount bounds the renewals in the outbox, which precede a later welcome or retransmission. The others wait in DueRenewals.
const maxQueuedRenewalCount = 32

// EnqueueRenewals moves schema.forkRecord.DueRenewals to the outbox, up to maxQueuedRenewalCount.
func (f *Forks) EnqueueRenewals(conversation *schema.Conversation) {
	g := conversation.Group
	for len(g.DueRenewals) > 0 && len(f.outbox.ListEntries(conversation, schema.RouteFork)) < maxQueuedRenewalCount {
		if sent := database.FindTransient[schema.SentEnvelope](&f.DB,
			schema.BuildSentEnvelopeKey(conversation.ID, g.DueRenewals[0])); sent != nil {
			f.outbox.RetransmitEnvelope(*sent)
		}
		g.DueRenewals = g.DueRenewals[1:]
		f.DB.SaveRecord(conversation)
	}
}

// WatchRenewals follows an absence that ended in returnRound, and whose first records have expired.
func (f *Forks) WatchRenewals(conversation *schema.Conversation, returnRound uint64) {
	conversation.Group.ReturnRound = returnRound
	f.UpdateRetainedChannels(conversation, f.MapReaders(conversation))
	f.readers.ProbeChannel(f.readers.FindReader(conversation.ID, group.DeriveForkKey(conversation.Group.State.Key)), 0, returnRound)
}
