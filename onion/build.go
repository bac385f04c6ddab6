package onion

import (
	"fmt"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/hpkebatch"
	"hushmarket.example/hush/internal/strided"
)

// A hop's key serves many rounds, and a round's parameters serve every member in the process.
var (
	hopKeyCache    = cache[[32]byte, *hpkebatch.PublicKey]{computeValue: hpkebatch.NewPublicKey, capacity: 8 * HopCount}
	parameterCache = cache[layerInfo, *hpkebatch.Parameters]{computeValue: layerInfo.deriveParameters, capacity: 64 * HopCount}
)

// Request describes one onion to build.
type Request struct {
	Round uint64
	// DirectoryDigest identifies the directory that holds HopKeys.
	DirectoryDigest [32]byte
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
	contexts, err := setupLayers(network, requests)
	if err != nil {
		return fmt.Errorf("onion: HopKeys: %w", err)
	}
	defer clear(contexts)
	for i := range requests {
		onion := outputs.At(i)
		if err := l.EncodeOperation(l.sliceLayer(onion, HopCount+1), &requests[i].Operation); err != nil {
			clear(onion) // It may hold plaintext.
			return err
		}
		// Seal the layers in place, from the innermost outward.
		for hop := HopCount - 1; hop >= 0; hop-- {
			context, layer := &contexts[hop*len(requests)+i], l.sliceLayer(onion, hop+1)
			copy(layer, context.Enc[:])
			copy(layer[EncSize:], requests[i].MaskSeeds[hop][:])
			context.Seal(layer[EncSize:], layer[EncSize:len(layer)-gcmTagSize])
			replyKeys[i][hop] = context.ExportedSecret
		}
	}
	return nil
}

// setupLayers returns an HPKE context for every layer, ordered by position and then by request.
func setupLayers(network [32]byte, requests []Request) ([]hpkebatch.Context, error) {
	contexts := make([]hpkebatch.Context, HopCount*len(requests))
	recipients, parameters := make([]*hpkebatch.PublicKey, 0, len(contexts)), make([]*hpkebatch.Parameters, 0, len(contexts))
	for hop := range HopCount {
		for i := range requests {
			recipients = append(recipients, hopKeyCache.getValue(requests[i].HopKeys[hop]))
			parameters = append(parameters, parameterCache.getValue(layerInfo{network, requests[i].DirectoryDigest, hop + 1, requests[i].Round}))
		}
	}
	return contexts, hpkebatch.SetupSenders(contexts, recipients, parameters)
}

// sliceLayer returns the part of a complete onion that position will receive.
func (l Layout) sliceLayer(onion []byte, position int) []byte {
	return onion[(position-1)*(EncSize+franking.MaskSeedSize):][:l.OnionSize(position)]
}
