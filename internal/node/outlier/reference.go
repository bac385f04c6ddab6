package outlier

import (
	"context"
	"time"

	"hushmarket.example/hush/internal/base/health"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// Two slow replicas of a shard are no outliers beside each other, and their answers give the third a lag too. So a shard's
// replica also asks a reference node in another shard, which stands in for its slower peer. See journal/late-shard.md.

// minEjectionLag is about the lag from which a replica's admissions reach its leader after the seal.
const minEjectionLag = 300 * time.Millisecond

// askReference returns a channel that receives the response lag since start, if the reference node answers.
func (d *Detector) askReference(ctx context.Context, start time.Time, request *hushpb.GetProgressRequest) <-chan time.Duration {
	lags := make(chan time.Duration, 1)
	if name := d.config.FindReferenceNode(); name != "" {
		d.calls.Go(func() {
			if report := d.updateReport(ctx, &d.referenceReport, name, request); report != nil {
				lags <- report.received.Sub(start) - report.minRoundTrip
			}
		})
	}
	return lags
}

// compareWithReference ejects a replica only from minEjectionLag. The third replica
// then serves all of the shard's members, for which it may lack the capacity.
func (d *Detector) compareWithReference(now time.Time, responseSample time.Duration, classifier *health.Classifier) health.Level {
	level := classifier.AddSample(now, responseSample, d.findReferenceLag())
	if last := d.referenceReport.Load(); last == nil || classifier.ComputeLag() < health.MaxLag || last.roundTrip-last.minRoundTrip < minEjectionLag {
		return min(level, health.LevelAvoided)
	}
	return level
}

// findReferenceLag returns the greater response lag of the reference node and the faster peer, or health.MaxLag if either is unreachable.
func (d *Detector) findReferenceLag() time.Duration {
	reference, peerLag := d.referenceReport.Load(), health.MaxLag
	if !reference.isFresh() {
		return health.MaxLag
	}
	for _, report := range d.listFreshReports() {
		peerLag = min(peerLag, time.Duration(report.ResponseLagNs))
	}
	return max(peerLag, time.Duration(reference.ResponseLagNs))
}
