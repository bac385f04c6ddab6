package transport

import (
	"slices"
	"time"

	"hushmarket.example/hush/internal/protocol/directory"
)

// The nodes of a site can fail together. A node that takes over a task has not been watching that task's sources,
// so it would detect their failures one stage after another. Instead, one silent node causes a probe of its whole
// site, and a site in which no node answers is suspected as a whole. Nodes without a site label are judged alone.

// siteEvidence is what the links to one site show.
type siteEvidence struct {
	lastRead time.Time
	// silentSince and unresponsiveSince are the latest starts of a silence of probeInterval, and of one that is a failure.
	silentSince, unresponsiveSince time.Time
}

// isSilentSince allows for the bytes that were in flight at start.
func (e siteEvidence) isSilentSince(start time.Time) bool {
	return !start.IsZero() && e.lastRead.Before(start.Add(probeInterval))
}

func selectLater(first, second time.Time) time.Time {
	if first.After(second) {
		return first
	}
	return second
}

// collectSiteEvidence omits ownSite, and the links without a site.
func collectSiteEvidence(links []*link, ownSite string, now time.Time) map[string]siteEvidence {
	sites := map[string]siteEvidence{}
	for _, link := range links {
		if link.site == "" || link.site == ownSite {
			continue
		}
		evidence, isUnresponsive := sites[link.site], link.isUnresponsiveAt(now, gatedSuspicionMargin)
		link.mutex.Lock()
		evidence.lastRead = selectLater(evidence.lastRead, link.lastRead)
		if link.unansweredSince.After(link.lastRead) && now.Sub(link.unansweredSince) >= probeInterval {
			evidence.silentSince = selectLater(evidence.silentSince, link.unansweredSince)
			if isUnresponsive && now.Sub(link.unansweredSince) >= minSuspicionTimeout+gatedSuspicionMargin {
				evidence.unresponsiveSince = selectLater(evidence.unresponsiveSince, link.unansweredSince)
			}
		}
		link.mutex.Unlock()
		sites[link.site] = evidence
	}
	return sites
}

// monitorSites probes the silent sites, and updates downSites.
func (p *Pool) monitorSites(links []*link, now time.Time) {
	sites, downSites := collectSiteEvidence(links, p.store.FindSite(p.NodeName), now), []string(nil)
	for site, evidence := range sites {
		if evidence.isSilentSince(evidence.unresponsiveSince) {
			downSites = append(downSites, site)
		}
	}
	p.downSites.Store(&downSites)
	for _, link := range links {
		if evidence := sites[link.site]; evidence.isSilentSince(evidence.silentSince) {
			link.probe()
		}
	}
}

func (p *Pool) isSiteDown(site string) bool {
	downSites := p.downSites.Load()
	return downSites != nil && slices.Contains(*downSites, site)
}

// PreferOwnSite returns nodeNames with those in this node's site first, and otherwise in their order.
func (p *Pool) PreferOwnSite(nodeNames []string) []string {
	var near, far []string
	ownSite := p.store.FindSite(p.NodeName)
	for _, name := range nodeNames {
		if p.store.FindSite(name) == ownSite {
			near = append(near, name)
		} else {
			far = append(far, name)
		}
	}
	return append(near, far...)
}

// FindSiteRoundTrip returns the shortest probe of any node of operator in site, or 0 if none has been answered.
func (p *Pool) FindSiteRoundTrip(operator directory.Operator, site string) (shortest time.Duration) {
	for _, link := range p.listLinks() {
		linkOperator, _ := directory.ParseNodeOperator(link.nodeName) // getLink has parsed it.
		link.mutex.Lock()
		if linkOperator == operator && link.site == site && link.minRoundTrip > 0 && (shortest == 0 || link.minRoundTrip < shortest) {
			shortest = link.minRoundTrip
		}
		link.mutex.Unlock()
	}
	return shortest
}
