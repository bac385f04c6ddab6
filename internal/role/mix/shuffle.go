package mix

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"

	"hushmarket.example/hush/internal/base/parallel"
	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// shuffleTask is one output partition, and the permutation that produced it.
type shuffleTask struct {
	dataflow.Parts
	// origins locates every onion of the exchange, and output i is origins[order[i]].
	origins []origin
	order   []uint32
	// partSizes[p] is the number of onions that Peel task p sent here, duplicates included.
	partSizes []int
	// sliceSizes has the size of each of Parts.
	sliceSizes []int
}

type origin struct {
	sortKeyHigh, sortKeyLow uint64
	part, index             uint32
}

func (p *pipeline) runShuffle(ctx context.Context, plan *hushpb.RoundPlan, partition uint32) (dataflow.Output, error) {
	keys, err := p.getKeys(ctx, plan)
	if err != nil {
		return nil, err
	}
	sources := dataflow.ListTasks(p.env.Operator, dataflow.Peel, dataflow.CountInputPartitions(plan, p.env.Operator))
	parts, err := p.engine.FetchAll(ctx, plan, sources, &hushpb.Selector{Index: partition})
	if err == nil && p.bindsLanes() {
		err = p.bindLanes(ctx, plan, partition, parts)
	}
	if err != nil {
		return nil, err
	}
	if err := dataflow.VerifyManifests(parts); err != nil {
		return nil, err
	}
	task, duplicateCount := shuffleParts(parts, plan.PartitionCount)
	p.droppedCount.WithLabelValues("duplicate").Add(float64(duplicateCount))
	manifest := &hushpb.Manifest{OutputCount: uint32(len(task.order)), DroppedCount: uint32(duplicateCount)}
	if p.bindsLanes() {
		manifest.InputCount = uint32(len(task.origins)) // A lane may have reached only some of the partitions.
	} else {
		// Each Peel task's counts go into exactly one output partition's manifest.
		for index := int(partition); index < len(parts); index += int(plan.PartitionCount) {
			manifest.InputCount += parts[index].Manifest.InputCount
			manifest.DroppedCount += parts[index].Manifest.DroppedCount
		}
	}
	// The masks cancel in the sum over all partitions. Unmasked, the count would tell the next hop
	// which partition holds an onion that the previous hop has copied.
	manifest.DroppedCount += deriveCountMask(keys, plan, partition) - deriveCountMask(keys, plan, (partition+1)%plan.PartitionCount)
	task.Parts[0].Manifest = manifest
	return task, nil
}

func deriveCountMask(keys *hopKeys, plan *hushpb.RoundPlan, partition uint32) uint32 {
	key := keys.deriveRoundKey(fmt.Sprint("count-mask-", partition), plan)
	return binary.BigEndian.Uint32(key[:])
}

// shuffleParts sorts the onions by sort key, and keeps the first of each set of duplicates.
func shuffleParts(parts []dataflow.Part, partitionCount uint32) (task *shuffleTask, duplicateCount int) {
	task = new(shuffleTask)
	inputCount, elementSize, partEnds := 0, 0, make([]int, len(parts))
	for index, part := range parts {
		task.partSizes = append(task.partSizes, len(part.Elements))
		inputCount += len(part.Elements)
		if partEnds[index] = inputCount; len(part.Elements) > 0 {
			elementSize = len(part.Elements[0]) - sortKeySize
		}
	}
	task.origins = make([]origin, inputCount)
	parallel.RunLoop(inputCount, func(input int) {
		part, _ := slices.BinarySearch(partEnds, input+1)
		index := input - (partEnds[part] - task.partSizes[part])
		element := parts[part].Elements[index]
		task.origins[input] = origin{binary.BigEndian.Uint64(element), binary.BigEndian.Uint64(element[8:]), uint32(part), uint32(index)}
	})
	task.order = sortOrigins(task.origins, partitionCount)
	gatherOnions := func(first, end int, output []byte) error {
		// Two loops let the cache misses of the first overlap.
		elements := make([][]byte, 0, dataflow.ChunkSize)
		for _, input := range task.order[first:end] {
			elements = append(elements, parts[task.origins[input].part].Elements[task.origins[input].index])
		}
		for index, element := range elements {
			if len(element) != sortKeySize+elementSize {
				return fmt.Errorf("exchange element has %d bytes, expected %d", len(element), sortKeySize+elementSize)
			}
			copy(output[index*elementSize:], element[sortKeySize:])
		}
		return nil
	}
	sliceCount := dataflow.CountSlices(partitionCount)
	for index := range sliceCount {
		task.sliceSizes = append(task.sliceSizes, (len(task.order)+index)/sliceCount)
	}
	task.Parts = dataflow.GenerateParts(task.sliceSizes, elementSize, gatherOnions)
	return task, inputCount - len(task.order)
}

func compareSortKeys(a, b origin) int {
	return cmp.Or(cmp.Compare(a.sortKeyHigh, b.sortKeyHigh), cmp.Compare(a.sortKeyLow, b.sortKeyLow))
}

// sortOrigins returns, in the order of the sort keys, the least index of each. The keys are uniform in the
// range of one of partitionCount partitions, which it divides among the cores.
func sortOrigins(origins []origin, partitionCount uint32) []uint32 {
	const originsPerTask, maxTaskCount = 8192, 8 // Each task scans all origins.
	orders := make([][]uint32, min(len(origins)/originsPerTask+1, maxTaskCount))
	parallel.RunTasks(len(orders), func(task int) {
		indexes := make([]uint32, 0, len(origins)/len(orders)*9/8)
		for index := range origins {
			if origins[index].findSubrange(int(partitionCount), len(orders)) == task {
				indexes = append(indexes, uint32(index))
			}
		}
		orders[task] = sortRange(origins, indexes, int(partitionCount)*len(orders))
	})
	return slices.Concat(orders...)
}

// findSubrange divides the sort keys into rangeCount equal ranges, and o's range into subrangeCount.
func (o *origin) findSubrange(rangeCount, subrangeCount int) int {
	subrange, _ := bits.Mul64(o.sortKeyHigh*uint64(rangeCount), uint64(subrangeCount))
	return int(subrange)
}

// sortRange is sortOrigins for the ascending indexes whose keys are in one of rangeCount ranges. A bucket
// sort takes linear time. Copies of one onion cost at most a comparison sort.
func sortRange(origins []origin, indexes []uint32, rangeCount int) []uint32 {
	offsets := make([]uint32, len(indexes))
	findOffset := func(index uint32) *uint32 { return &offsets[origins[index].findSubrange(rangeCount, len(offsets))] }
	clear(offsets) // A read before the first write would fault each new page twice.
	for _, index := range indexes {
		*findOffset(index)++
	}
	var start uint32
	for bucket, size := range offsets {
		offsets[bucket], start = start, start+size
	}
	buckets := make([]uint32, len(indexes))
	for _, index := range indexes {
		offset := findOffset(index)
		buckets[*offset] = index
		*offset++
	}
	order, start := buckets[:0], 0
	for _, end := range offsets {
		bucket := buckets[start:end]
		if len(bucket) > 1 {
			slices.SortStableFunc(bucket, func(a, b uint32) int { return compareSortKeys(origins[a], origins[b]) })
			bucket = slices.CompactFunc(bucket, func(a, b uint32) bool { return compareSortKeys(origins[a], origins[b]) == 0 })
		}
		order, start = append(order, bucket...), end
	}
	return order
}

// unshuffleReplies returns each reply to its origin. A dropped duplicate gets an empty element.
func (t *shuffleTask) unshuffleReplies(getReply func(index int) []byte) dataflow.Parts {
	parts := make(dataflow.Parts, len(t.partSizes))
	for index, size := range t.partSizes {
		parts[index].Elements = make([][]byte, size)
	}
	parallel.RunLoop(len(t.order), func(index int) {
		origin := t.origins[t.order[index]]
		parts[origin.part].Elements[origin.index] = getReply(index)
	})
	return parts
}
