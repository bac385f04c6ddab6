package entry

import (
	"sync"
	"time"

	"hushmarket.example/hush/internal/hushpb"
)

// reportTable holds the newest report of each shard replica. Every control replica has its own, so
// a new leader can open a round at once.
type reportTable struct {
	mutex  sync.Mutex
	byNode map[string]timedReport
}

type timedReport struct {
	*hushpb.ShardReport
	received time.Time
}

// shardReports maps a shard number to reports of its replicas.
type shardReports map[uint32][]*hushpb.ShardReport

func (t *reportTable) addReport(nodeName string, report *hushpb.ShardReport) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.byNode[nodeName] = timedReport{report, time.Now()}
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

func (r shardReports) sumSealedSizes(round uint64) (total float64) {
	for shard := range r {
		onionCount, _ := r.findSealedSize(shard, round)
		total += float64(onionCount)
	}
	return total
}

// summarizeLoad returns the total load, and the newest round that any shard has opened.
func (r shardReports) summarizeLoad() (load admissionLoad, lastRound uint64) {
	for _, reports := range r {
		for _, report := range reports {
			load.demand += float64(report.Demand)
			load.admittedCount += float64(report.AdmittedCount)
			load.slowCount += float64(report.SlowCount)
			lastRound = max(lastRound, report.LastRound)
		}
	}
	return load, lastRound
}
