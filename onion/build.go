package onion

import (
	"fmt"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/strided"
)

// Request describes one onion to build.
type Request struct {
	Round uint64
	// HopKeys holds each position's onion public key for Round.
	HopKeys [HopCount][32]byte
	// MaskSeeds is the value of [franking.Seed.DeriveMaskSeeds] for Round. No
	// two onions may have the same mask seeds.
	MaskSeeds [HopCount]franking.MaskSeed
	Operation Operation
}

// BuildOnions builds an onion for each request, with fresh randomness. It
// writes them consecutively to onions, OnionSize(1) bytes each, and sets
// replyKeys[i] to the keys that open the reply to requests[i]. The requests may
// belong to different members and rounds. After an error, no output is usable.
func (l Layout) BuildOnions(network [32]byte, requests []Request, onions []byte, replyKeys []ReplyKeys) error {
	if len(replyKeys) != len(requests) {
		return fmt.Errorf("onion: replyKeys has %d elements for %d requests", len(replyKeys), len(requests))
	}
	outputs, err := strided.NewView(onions, len(requests), l.OnionSize(1), l.OnionSize(1))
	if err != nil {
		return fmt.Errorf("onion: onions: %w", err)
	}
	for i := range requests {
		if err := l.buildOnion(network, &requests[i], outputs.At(i), &replyKeys[i]); err != nil {
			clear(outputs.At(i)) // It may hold plaintext.
			return err
		}
	}
	return nil
}

// buildOnion seals the layers in place, from the innermost outward.
func (l Layout) buildOnion(network [32]byte, request *Request, onion []byte, replyKeys *ReplyKeys) error {
	if err := l.EncodeOperation(l.sliceLayer(onion, HopCount+1), &request.Operation); err != nil {
		return err
	}
	for position := HopCount; position >= 1; position-- {
		layer := l.sliceLayer(onion, position)
		copy(layer[EncSize:], request.MaskSeeds[position-1][:])
		replyKey, err := sealLayer(request.HopKeys[position-1], encodeLayerInfo(network, position, request.Round), layer)
		if err != nil {
			return fmt.Errorf("onion: seal the layer of position %d: %w", position, err)
		}
		replyKeys[position-1] = replyKey
	}
	return nil
}

// sliceLayer returns the part of a complete onion that position will receive.
func (l Layout) sliceLayer(onion []byte, position int) []byte {
	return onion[(position-1)*(EncSize+franking.MaskSeedSize):][:l.OnionSize(position)]
}
