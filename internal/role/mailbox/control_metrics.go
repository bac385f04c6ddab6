package mailbox

import (
	"fmt"

	"github.com/prometheus/client_golang/prometheus"
)

var shardPartitionsDesc = prometheus.NewDesc("hush_mailbox_shard_partitions",
	"Address partitions that a shard owns or is importing, and at least 1 while it may hold chunks. A shard without any can be removed.",
	[]string{"shard"}, nil)

var shardFirstRoundDesc = prometheus.NewDesc("hush_mailbox_shard_first_round",
	"The first committed round in which a shard took part. It remains after the shard's removal.", []string{"shard"}, nil)

// partitionCollector is the prometheus.Collector of the partition map, and of its past owners.
type partitionCollector struct{ *Control }

func (partitionCollector) Describe(descs chan<- *prometheus.Desc) {
	descs <- shardPartitionsDesc
	descs <- shardFirstRoundDesc
}

func (c partitionCollector) Collect(samples chan<- prometheus.Metric) {
	partitionMap, counts := c.group.head.Load().PartitionMap, map[uint32]float64{}
	for partition, owner := range partitionMap.GetOwners() {
		counts[owner]++
		if migration := partitionMap.Migration; migration != nil && migration.NextOwners[partition] != owner {
			counts[migration.NextOwners[partition]]++
		}
	}
	for _, shard := range listChunkHolders(c.group.head.Load(), c.env.Topology()) {
		counts[shard] = max(counts[shard], 1)
	}
	for shard, count := range counts {
		samples <- prometheus.MustNewConstMetric(shardPartitionsDesc, prometheus.GaugeValue, count, fmt.Sprint(shard))
	}
	for shard, round := range c.group.head.Load().FirstCommittedRounds {
		samples <- prometheus.MustNewConstMetric(shardFirstRoundDesc, prometheus.GaugeValue, float64(round), fmt.Sprint(shard))
	}
}
