package dataflow

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"hushmarket.example/hush/internal/protocol/hushpb"
)

// VerifyManifests takes one part of each of a hop's Peel tasks, and checks that the hop and its
// predecessor each account for every onion: input = output + dropped, modulo 2^32.
func VerifyManifests(parts []Part) error {
	var missingCount, upstreamMissingCount int32
	for _, part := range parts {
		missingCount += countMissing(part.Manifest)
		if upstream := part.Manifest.GetUpstream(); upstream != nil {
			upstreamMissingCount += countMissing(upstream) + int32(upstream.OutputCount-part.Manifest.InputCount)
		}
	}
	if missingCount != 0 || upstreamMissingCount != 0 {
		return status.Errorf(codes.FailedPrecondition, "manifests leave %d onions unaccounted for, and %d at the previous hop", missingCount, upstreamMissingCount)
	}
	return nil
}

func countMissing(manifest *hushpb.Manifest) int32 {
	return int32(manifest.GetInputCount() - manifest.GetOutputCount() - manifest.GetDroppedCount())
}
