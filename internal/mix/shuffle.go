package mix

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"

	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/hushpb"
)

// shuffleTask is one output partition, and the permutation that produced it.
type shuffleTask struct {
	dataflow.Parts
	// origins[i] locates output i in the exchange.
	origins []origin
	// partSizes[p] is the number of onions that Peel task p sent here, duplicates included.
	partSizes []int
}

type origin struct {
	sortKeyHigh, sortKeyLow uint64
	part, index             uint32
}

func (w *Worker) runShuffle(ctx context.Context, plan *hushpb.RoundPlan, partition uint32) (dataflow.Output, error) {
	keys, err := w.getKeys(ctx, plan)
	if err != nil {
		return nil, err
	}
	sources := dataflow.ListTasks(w.env.Operator, dataflow.Peel, dataflow.CountInputPartitions(plan, w.env.Operator))
	parts, err := w.env.Dataflow.FetchAll(ctx, plan, sources, &hushpb.Selector{Index: partition})
	if err != nil {
		return nil, err
	}
	if err := dataflow.VerifyManifests(parts); err != nil {
		return nil, err
	}
	task, duplicateCount := shuffleParts(parts, plan.PartitionCount)
	w.droppedCount.WithLabelValues("duplicate").Add(float64(duplicateCount))
	// Each Peel task's counts go into exactly one output partition's manifest.
	manifest := &hushpb.Manifest{OutputCount: uint32(len(task.origins)), DroppedCount: uint32(duplicateCount)}
	for index := int(partition); index < len(parts); index += int(plan.PartitionCount) {
		manifest.InputCount += parts[index].Manifest.InputCount
		manifest.DroppedCount += parts[index].Manifest.DroppedCount
	}
	// The masks cancel in the sum over all partitions. Unmasked, the count would tell the next hop
	// which partition holds an onion that the previous hop has copied.
	manifest.DroppedCount += deriveCountMask(keys, plan.Round, partition) - deriveCountMask(keys, plan.Round, (partition+1)%plan.PartitionCount)
	task.Parts[0].Manifest = manifest
	return task, nil
}

func deriveCountMask(keys *hopKeys, round uint64, partition uint32) uint32 {
	key := keys.deriveRoundKey(fmt.Sprint("count-mask-", partition), round)
	return binary.BigEndian.Uint32(key[:])
}

// shuffleParts sorts the onions by sort key, and keeps the first of each set of duplicates.
func shuffleParts(parts []dataflow.Part, partitionCount uint32) (task *shuffleTask, duplicateCount int) {
	task = new(shuffleTask)
	inputCount := 0
	for _, part := range parts {
		task.partSizes = append(task.partSizes, len(part.Elements))
		inputCount += len(part.Elements)
	}
	task.origins = make([]origin, 0, inputCount)
	for partIndex, part := range parts {
		for index, element := range part.Elements {
			task.origins = append(task.origins, origin{binary.BigEndian.Uint64(element), binary.BigEndian.Uint64(element[8:]), uint32(partIndex), uint32(index)})
		}
	}
	task.origins = sortOrigins(task.origins, partitionCount)
	task.origins = slices.CompactFunc(task.origins, func(a, b origin) bool {
		return a.sortKeyHigh == b.sortKeyHigh && a.sortKeyLow == b.sortKeyLow
	})
	outputs := make([][]byte, len(task.origins))
	for index, origin := range task.origins {
		outputs[index] = parts[origin.part].Elements[origin.index][sortKeySize:]
	}
	task.Parts = dataflow.Parts{{Elements: outputs}}
	return task, inputCount - len(outputs)
}

func compareOrigins(a, b origin) int {
	if a.sortKeyHigh != b.sortKeyHigh {
		return cmp.Compare(a.sortKeyHigh, b.sortKeyHigh)
	}
	return cmp.Or(cmp.Compare(a.sortKeyLow, b.sortKeyLow), cmp.Compare(a.part, b.part), cmp.Compare(a.index, b.index))
}

// sortOrigins is a bucket sort of one of partitionCount output partitions. Sort keys are uniform in
// the partition's range, so it takes linear time, and copies of one onion cost at most a comparison sort.
func sortOrigins(origins []origin, partitionCount uint32) []origin {
	offsets := make([]int32, len(origins))
	findBucket := func(o origin) uint64 {
		bucket, _ := bits.Mul64(o.sortKeyHigh*uint64(partitionCount), uint64(len(offsets)))
		return bucket
	}
	for _, o := range origins {
		offsets[findBucket(o)]++
	}
	var start int32
	for bucket, size := range offsets {
		offsets[bucket], start = start, start+size
	}
	sorted := make([]origin, len(origins))
	for _, o := range origins {
		offset := &offsets[findBucket(o)]
		sorted[*offset] = o
		*offset++
	}
	start = 0
	for _, end := range offsets {
		if end-start > 1 {
			slices.SortFunc(sorted[start:end], compareOrigins)
		}
		start = end
	}
	return sorted
}

// unshuffleReplies returns each reply to its origin. A dropped duplicate gets an empty element.
func (t *shuffleTask) unshuffleReplies(replies [][]byte) dataflow.Parts {
	parts := make(dataflow.Parts, len(t.partSizes))
	for index, size := range t.partSizes {
		parts[index].Elements = make([][]byte, size)
	}
	for index, origin := range t.origins {
		parts[origin.part].Elements[origin.index] = replies[index]
	}
	return parts
}
