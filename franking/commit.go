package franking

import (
	"crypto/ed25519"
	"fmt"
	"slices"

	"hushmarket.example/hush/internal/base/strided"
	"hushmarket.example/hush/internal/crypto/curvebatch"
	"hushmarket.example/hush/internal/crypto/merkle"
	"hushmarket.example/hush/internal/crypto/symmetric"
)

// CommitterConfig identifies one hop's work in one round.
type CommitterConfig struct {
	Layout   Layout
	Network  [32]byte
	Position int
	Round    uint64
	// PrivateKey is the hop's franking key for Round, as an RFC 8032 seed.
	PrivateKey [32]byte
	// PaddingKey is a secret of the hop for Round, equal on all its workers.
	// Its use is domain-separated, so it may be the hop's general round key.
	PaddingKey [32]byte
}

// Committer adds one hop's commitments and masks to the trailers of one round.
type Committer struct {
	config     CommitterConfig
	signingKey ed25519.PrivateKey
}

// NewCommitter validates config and expands its private key.
func NewCommitter(config CommitterConfig) (*Committer, error) {
	if err := config.Layout.Validate(); err != nil {
		return nil, err
	}
	if config.Position < 1 || config.Position > HopCount {
		return nil, fmt.Errorf("franking: Position is %d, expected 1 to %d", config.Position, HopCount)
	}
	return &Committer{config: config, signingKey: ed25519.NewKeyFromSeed(config.PrivateKey[:])}, nil
}

// CommitAndMask reads len(maskSeeds) trailers of TrailerSizeAfter(Position-1)
// bytes from input, and writes trailers of TrailerSizeAfter(Position) bytes to
// output. input and output must not overlap.
//
// Each consecutive group of CommitmentBatch trailers shares one signature, and
// a final partial group is padded. The output is a pure function of the
// configuration and the arguments, and does not change if a batch is split
// across calls at multiples of CommitmentBatch. Pass many groups in one call.
//
// Trailers must be in the order in which the hop received them: a group in
// output order would reveal the permutation. The trailer of an invalid onion
// may stay in input with any mask seed, provided that its output is discarded.
func (c *Committer) CommitAndMask(maskSeeds []MaskSeed, input []byte, inputStride int, output []byte, outputStride int) error {
	layout, position, round := c.config.Layout, c.config.Position, c.config.Round
	inputs, err := strided.NewView(input, len(maskSeeds), layout.TrailerSizeAfter(position-1), inputStride)
	if err != nil {
		return fmt.Errorf("franking: input: %w", err)
	}
	outputs, err := strided.NewView(output, len(maskSeeds), layout.TrailerSizeAfter(position), outputStride)
	if err != nil {
		return fmt.Errorf("franking: output: %w", err)
	}

	if len(maskSeeds) == 0 {
		return nil
	}

	chainSize := layout.chainSizeAfter(position - 1)
	forest := c.buildForest(len(maskSeeds), func(i int) []byte { return inputs.At(i)[:chainSize] })
	signatures := c.signRoots(forest.Roots())
	for i, maskSeed := range maskSeeds {
		received := inputs.At(i)
		trailer := append(outputs.At(i)[:0], received[:chainSize]...)
		trailer = append(trailer, signatures[i/layout.CommitmentBatch][:]...)
		trailer = append(trailer, byte(i%layout.CommitmentBatch))
		trailer = forest.AppendPath(trailer, i)
		trailer = append(trailer, received[chainSize:]...)
		applyMask(maskSeed, round, position, trailer)
	}
	return nil
}

// buildForest returns one tree for each group of chains. It pads the last group.
func (c *Committer) buildForest(chainCount int, getChain func(index int) []byte) (forest merkle.Forest) {
	layout := c.config.Layout
	leaves := make([]merkle.Hash, chainCount, chainCount+layout.CommitmentBatch)
	merkle.HashLeaves(layout.treeDepth(), leaves, getChain)
	for len(leaves)%layout.CommitmentBatch != 0 {
		leaves = append(leaves, symmetric.ComputeMAC(c.config.PaddingKey[:], []byte(labelTreePadding), leaves[len(leaves)-1][:]))
	}
	forest.Build(layout.treeDepth(), leaves)
	return forest
}

func (c *Committer) signRoots(roots []merkle.Hash) [][SignatureSize]byte {
	signatures, statements := make([][SignatureSize]byte, len(roots)), make([][]byte, len(roots))
	for i, root := range roots {
		statements[i] = encodeCommitmentStatement(c.config.Layout, c.config.Network, c.config.Position, c.config.Round, root)
	}
	curvebatch.Sign(signatures, slices.Repeat([]ed25519.PrivateKey{c.signingKey}, len(roots)), statements)
	return signatures
}

// encodeCommitmentStatement returns the bytes that a hop signs for one group.
func encodeCommitmentStatement(layout Layout, network [32]byte, position int, round uint64, root merkle.Hash) []byte {
	return slices.Concat([]byte(labelCommitment), network[:], []byte{byte(position)}, encodeRound(round),
		[]byte{byte(layout.treeDepth())}, root[:])
}
