package mix

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"math/bits"
	"slices"
	"sync"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/onion"
)

const (
	// sortKeySize is the size of the PRF value that precedes each onion in the exchange.
	sortKeySize = aes.BlockSize
	// signedTagSize is the size of the member key, tag and signature that precede each onion at hop 1.
	signedTagSize = 32 + franking.TagSize + franking.SignatureSize
)

// peelTask removes one layer from one input partition. After it, inputTable is indexed by input order.
type peelTask struct {
	// Output is set by routeOutputs.
	dataflow.Output

	network  *directory.Network
	position int
	plan     *hushpb.RoundPlan
	layout   onion.Layout
	keys     *hopKeys
	peeler   *onion.Peeler
	// committer is nil in a class that is not franked.
	committer *franking.Committer
	sortPRF   cipher.Block

	// partSizes and partTables describe each part of the input. routeOutputs joins the latter into inputTable.
	partSizes  []int
	partTables []inputTable
	inputTable
}

// inputTable holds what peeling yields for consecutive inputs.
type inputTable struct {
	isValid   []bool
	replyKeys []onion.ReplyKey
	// outputs[i] is nil if input i goes no further. routeOutputs may compact it.
	outputs [][]byte
	// destinations[i] is the output partition of input i, or at the exit its address partition.
	destinations []uint16
}

func (t inputTable) sliceChunk(index int) inputTable {
	return inputTable{
		dataflow.SliceChunk(t.isValid, index), dataflow.SliceChunk(t.replyKeys, index),
		dataflow.SliceChunk(t.outputs, index), dataflow.SliceChunk(t.destinations, index),
	}
}

// joinTables reuses the first table, so a single one is not copied.
func joinTables(tables []inputTable) inputTable {
	joined := tables[0]
	for _, next := range tables[1:] {
		joined.isValid, joined.replyKeys = append(joined.isValid, next.isValid...), append(joined.replyKeys, next.replyKeys...)
		joined.outputs, joined.destinations = append(joined.outputs, next.outputs...), append(joined.destinations, next.destinations...)
	}
	return joined
}

// chunkScratch holds what only one call of processChunk needs.
type chunkScratch struct {
	encs                 [dataflow.ChunkSize][onion.EncSize]byte
	maskSeeds            [dataflow.ChunkSize]franking.MaskSeed
	tags                 [dataflow.ChunkSize]franking.SignedTag
	operations, trailers []byte
}

var chunkScratches = sync.Pool{New: func() any { return new(chunkScratch) }}

func resizeBuffer(buffer *[]byte, size int) []byte {
	*buffer = slices.Grow((*buffer)[:0], size)[:size]
	return *buffer
}

func (p *pipeline) runPeel(ctx context.Context, plan *hushpb.RoundPlan, partition uint32) (dataflow.Output, error) {
	keys, err := p.getKeys(ctx, plan)
	if err != nil {
		return nil, err
	}
	task, err := newPeelTask(p.env.Network, int(p.env.Operator), plan, keys)
	if err != nil {
		return nil, err
	}
	upstream, err := p.processInput(ctx, plan, dataflow.Peel, partition, task)
	if err != nil {
		return nil, err
	}
	manifest := task.routeOutputs()
	manifest.Upstream = upstream[0] // Each Shuffle task's first slice has its counts.
	p.onionCount.Add(float64(manifest.InputCount))
	p.droppedCount.WithLabelValues("invalid").Add(float64(manifest.DroppedCount))
	return task, nil
}

func newPeelTask(network *directory.Network, position int, plan *hushpb.RoundPlan, keys *hopKeys) (*peelTask, error) {
	layout := keys.getLayout(network, dataflow.GetClass(plan))
	peeler, peelerError := onion.NewPeeler(onion.PeelerConfig{
		Layout: layout, Network: network.ID, Position: position, Round: plan.Round,
		DirectoryDigest: keys.directoryDigest, PrivateKey: keys.onionKey,
	})
	sortKey := keys.deriveRoundKey("sort", plan)
	sortPRF, prfError := aes.NewCipher(sortKey[:])
	task := &peelTask{network: network, position: position, plan: plan, layout: layout, keys: keys, peeler: peeler, sortPRF: sortPRF}
	var committerError error
	if layout.Class.IsFranked() {
		task.committer, committerError = franking.NewCommitter(franking.CommitterConfig{
			Layout: network.FrankingLayout, Network: network.ID, Position: position, Round: plan.Round,
			PrivateKey: keys.frankingSeed, PaddingKey: keys.deriveRoundKey("padding", plan),
		})
	}
	return task, errors.Join(peelerError, committerError, prfError)
}

func (t *peelTask) getElementSize() int {
	return t.getTagSize() + t.layout.OnionSize(t.position) + t.getTrailerSizeAfter(t.position-1)
}

// getTagSize returns the size of what precedes the onion in each input.
func (t *peelTask) getTagSize() int {
	if t.position == 1 && t.layout.Class.IsFranked() {
		return signedTagSize
	}
	return 0
}

func (t *peelTask) getTrailerSizeAfter(position int) int {
	if position == 0 || !t.layout.Class.IsFranked() {
		return 0
	}
	return t.network.FrankingLayout.TrailerSizeAfter(position)
}

func (t *peelTask) allocateParts(partCount int) {
	t.partSizes, t.partTables = make([]int, partCount), make([]inputTable, partCount)
}

func (t *peelTask) allocatePart(part, elementCount int) {
	t.partSizes[part] = elementCount
	t.partTables[part] = inputTable{make([]bool, elementCount), make([]onion.ReplyKey, elementCount), make([][]byte, elementCount), make([]uint16, elementCount)}
}

// processChunk turns each input into: sort key, inner onion, trailer.
func (t *peelTask) processChunk(chunk dataflow.InputChunk) error {
	scratch, inputStride := chunkScratches.Get().(*chunkScratch), t.getElementSize()
	defer chunkScratches.Put(scratch)
	table, count, input := t.partTables[chunk.Part].sliceChunk(chunk.Index), len(chunk.Elements), chunk.Flat
	layers := onion.Layers{Valid: table.isValid, ReplyKeys: table.replyKeys, Encs: scratch.encs[:count], MaskSeeds: scratch.maskSeeds[:count]}
	if t.position == onion.HopCount {
		return t.extractOperations(table, layers, input, scratch)
	}
	trailerOffset := sortKeySize + t.layout.OnionSize(t.position+1)
	outputStride := trailerOffset + t.getTrailerSizeAfter(t.position)
	output := make([]byte, count*outputStride)

	if err := t.peeler.PeelOnions(layers, input[t.getTagSize():], inputStride, output[sortKeySize:], outputStride); err != nil {
		return err
	}
	if err := t.commitTrailers(layers, input, scratch, output[trailerOffset:], outputStride); err != nil {
		return err
	}
	for index, isValid := range layers.Valid {
		if isValid {
			element := output[index*outputStride:][:outputStride]
			t.computeSortKey(element[:sortKeySize], &layers.Encs[index])
			table.outputs[index], table.destinations[index] = element, findOutputPartition(element, t.plan.PartitionCount)
		}
	}
	return nil
}

// commitTrailers writes each input's next trailer to output. It does nothing in a class that is not franked.
func (t *peelTask) commitTrailers(layers onion.Layers, input []byte, scratch *chunkScratch, output []byte, outputStride int) error {
	if t.committer == nil {
		return nil
	}
	trailers, trailerStride, err := t.getTrailers(layers, input, scratch)
	if err != nil {
		return err
	}
	return t.committer.CommitAndMask(layers.MaskSeeds, trailers, trailerStride, output, outputStride)
}

// getTrailers returns the trailers to which this hop commits. The entry creates them.
func (t *peelTask) getTrailers(layers onion.Layers, input []byte, scratch *chunkScratch) (trailers []byte, stride int, err error) {
	inputStride := t.getElementSize()
	if t.position > 1 {
		return input[t.layout.OnionSize(t.position):], inputStride, nil
	}
	tags := scratch.tags[:len(layers.Valid)]
	for index := range tags {
		tag, element := &tags[index], input[index*inputStride:]
		tag.Round = t.plan.Round
		element = element[copy(tag.MemberKey[:], element):]
		element = element[copy(tag.Tag[:], element):]
		copy(tag.Signature[:], element)
	}
	trailers = resizeBuffer(&scratch.trailers, len(tags)*franking.InitialTrailerSize)
	err = franking.BuildInitialTrailers(t.network.ID, t.keys.envelopeKey, tags, layers.MaskSeeds, trailers, franking.InitialTrailerSize)
	return trailers, franking.InitialTrailerSize, err
}

// computeSortKey is AES CBC-MAC, which is a PRF on inputs of one fixed length.
func (t *peelTask) computeSortKey(sortKey []byte, enc *[onion.EncSize]byte) {
	t.sortPRF.Encrypt(sortKey, enc[:aes.BlockSize])
	subtle.XORBytes(sortKey, sortKey, enc[aes.BlockSize:])
	t.sortPRF.Encrypt(sortKey, sortKey)
}

// findOutputPartition maps an exchange element to a partition by its sort key, which no sender
// can predict. Copies of one onion have one sort key, and so meet in one partition.
func findOutputPartition(element []byte, partitionCount uint32) uint16 {
	partition, _ := bits.Mul64(binary.BigEndian.Uint64(element), uint64(partitionCount))
	return uint16(partition)
}

// routeOutputs divides the outputs among their consumers, and returns the manifest of every part.
func (t *peelTask) routeOutputs() *hushpb.Manifest {
	t.inputTable, t.partTables = joinTables(t.partTables), nil
	manifest := &hushpb.Manifest{InputCount: uint32(len(t.outputs))}
	for _, isValid := range t.isValid {
		if isValid {
			manifest.OutputCount++
		} else {
			manifest.DroppedCount++
		}
	}
	if t.position == onion.HopCount {
		t.Output = newOperationOutput(manifest, t.inputTable)
		return manifest
	}
	if t.plan.PartitionCount == 1 {
		t.outputs = slices.DeleteFunc(t.outputs, func(element []byte) bool { return element == nil })
		t.Output = dataflow.Parts{{Manifest: manifest, Elements: t.outputs}}
		return manifest
	}
	parts := make(dataflow.Parts, t.plan.PartitionCount)
	for index := range parts {
		parts[index] = dataflow.Part{Manifest: manifest, Elements: make([][]byte, 0, len(t.outputs)/len(parts))}
	}
	for index, element := range t.outputs {
		if element != nil {
			part := &parts[t.destinations[index]]
			part.Elements = append(part.Elements, element)
		}
	}
	t.Output = parts
	return manifest
}
