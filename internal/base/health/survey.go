package health

import (
	"slices"
	"time"
)

// slowAnswerWindow is how long a slow answer to a probe counts as evidence of overload.
const slowAnswerWindow = 5 * time.Second

// Survey is what the detectors of one caller show together.
//
// A node that takes over a task has not been watching that task's sources, so it would detect the failure of a site
// one stage after another. Instead, every node keeps hearing from each other site. One silent node causes a probe of
// its whole site, and a site in which no node answers is suspected as a whole. Nodes without a site label are judged alone.
type Survey struct {
	// OverloadMargin is the time that many nodes have recently taken to answer a probe, or 0 if few were slow. A
	// failed node never answers, so the cause is load, to which more copies of tasks would add. It only lengthens
	// timeouts, because a failover causes such load itself.
	OverloadMargin time.Duration
	// SilentSites need a probe of each node. DownSites are among them.
	SilentSites, DownSites []string
	// LastHeard holds the node that was heard last in each other site. It needs a probe whenever one is due.
	LastHeard []*Detector
}

// siteEvidence is what the detectors of one site show.
type siteEvidence struct {
	lastHeard *Detector
	lastRead  time.Time
	// silentSince and unresponsiveSince are the latest starts of a silence of ProbeInterval, and of one that is a failure.
	silentSince, unresponsiveSince time.Time
}

// isSilentSince allows for the bytes that were in flight at start.
func (e siteEvidence) isSilentSince(start time.Time) bool {
	return !start.IsZero() && e.lastRead.Before(start.Add(ProbeInterval))
}

// TakeSurvey also adds the OverloadMargin to the suspicion timeout of every detector.
func TakeSurvey(detectors []*Detector, ownSite string, now time.Time) Survey {
	survey, sites := Survey{OverloadMargin: computeOverloadMargin(detectors, now)}, map[string]siteEvidence{}
	for _, d := range detectors {
		evidence, isUnresponsive := sites[d.Site], d.IsUnresponsive(now)
		d.mutex.Lock()
		d.overloadMargin = survey.OverloadMargin
		if !d.lastRead.Before(evidence.lastRead) {
			evidence.lastHeard, evidence.lastRead = d, d.lastRead
		}
		if silence := now.Sub(d.unansweredSince) - d.minRoundTrip; d.unansweredSince.After(d.lastRead) && silence >= ProbeInterval {
			evidence.silentSince = selectLater(evidence.silentSince, d.unansweredSince)
			// A refused connection fails at once, and the site's other nodes need time to answer.
			if isUnresponsive && silence >= MinSuspicionTimeout+confirmationMargin {
				evidence.unresponsiveSince = selectLater(evidence.unresponsiveSince, d.unansweredSince)
			}
		}
		d.mutex.Unlock()
		sites[d.Site] = evidence
	}
	for site, evidence := range sites {
		if site == "" || site == ownSite {
			continue
		}
		if survey.LastHeard = append(survey.LastHeard, evidence.lastHeard); !evidence.isSilentSince(evidence.silentSince) {
			continue
		}
		if survey.SilentSites = append(survey.SilentSites, site); evidence.isSilentSince(evidence.unresponsiveSince) {
			survey.DownSites = append(survey.DownSites, site)
		}
	}
	return survey
}

func computeOverloadMargin(detectors []*Detector, now time.Time) time.Duration {
	var silences []time.Duration
	for _, d := range detectors {
		d.mutex.Lock()
		if silence := d.recallSlowSilence(now); silence > 0 {
			silences = append(silences, silence)
		}
		d.mutex.Unlock()
	}
	toleratedCount := max(len(detectors)/8, 2)
	if len(silences) <= toleratedCount {
		return 0
	}
	slices.Sort(silences)
	return silences[len(silences)-1-toleratedCount]
}
