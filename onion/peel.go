package onion

import (
	"fmt"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/base/strided"
	"hushmarket.example/hush/internal/crypto/hpkebatch"
)

// peelGroupSize is the number of onions whose HPKE contexts are set up together.
const peelGroupSize = 128

// PeelerConfig identifies one hop's work in one round.
type PeelerConfig struct {
	Layout   Layout
	Network  [32]byte
	Position int
	Round    uint64
	// DirectoryDigest identifies the directory under which Round runs.
	DirectoryDigest [32]byte
	// PrivateKey is the hop's X25519 onion key for Round.
	PrivateKey [32]byte
}

// Peeler removes one position's layer from the onions of one round.
type Peeler struct {
	onionSize int
	// maskSeedSize is 0 in a class that is not franked.
	maskSeedSize int
	parameters   *hpkebatch.Parameters
	privateKey   *hpkebatch.PrivateKey
}

// NewPeeler validates config and expands its private key.
func NewPeeler(config PeelerConfig) (*Peeler, error) {
	if err := config.Layout.Validate(); err != nil {
		return nil, err
	}
	if config.Position < 1 || config.Position > HopCount {
		return nil, fmt.Errorf("onion: Position is %d, expected 1 to %d", config.Position, HopCount)
	}
	return &Peeler{
		onionSize:    config.Layout.OnionSize(config.Position),
		maskSeedSize: config.Layout.getMaskSeedSize(),
		parameters:   layerInfo{config.Network, config.DirectoryDigest, config.Position, config.Round, config.Layout.Class}.deriveParameters(),
		privateKey:   hpkebatch.NewPrivateKey(config.PrivateKey),
	}, nil
}

// Layers holds what a hop learns from a batch of onions, as parallel slices of
// equal length. Every element for an invalid onion is zero.
type Layers struct {
	// Valid is true for an onion whose layer is authentic.
	Valid []bool
	// Encs identifies duplicates among the valid onions. HPKE derives its keys
	// from the exact bytes of enc, so a copy of an onion whose enc was replaced
	// by another encoding or an equivalent point is invalid.
	Encs [][EncSize]byte
	// MaskSeeds is not written in a class that is not franked.
	MaskSeeds []franking.MaskSeed
	// ReplyKeys is equal for onions with equal enc. Only one of them may get a
	// reply under that key; the others get filler.
	ReplyKeys []ReplyKey
}

// NewLayers allocates Layers for count onions.
func NewLayers(count int) Layers {
	return Layers{
		Valid:     make([]bool, count),
		Encs:      make([][EncSize]byte, count),
		MaskSeeds: make([]franking.MaskSeed, count),
		ReplyKeys: make([]ReplyKey, count),
	}
}

// Slice returns the elements in [start, end), sharing their memory.
func (l Layers) Slice(start, end int) Layers {
	return Layers{l.Valid[start:end], l.Encs[start:end], l.MaskSeeds[start:end], l.ReplyKeys[start:end]}
}

// PeelOnions reads len(layers.Valid) onions of OnionSize(Position) bytes from
// input, fills layers, and writes the inner onions of OnionSize(Position+1)
// bytes to output. At the exit, an inner onion is an encoded [Operation]. input
// is not modified, and must not overlap output.
//
// An invalid onion is not an error: its Valid element is false and its inner
// onion is zeroed. An error means that the sizes of the arguments disagree.
func (p *Peeler) PeelOnions(layers Layers, input []byte, inputStride int, output []byte, outputStride int) error {
	count := len(layers.Valid)
	if len(layers.Encs) != count || len(layers.MaskSeeds) != count || len(layers.ReplyKeys) != count {
		return fmt.Errorf("onion: every slice of layers must have %d elements", count)
	}
	inputs, err := strided.NewView(input, count, p.onionSize, inputStride)
	if err != nil {
		return fmt.Errorf("onion: input: %w", err)
	}
	outputs, err := strided.NewView(output, count, p.onionSize-EncSize-p.maskSeedSize-gcmTagSize, outputStride)
	if err != nil {
		return fmt.Errorf("onion: output: %w", err)
	}
	var contexts [peelGroupSize]hpkebatch.Context
	plaintext := make([]byte, p.onionSize-EncSize-gcmTagSize)
	for i := range count {
		if i%peelGroupSize == 0 {
			group := contexts[:min(peelGroupSize, count-i)]
			for j := range group {
				group[j].Enc = [EncSize]byte(inputs.At(i + j))
			}
			p.privateKey.SetupRecipients(group, p.parameters)
		}
		context := &contexts[i%peelGroupSize]
		if layers.Valid[i] = context.Open(plaintext, inputs.At(i)[EncSize:]); !layers.Valid[i] {
			*context = hpkebatch.Context{}
			clear(plaintext)
		}
		layers.Encs[i], layers.ReplyKeys[i] = context.Enc, context.ExportedSecret
		copy(layers.MaskSeeds[i][:], plaintext[:p.maskSeedSize])
		copy(outputs.At(i), plaintext[p.maskSeedSize:])
	}
	return nil
}
