package client

import (
	"testing"

	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

// BenchmarkPopulationRound is BenchmarkIdleRound with cold caches, as in a load generator: each call goes to
// all 2,000 clients before the next.
func BenchmarkPopulationRound(b *testing.B) {
	s := newSimulation(b)
	clients := s.addOfflineClients(2000)
	for i, c := range clients {
		c.trace = Trace{}
		testutil.RequireValue(introduce(c, clients[(i+1)%len(clients)]))
	}
	round := s.round + 1
	index := session.Index{FirstRound: round, LastRound: round, Rounds: []session.RoundHints{{Round: round, Hints: generateHints(125)}}}
	for b.Loop() {
		for _, c := range clients {
			c.env.Clock.IndexRound = s.round
			testutil.RequireValue(sessionHandler{c}.FillSlots(session.Offer{Round: round, Keys: s.keys, SlotCounts: [onion.ClassCount]int{1, 1}}))
		}
		for _, c := range clients {
			testutil.PanicOnError(sessionHandler{c}.HandleReceipt(session.Receipt{Round: round}))
		}
		for _, index.IsBroadcast = range []bool{false, true} {
			for _, c := range clients {
				testutil.PanicOnError(sessionHandler{c}.HandleIndex(index))
			}
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(clients)), "ns/client")
}
