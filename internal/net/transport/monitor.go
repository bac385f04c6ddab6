package transport

import (
	"context"
	"slices"
	"time"

	"hushmarket.example/hush/internal/base/health"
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

// ProbeNode starts a probe if the named node has been silent for health.ProbeInterval.
func (p *Pool) ProbeNode(nodeName string) {
	if link, err := p.getLink(nodeName); err == nil {
		link.probe()
	}
}

// ProbePath sends the named node a probe that needs large packets, at most once in paddedProbeInterval.
func (p *Pool) ProbePath(nodeName string) {
	if link, err := p.getLink(nodeName); err == nil {
		link.probePath()
	}
}

// IsUnreachable probes the named node, and reports whether its last probe was refused or timed out.
func (p *Pool) IsUnreachable(nodeName string) bool {
	link, err := p.getLink(nodeName)
	return err == nil && link.probe() && link.detector.HasFailedProbe()
}

// ListSuspectedNodes returns those of nodeNames that are suspected.
func (p *Pool) ListSuspectedNodes(nodeNames []string) []string {
	return slices.DeleteFunc(slices.Clone(nodeNames), func(name string) bool {
		link, err := p.getLink(name)
		return err != nil || !link.detector.IsSuspected(time.Now())
	})
}

// CheckSuspicion probes a node that another caller suspects, with a shorter timeout.
func (p *Pool) CheckSuspicion(nodeName string) {
	if link, err := p.getLink(nodeName); err == nil {
		link.detector.RecordSuspicionReport(time.Now())
		link.probe()
	}
}

// IsAvoided reports whether the named node is another one that asks to be avoided, and still answers.
func (p *Pool) IsAvoided(nodeName string) bool {
	if nodeName == p.NodeName {
		return false
	}
	link, err := p.getLink(nodeName)
	return err == nil && link.detector.IsAvoided() && !link.detector.HasFailedProbe()
}

// IsAvailable reports whether new work should go to the named node: it is neither unresponsive, avoided nor warming up.
func (p *Pool) IsAvailable(nodeName string) bool {
	link, err := p.getLink(nodeName)
	now := time.Now()
	return err == nil && !link.detector.IsUnresponsive(now) && !p.isSiteDown(link) && !link.detector.IsAvoided() && !link.detector.WasUnavailable(now)
}

func (p *Pool) watchLink(link *link) {
	link.detector.WatchUntil(time.Now().Add(watchRoundCount * p.store.Network.RoundInterval))
}

// monitorLinks runs until ctx ends.
func (p *Pool) monitorLinks(ctx context.Context) {
	for notify.WaitForTick(ctx, health.ProbeInterval) == nil {
		// Any replica may become a leader, and then needs its operator's control group at once.
		if operator, err := directory.ParseNodeOperator(p.NodeName); err == nil {
			p.WatchNodes(p.store.Topology(operator).GetControl()...)
		}
		// A node that has left the topology would be silent for ever.
		links := slices.DeleteFunc(p.listLinks(), func(link *link) bool {
			current, _ := p.getLink(link.nodeName)
			return current != link
		})
		detectors, now := make([]*health.Detector, len(links)), time.Now()
		for index, link := range links {
			detectors[index] = &link.detector
		}
		survey := health.TakeSurvey(detectors, p.store.FindSite(p.NodeName), now)
		p.survey.Store(&survey)
		for _, link := range links {
			if slices.Contains(survey.SilentSites, link.detector.Site) || slices.Contains(survey.LastHeard, &link.detector) ||
				link.detector.IsBackgroundProbeDue(now, p.store.Network.RoundInterval+health.ProbeInterval) {
				link.probe()
			}
			if link.detector.IsUnresponsive(now) || p.isSiteDown(link) {
				link.unresponsive.Broadcast()
			}
		}
	}
}
