package shardstate

import (
	"slices"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/onion"
)

// LimitWrites returns the input from which a round's records, hints and rows are made: the writes that limit
// refuses are queries in it. Results need no limit, because a write that has no record was refused.
func (i *Input) LimitWrites(limit hushpb.WriteLimit) *Input {
	if limit == hushpb.WriteLimit_WRITE_LIMIT_UNSPECIFIED {
		return i
	}
	limited := *i
	limited.Operations = slices.Clone(i.Operations)
	for index := range limited.Operations {
		operation := &limited.Operations[index]
		if operation.Kind == onion.OperationWrite && (limit != hushpb.WriteLimit_WRITE_LIMIT_REPORTS_ONLY || operation.Bucket != onion.BucketReport) {
			operation.Kind = onion.OperationQuery
		}
	}
	return &limited
}
