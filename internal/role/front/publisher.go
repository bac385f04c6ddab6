package front

import (
	"context"
	"time"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/live"
)

// A publisher sends everything but answers, for one period in which a front has sessions. One goroutine owns it.
type publisher struct {
	*Front
	view       *view
	throttle   *throttle
	dispatcher dispatcher
	// held holds the view's exchanges while their answers wait for its round's outcome, so that the two share a write.
	held []*exchange
	// outcomeCount is the publisher's position in the outcomeLog.
	outcomeCount                 int
	lastOffer, nextHeartbeatTime time.Time
}

// publishViews returns when ctx ends, or when there has been no session for idleDelay.
func (p *publisher) publishViews(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timer, interval := time.NewTimer(0), p.env.Network.RoundInterval
	p.throttle, p.dispatcher.roundInterval = newThrottle(), interval
	defer p.metrics.queryRate.Set(1)
	for lastSession := time.Now(); ctx.Err() == nil; {
		changed, now := p.changed.Changed(), time.Now()
		if p.sessions.countSessions() > 0 {
			lastSession = now
		} else if now.Sub(lastSession) > idleDelay && p.sessions.clearViewIfEmpty() {
			return
		}
		if p.shares.IsIsolated() { // The members move to fronts that have shares.
			p.sendToSessions(p.sessions.listSessions(), func(session *session) { session.closeWithRefusal(errIsolated) })
		}
		p.startFetches(ctx)
		dueOutcomeCount := p.takeOutcomes()
		update, wakeTime := p.feed.takeUpdate(now, p.lastOffer.Add(interval/maxOffersPerRound))
		if update != nil || now.Sub(p.lastOffer) >= interval {
			p.releaseAnswers()
		}
		if update != nil {
			p.offerUpdate(ctx, update)
			p.lastOffer, p.nextHeartbeatTime = now, now.Add(interval+heartbeatMargin)
		} else if isHeartbeatDue := !now.Before(p.nextHeartbeatTime); isHeartbeatDue || dueOutcomeCount > 0 {
			p.sendToSessions(p.sessions.listSessions(), func(session *session) { session.sendHeartbeat(now.Add(-interval-heartbeatMargin), dueOutcomeCount) })
			if isHeartbeatDue {
				p.nextHeartbeatTime = now.Add(heartbeatInterval)
			}
		}
		p.sessions.updateReserve(p.hasFailedNeighbour)

		timer.Reset(time.Until(getEarlier(wakeTime, p.nextHeartbeatTime)))
		select {
		case <-changed:
		case <-timer.C:
		case <-ctx.Done():
		}
	}
}

// takeOutcomes handles the new outcomes. It returns the number of outcomes that every session must have been sent at once,
// or 0 if the new ones can go with the held answers or the next offer.
func (p *publisher) takeOutcomes() (dueCount int) {
	outcomes, totalCount := p.outcomes.listSince(p.outcomeCount)
	p.outcomeCount = totalCount
	for _, outcome := range outcomes {
		if outcome.Round == p.view.round && len(p.held) > 0 {
			p.releaseAnswers()
		} else if outcome.Round <= p.view.round {
			dueCount = totalCount
		}
	}
	return dueCount
}

func (p *publisher) releaseAnswers() {
	for _, released := range p.held {
		released.releaseAnswers()
	}
	p.held = nil
}

// offerUpdate requests the next view's shares, and then sends its offers.
func (p *publisher) offerUpdate(ctx context.Context, update *update) {
	roundCount := int(min(update.plan.Round-p.view.round, maxOwedCount))
	p.view = p.view.applyUpdate(update, live.NewRing(p.env.Topology()).ListBuckets(p.env.NodeName, update.bucketBits), p.rowSize)
	sessions := p.sessions.replaceView(p.view)
	if p.held = p.requestShares(ctx, sessions, roundCount); p.outcomes.hasRound(p.view.round) {
		p.releaseAnswers()
	}
	p.sendToSessions(sessions, func(session *session) { session.sendOffer(p.view) })
	p.metrics.offerDuration.Observe(time.Since(p.view.createTime).Seconds())
	p.metrics.offerLatency.Observe(p.env.Clock.Now().Sub(p.env.Network.CloseTime(p.view.round)).Seconds())
}

// requestShares starts the exchanges of the view, whose round is roundCount after the previous view's.
func (p *publisher) requestShares(ctx context.Context, sessions []*session, roundCount int) []*exchange {
	slotRate := float64(maxRate)
	if allowance := p.slotAllowance.Load(); allowance > 0 && p.competesWithRounds() {
		slotRate = float64(allowance) / float64(directory.AllowanceRounds*p.env.Network.Parameters.ForegroundSlots)
	}
	encapsulations, period := make(map[*session][]byte, len(sessions)), p.view.round/p.env.Network.Parameters.OnionKeyRounds
	for _, session := range sessions {
		session.addQueries(roundCount)
		if found := session.findEncapsulations(p.view.directorySerial, period); found != nil && p.view.buckets[session.bucket] != nil {
			encapsulations[session] = found
		}
	}
	rate := p.throttle.updateRate(len(encapsulations), slotRate)
	p.metrics.queryRate.Set(min(rate, 1))

	var queried [live.MaxOfferQueryCount][]*session
	for _, session := range sessions {
		if encapsulations[session] != nil {
			for index := range session.takeQueries(rate) {
				queried[index] = append(queried[index], session)
			}
		}
	}
	p.metrics.extraQueries.Add(float64(len(queried[1])))
	return p.startExchanges(ctx, queried, encapsulations)
}
