package transport

import (
	"cmp"
	"slices"
	"time"

	"hushmarket.example/hush/internal/protocol/directory"
)

func (p *Pool) isSiteDown(link *link) bool {
	survey := p.survey.Load()
	return survey != nil && slices.Contains(survey.DownSites, link.detector.Site)
}

// IsInDownSite reports whether the named node is in another site than this one, of which no node answers.
func (p *Pool) IsInDownSite(nodeName string) bool {
	link, err := p.getLink(nodeName)
	return err == nil && p.isSiteDown(link)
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
		if roundTrip := link.detector.GetMinRoundTrip(); linkOperator == operator && link.detector.Site == site && roundTrip > 0 {
			shortest = min(cmp.Or(shortest, roundTrip), roundTrip)
		}
	}
	return shortest
}
