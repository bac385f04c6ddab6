package shardstate

import (
	"slices"

	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/onion"
)

// SplitChunkReads separates the operations that the chunk store answers. The results of rest have no element for them.
func (i *Input) SplitChunkReads() (rest *Input, chunkReads []Operation) {
	isChunkRead := func(operation Operation) bool { return operation.Kind == onion.OperationReadChunk }
	if !slices.ContainsFunc(i.Operations, isChunkRead) {
		return i, nil
	}
	rest = &Input{Operations: make([]Operation, 0, len(i.Operations)), partSizes: i.partSizes}
	for _, operation := range i.Operations {
		if isChunkRead(operation) {
			chunkReads = append(chunkReads, operation)
		} else {
			operation.index = len(rest.Operations)
			rest.Operations = append(rest.Operations, operation)
		}
	}
	return rest, chunkReads
}

// AllocateResults returns the output of the Results stage, with a nil element for each operation.
func (i *Input) AllocateResults() dataflow.Parts {
	parts := make(dataflow.Parts, len(i.partSizes))
	for index, size := range i.partSizes {
		parts[index].Elements = make([][]byte, size)
	}
	return parts
}

// SetResult encodes result as the operation's element of parts.
func (o *Operation) SetResult(layout onion.Layout, parts dataflow.Parts, result *onion.Result) (err error) {
	parts[o.part].Elements[o.position], err = layout.AppendResult(slices.Clone(o.element[:dataflow.InputIndexSize]), result)
	return err
}
