package groupchanges

import (
	"slices"
	"time"

	"hushmarket.example/hush/client/internal/component/groupannounce"
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/payloads"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/protocol/directory"
)

// A departure expires if no member reads it. Those who do read it renew it, or the change that follows it, on the fork channel. So a
// former member probes that channel, and writes its own statement there only if it finds neither. Each write shows that it was online.

// departureProbeInterval exceeds groupannounce.RenewalInterval, and is less than the lifetime of a record.
const departureProbeInterval = 20 * 24 * time.Hour

// listOwnDepartures returns the retained statements of a member who has left the group.
func (c *Changes) listOwnDepartures(conversation *schema.Conversation) []*database.Transient[schema.SentEnvelope] {
	if conversation.State != schema.ConversationLeft || conversation.Group.State != nil {
		return nil
	}
	return slices.DeleteFunc(c.outbox.ListSentEnvelopes(conversation), func(sent *database.Transient[schema.SentEnvelope]) bool {
		return !c.Profile.IsOwnDeparture(&sent.Value)
	})
}

// probeOwnDeparture precedes the sweep of round, and keeps each statement until its probe has ended.
func (c *Checks) probeOwnDeparture(conversation *schema.Conversation, round uint64) {
	g := conversation.Group
	for _, sent := range c.changes.listOwnDepartures(conversation) {
		key := sent.Value.Route.Key
		record, _ := group.ParseRetransmission(sent.Value.JoinFragments())
		if g.IsDeleted && round >= record.Round+c.Network.CountRounds(directory.ReportWindow) { // A renewal must not delay the erasure.
			c.DB.Delete(sent.Value.BuildKey())
			continue
		}
		if round < sent.Round+c.Network.CountRounds(departureProbeInterval) ||
			round >= record.Round+c.Network.CountRounds(groupannounce.SentWelcomeLifetime) {
			continue
		}
		c.forks.RetainRetransmission(sent.Value, round, false)
		if !slices.Contains(g.ProbedForkKeys, key) {
			g.ProbedForkKeys = append(g.ProbedForkKeys, key)
			c.DB.SaveRecord(conversation)
			c.readers.UpdateReaders(conversation)
			firstRound := max(sent.Round, record.Round+c.Network.CountRounds(groupannounce.RenewalInterval))
			c.readers.ProbeChannel(c.readers.FindReader(conversation.ID, key), firstRound, round)
		}
	}
}

// ReceiveDepartureProbe takes a record of a probed channel. A former member has no version against which to verify it.
func (c *Changes) ReceiveDepartureProbe(conversation *schema.Conversation, envelope *schema.ReceivedEnvelope) {
	record, _ := group.ParseRetransmission(envelope.Data)
	payload, _ := payloads.ParsePayload(record.Envelope[min(len(record.Envelope), group.PostHeaderSize):])
	if payload.GetGroupChange() != nil || payload.GetGroupLeave() && group.HasAuthorPrefix(record.Envelope, c.Profile.MemberKey) {
		for _, sent := range c.listOwnDepartures(conversation) {
			c.DB.Delete(sent.Value.BuildKey())
		}
	}
}

// renewOwnDeparture ends the probes once they are read, and writes the statements that none has confirmed.
func (c *Checks) renewOwnDeparture(conversation *schema.Conversation) {
	g := conversation.Group
	if len(g.ProbedForkKeys) == 0 || !c.hasReadChannels(conversation) {
		return
	}
	for _, sent := range c.changes.listOwnDepartures(conversation) {
		if slices.Contains(g.ProbedForkKeys, sent.Value.Route.Key) {
			c.outbox.RetransmitEnvelope(sent.Value)
		}
	}
	g.ProbedForkKeys = nil
	c.DB.SaveRecord(conversation)
	c.readers.UpdateReaders(conversation)
}
