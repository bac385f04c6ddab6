package dataflow

import (
	"testing"

	"hushmarket.example/hush/internal/protocol/directory"
)

func TestPartitionCountIsLimitedByTheWorkers(t *testing.T) {
	topology := buildEntryTopology(t, "")
	workerCount := uint32(len(topology.Workers))
	for configured, expected := range map[uint32]uint32{
		workerCount + 1: workerCount + 1, directory.MaxPartitionCount: maxTasksPerWorker * workerCount,
	} {
		if actual := buildPlan(topology, 1, configured, nil).PartitionCount; actual != expected {
			t.Errorf("partition_count %d gives %d partitions on %d workers, expected %d", configured, actual, workerCount, expected)
		}
	}
}
