package transport

import (
	"context"
	"maps"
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
	var links []*link
	for notify.WaitForTick(ctx, probeInterval) == nil {
		// Any replica may become a leader, and then needs its operator's control group at once.
		if operator, err := directory.ParseNodeOperator(p.NodeName); err == nil {
			p.WatchNodes(p.store.Topology(operator).GetControl()...)
		}
		p.mutex.Lock()
		links = slices.AppendSeq(links[:0], maps.Values(p.links))
		p.mutex.Unlock()
		if isOverloaded(links, time.Now()) {
			continue
		}
		for _, link := range links {
			if link.isBackgroundProbeDue(time.Now(), p.store.Network.RoundInterval+probeInterval) {
				if current, _ := p.getLink(link.nodeName); current == link { // The node may have left the topology.
					link.probe()
				}
			}
			if link.isUnresponsiveAt(time.Now(), gatedSuspicionMargin) {
				link.unresponsive.Broadcast()
			}
		}
	}
}

// isOverloaded reports whether many nodes have recently been slow to answer a probe. A failed node never
// answers, so the cause is load, to which more probes and more copies of tasks would add.
func isOverloaded(links []*link, now time.Time) bool {
	slowCount := 0
	for _, link := range links {
		link.mutex.Lock()
		if now.Sub(link.lastSlowAnswer) < slowAnswerWindow {
			slowCount++
		}
		link.mutex.Unlock()
	}
	return slowCount > max(len(links)/8, 2)
}

func (l *link) isBackgroundProbeDue(now time.Time, maxSilence time.Duration) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	probeAge := now.Sub(l.probeStart)
	return probeAge >= keepaliveInterval || now.Before(l.watchEnd) && min(probeAge, now.Sub(l.lastRead)) >= maxSilence
}
