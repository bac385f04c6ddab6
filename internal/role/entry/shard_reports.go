package entry

import (
	"slices"
	"sync"
	"time"

	"hushmarket.example/hush/internal/protocol/hushpb"
)

// reportTable holds the newest report of each shard replica. Every control replica has its own, so
// a new leader can open a round at once.
type reportTable struct {
	mutex  sync.Mutex
	byNode map[string]timedReport
	// lateness observes every report.
	lateness lateShardFilter
}

type timedReport struct {
	*hushpb.ShardReport
	received time.Time
	// isRelayed means that another control replica received the report.
	isRelayed bool
}

// shardReports maps a shard number to reports of its replicas.
type shardReports map[uint32][]*hushpb.ShardReport

func (t *reportTable) addReport(nodeName string, report *hushpb.ShardReport) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.byNode[nodeName] = timedReport{ShardReport: report, received: time.Now()}
	t.lateness.observeReport(report, time.Now())
}

// listReports returns the reports that are younger than maxAge.
func (t *reportTable) listReports(maxAge time.Duration) shardReports {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	reports := shardReports{}
	for _, report := range t.byNode {
		if time.Since(report.received) < maxAge {
			reports[report.Shard] = append(reports[report.Shard], report.ShardReport)
		}
	}
	return reports
}

func (r shardReports) findSealedSize(shard uint32, round uint64) (onionCount uint32, isSealed bool) {
	for _, report := range r[shard] {
		if onionCount, isSealed = report.SealedSizes[round]; isSealed {
			break
		}
	}
	return onionCount, isSealed
}

// sampleRound describes a decided round once most of the replicas that hold it have finished it. Its
// delay is the median, so that one slow replica throttles nobody.
func (r shardReports) sampleRound(decided *hushpb.Decision) (sample roundSample, isFinished bool) {
	sample = roundSample{isCommitted: decided.Committed}
	var delays []time.Duration
	replicaCount := 0
	for shard, reports := range r {
		onionCount, isSealed := r.findSealedSize(shard, decided.Round)
		if !isSealed {
			continue
		}
		sample.onionCount, replicaCount = sample.onionCount+float64(onionCount), replicaCount+len(reports)
		for _, report := range reports {
			if delay, isFinished := report.DelaysNs[decided.Round]; isFinished {
				delays = append(delays, time.Duration(delay))
			}
		}
	}
	if 2*len(delays) <= replicaCount {
		return roundSample{}, false
	}
	slices.Sort(delays)
	sample.delay = delays[len(delays)/2]
	return sample, true
}

func (r shardReports) sumDemand() (total demand) {
	for _, reports := range r {
		for _, report := range reports {
			total.add(demand{float64(report.SlotDemand), float64(report.SubmissionDemand)})
		}
	}
	return total
}

// findLastRound returns the newest round that any shard has opened.
func (r shardReports) findLastRound() (lastRound uint64) {
	for _, reports := range r {
		for _, report := range reports {
			lastRound = max(lastRound, report.LastRound)
		}
	}
	return lastRound
}
