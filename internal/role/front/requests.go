package front

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/live"
	"hushmarket.example/hush/internal/role/share"
	"hushmarket.example/hush/onion"
)

// A shareRequest covers the queries of its exchange from firstIndex on.
type shareRequest struct {
	exchange               *exchange
	firstIndex, queryCount int
	// middle is the fraction of the front's queries that precede the request's middle one.
	middle float64
	// position is that of share.Batch, and route that of share.FindRoute.
	position uint32
	route    int
}

// groupQueries returns an exchange for each bucket of sessions, ascending, and gives each session its ticket.
// Every session must have seeds for the view's round, and a bucket in it.
func (f *Front) groupQueries(current *view, sessions []*session, isExtra bool) (exchanges []*exchange) {
	byBucket := map[uint32]*exchange{}
	for _, session := range sessions {
		grouped := byBucket[session.bucket.bucket]
		if grouped == nil {
			bucket := current.buckets[session.bucket]()
			grouped = &exchange{front: f, round: current.round, isExtra: isExtra, windows: bucket.Windows, table: bucket.table, released: make(chan struct{})}
			byBucket[session.bucket.bucket] = grouped
		}
		grouped.queries = append(grouped.queries, query{session: session})
	}
	for _, bucket := range slices.Sorted(maps.Keys(byBucket)) {
		grouped := byBucket[bucket]
		grouped.chunks = make([]shareChunk, (len(grouped.queries)+share.ChunkSessionCount-1)/share.ChunkSessionCount)
		for index := range grouped.queries {
			grouped.queries[index].session.addTicket(ticket{grouped, index})
		}
		exchanges = append(exchanges, grouped)
	}
	return exchanges
}

// splitRequests divides the exchanges into requests of whole chunks, which are small enough to spread evenly over workers.
func splitRequests(exchanges []*exchange) (requests []shareRequest) {
	totalCount, startCount := 0, 0
	for _, split := range exchanges {
		totalCount += len(split.queries)
	}
	maxCount := min((totalCount/(requestsPerOffer*share.ChunkSessionCount)+1)*share.ChunkSessionCount, share.MaxSessionCount)
	for _, split := range exchanges {
		for first := 0; first < len(split.queries); first += maxCount {
			count := min(maxCount, len(split.queries)-first)
			requests = append(requests, shareRequest{exchange: split, firstIndex: first, queryCount: count, middle: (float64(startCount) + float64(count)/2) / float64(totalCount)})
			startCount += count
		}
	}
	return requests
}

// startExchanges requests the shares of each session's query, and then of the extra queries.
func (p *publisher) startExchanges(ctx context.Context, queried [live.MaxOfferQueryCount][]*session, encapsulations map[*session][]byte) (exchanges []*exchange) {
	current := p.view
	var requests []shareRequest
	for index, sessions := range queried {
		grouped := p.groupQueries(current, sessions, index > 0)
		added := splitRequests(grouped)
		// A random order makes no session always last.
		rand.Shuffle(len(added), func(a, b int) { added[a], added[b] = added[b], added[a] })
		exchanges, requests = append(exchanges, grouped...), append(requests, added...)
	}
	for index := range requests {
		request := &requests[index]
		request.position = share.FindPosition(p.env.Topology(), p.env.NodeName, request.middle)
		request.route = share.FindRoute(p.env.Store.Topology(live.FirstShareHop), p.env.Store.FindSite(p.env.NodeName), request.position)
		p.throttle.startQueries(request.queryCount)
		request.exchange.fetches.Add(1)
	}
	p.workers.Go(func() {
		p.dispatcher.dispatchRequests(ctx, requests, func(request shareRequest, spillIndex int) bool {
			defer request.exchange.fetches.Done()
			defer func() { p.metrics.shareDelay.Observe(time.Since(current.createTime).Seconds()) }()
			return p.fetchShares(ctx, request, p.buildBatch(current, request, encapsulations, spillIndex))
		})
	})
	for _, started := range exchanges {
		p.workers.Go(func() { started.expireAfter(ctx, p.env.Network.RoundInterval+live.QueryTimeout) })
	}
	return exchanges
}

func (f *Front) buildBatch(current *view, request shareRequest, encapsulations map[*session][]byte, spillIndex int) *share.Batch {
	held := make([][]byte, request.queryCount)
	for index := range held {
		held[index] = encapsulations[request.exchange.queries[request.firstIndex+index].session]
	}
	position := request.position
	if spillIndex > 0 {
		f.metrics.spilledRequests.Inc()
		position = share.ShiftPosition(f.env.Store.Topology(live.FirstShareHop), f.env.Store.FindSite(f.env.NodeName), position, spillIndex)
	}
	return &share.Batch{
		Round: current.round, DirectorySerial: current.directorySerial, IsExtra: request.exchange.isExtra,
		Position: position, Windows: request.exchange.windows, Encapsulations: groupByHop(held),
	}
}

// fetchShares settles the chunks of request. A query whose shares fail is owed again.
func (p *publisher) fetchShares(ctx context.Context, request shareRequest, batch *share.Batch) (isDelivered bool) {
	requested, index, end := request.exchange, request.firstIndex, request.firstIndex+request.queryCount
	settleChunk := func(shares *share.Chunk) {
		p.throttle.finishQueries(min(end-index, share.ChunkSessionCount), shares != nil)
		requested.settleChunk(index/share.ChunkSessionCount, shares)
		index = min(index+share.ChunkSessionCount, end)
	}
	err := p.shares.FetchShares(ctx, batch, func(_ int, shares *share.Chunk) error {
		settleChunk(shares)
		return nil
	})
	for failed := index; failed < end; failed++ {
		requested.queries[failed].session.addQueries(1)
	}
	for index < end {
		settleChunk(nil)
	}
	return err == nil
}

// groupByHop transposes the sessions' encapsulations.
func groupByHop(sessions [][]byte) [][]byte {
	hops := make([][]byte, live.ShareHopCount)
	for hop := range hops {
		hops[hop] = make([]byte, 0, len(sessions)*onion.EncSize)
		for _, encapsulations := range sessions {
			hops[hop] = append(hops[hop], encapsulations[hop*onion.EncSize:][:onion.EncSize]...)
		}
	}
	return hops
}

// competesWithRounds reports whether this front, or any share worker, is a node that rounds wait for.
func (f *Front) competesWithRounds() bool {
	for hop := live.FirstShareHop; hop <= live.LastShareHop; hop++ {
		if topology := f.env.Store.Topology(hop); slices.ContainsFunc(topology.ListLiveNodes(), topology.CarriesRounds) {
			return true
		}
	}
	return f.env.Store.Topology(directory.Entry).CarriesRounds(f.env.NodeName)
}
