package transport

import (
	"context"
	"slices"
	"time"

	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/protocol/directory"
)

// A round passes through about twenty stages. If each probed a node only once it needed that node's
// answer, simultaneous failures would be detected in series. So the pool also probes in the background.

// WatchNodes has the named nodes probed, for the next watchRoundCount rounds, whenever they have been silent
// for more than a round interval. That costs nothing for a node that sends in every round.
func (p *Pool) WatchNodes(nodeNames ...string) {
	for _, name := range nodeNames {
		if link, err := p.getLink(name); err == nil {
			p.watchLink(link)
		}
	}
}

func (p *Pool) watchLink(link *link) {
	link.mutex.Lock()
	defer link.mutex.Unlock()
	link.watchEnd = time.Now().Add(watchRoundCount * p.store.Network.RoundInterval)
}

// monitorLinks runs until ctx ends.
func (p *Pool) monitorLinks(ctx context.Context) {
	for notify.WaitForTick(ctx, probeInterval) == nil {
		// Any replica may become a leader, and then needs its operator's control group at once.
		if operator, err := directory.ParseNodeOperator(p.NodeName); err == nil {
			p.WatchNodes(p.store.Topology(operator).GetControl()...)
		}
		links := p.listLinks()
		margin := computeOverloadMargin(links, time.Now())
		for _, link := range links {
			link.mutex.Lock()
			link.overloadMargin = margin
			link.mutex.Unlock()
		}
		if margin > 0 {
			p.downSites.Store(nil)
			continue
		}
		p.monitorSites(links, time.Now())
		for _, link := range links {
			if link.isBackgroundProbeDue(time.Now(), p.store.Network.RoundInterval+probeInterval) {
				if current, _ := p.getLink(link.nodeName); current == link { // The node may have left the topology.
					link.probe()
				}
			}
			if link.isUnresponsiveAt(time.Now(), gatedSuspicionMargin) || p.isSiteDown(link.site) {
				link.unresponsive.Broadcast()
			}
		}
	}
}

// computeOverloadMargin returns the time that many nodes have recently taken to answer a probe, or 0 if few were
// slow. A failed node never answers, so the cause is load, to which more probes and more copies of tasks would
// add. So background probes pause, and every suspicion timeout grows by that time.
func computeOverloadMargin(links []*link, now time.Time) time.Duration {
	var silences []time.Duration
	for _, link := range links {
		link.mutex.Lock()
		if now.Sub(link.lastSlowAnswer) < slowAnswerWindow {
			silences = append(silences, link.slowSilence)
		}
		link.mutex.Unlock()
	}
	toleratedCount := max(len(links)/8, 2)
	if len(silences) <= toleratedCount {
		return 0
	}
	slices.Sort(silences)
	return silences[len(silences)-1-toleratedCount]
}

func (l *link) isBackgroundProbeDue(now time.Time, maxSilence time.Duration) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	probeAge := now.Sub(l.probeStart)
	return probeAge >= keepaliveInterval || now.Before(l.watchEnd) && min(probeAge, now.Sub(l.lastRead)) >= maxSilence
}
