package onion

import (
	"fmt"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/base/memo"
	"hushmarket.example/hush/internal/base/strided"
	"hushmarket.example/hush/internal/crypto/hpkebatch"
)

// A round's parameters serve every member in the process.
var parameterCache = memo.Cache[layerInfo, *hpkebatch.Parameters]{ComputeValue: layerInfo.deriveParameters, Capacity: 64 * HopCount * ClassCount}

// Request describes one onion to build.
type Request struct {
	Round uint64
	// Class must be that of the Layout that seals the onion.
	Class Class
	// DirectoryDigest identifies the directory that holds HopKeys.
	DirectoryDigest [32]byte
	// HopKeys holds each position's onion public key for Round.
	HopKeys [HopCount][32]byte
	// MaskSeeds is the value of [franking.Seed.DeriveMaskSeeds] for Round. No
	// two onions may have the same mask seeds. A class that is not franked ignores them.
	MaskSeeds [HopCount]franking.MaskSeed
	Operation Operation

	// contexts is set by PrepareRequests and erased by SealOnion. Copies of a
	// Request share them, so no key and nonce can seal two layers.
	contexts [HopCount]*hpkebatch.Context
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
	prepared := make([]*Request, len(requests))
	for i, request := range requests {
		prepared[i] = &request
	}
	err = PrepareRequests(network, prepared)
	for i := 0; i < len(prepared) && err == nil; i++ {
		replyKeys[i], err = l.SealOnion(outputs.At(i), prepared[i])
	}
	return err
}

// PrepareRequests does the public-key work of each request's onion. It reads
// neither MaskSeeds nor Operation, so it can run before they are known.
func PrepareRequests(network [32]byte, requests []*Request) error {
	contexts := make([]hpkebatch.Context, HopCount*len(requests))
	recipients, parameters := make([]*hpkebatch.PublicKey, 0, len(contexts)), make([]*hpkebatch.Parameters, 0, len(contexts))
	for hop := range HopCount {
		var recipient *hpkebatch.PublicKey
		var layerParameters *hpkebatch.Parameters
		for i, request := range requests {
			if i == 0 || request.HopKeys[hop] != requests[i-1].HopKeys[hop] {
				recipient = hpkebatch.FindPublicKey(request.HopKeys[hop])
			}
			if i == 0 || request.getLayerInfo(network, hop+1) != requests[i-1].getLayerInfo(network, hop+1) {
				layerParameters = parameterCache.GetValue(request.getLayerInfo(network, hop+1))
			}
			recipients, parameters = append(recipients, recipient), append(parameters, layerParameters)
		}
	}
	if err := hpkebatch.SetupSenders(contexts, recipients, parameters); err != nil {
		clear(contexts)
		return fmt.Errorf("onion: HopKeys: %w", err)
	}
	for i := range contexts {
		requests[i%len(requests)].contexts[i/len(requests)] = &contexts[i]
	}
	return nil
}

func (r *Request) getLayerInfo(network [32]byte, position int) layerInfo {
	return layerInfo{network, r.DirectoryDigest, position, r.Round, r.Class}
}

// SealOnion writes request's onion to onion[:OnionSize(1)], and returns the keys
// that open its reply. It panics unless request was prepared since its last onion.
func (l Layout) SealOnion(onion []byte, request *Request) (replyKeys ReplyKeys, err error) {
	if request.Class != l.Class {
		return replyKeys, fmt.Errorf("onion: the request's Class is %v, expected %v", request.Class, l.Class)
	}
	if err := l.EncodeOperation(l.sliceLayer(onion, HopCount+1), &request.Operation); err != nil {
		clear(onion) // It may hold plaintext.
		return replyKeys, err
	}
	// Seal the layers in place, from the innermost outward.
	for hop := HopCount - 1; hop >= 0; hop-- {
		context, layer := request.contexts[hop], l.sliceLayer(onion, hop+1)
		copy(layer, context.Enc[:])
		copy(layer[EncSize:], request.MaskSeeds[hop][:l.getMaskSeedSize()])
		context.Seal(layer[EncSize:], layer[EncSize:len(layer)-gcmTagSize])
		replyKeys[hop] = context.ExportedSecret
		*context = hpkebatch.Context{}
	}
	return replyKeys, nil
}

// sliceLayer returns the part of a complete onion that position will receive.
func (l Layout) sliceLayer(onion []byte, position int) []byte {
	return onion[(position-1)*(EncSize+l.getMaskSeedSize()):][:l.OnionSize(position)]
}
