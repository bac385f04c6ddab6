package groupchanges

import (
	"cmp"
	"slices"

	"hushmarket.example/hush/client/internal/component/groupannounce"
	"hushmarket.example/hush/client/internal/component/outbox"
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/schema"
)

// maxRenewedDeclineCount bounds the renewals that follow a flood of requests.
const maxRenewedDeclineCount = 64

// renewDeclines writes this admin's newest declines of shared requests again, because another admin's stored request outlasts the record.
func (c *Checks) renewDeclines(conversation *schema.Conversation, round uint64) {
	if !c.Profile.IsAdmin(conversation) || !c.Profile.HasOtherAdmin(conversation) {
		return
	}
	declines := slices.DeleteFunc(c.outbox.ListSentEnvelopes(conversation), func(sent *database.Transient[schema.SentEnvelope]) bool {
		route := sent.Value.Route
		return route.Kind != schema.RouteWelcome || !route.IsBroadcast || !outbox.IsWithdrawal(sent.Value.JoinFragments()) ||
			round >= sent.Value.GetOriginalRound()+c.Network.CountRounds(groupannounce.SentWelcomeLifetime)
	})
	slices.SortFunc(declines, func(a, b *database.Transient[schema.SentEnvelope]) int {
		return cmp.Compare(b.Value.GetOriginalRound(), a.Value.GetOriginalRound())
	})
	for _, sent := range declines[:min(len(declines), maxRenewedDeclineCount)] {
		if round >= sent.Round+c.Network.CountRounds(groupannounce.RenewalInterval) {
			c.forks.RetainRetransmission(sent.Value, round, true)
		}
	}
}
