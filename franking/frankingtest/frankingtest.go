// Package frankingtest runs messages through five in-memory hops, for tests
// that need genuine trailers and reports without a cluster. Its functions panic
// on invalid arguments.
package frankingtest

import (
	"crypto/ed25519"
	"crypto/rand"

	"hushmarket.example/hush/franking"
)

// Chain holds the franking secrets of all five hops. Use [NewChain] for random
// keys, or set the fields to the keys of an existing network.
type Chain struct {
	Layout      franking.Layout
	Network     [32]byte
	EnvelopeKey [32]byte
	// PrivateKeys holds each position's franking key, as an RFC 8032 seed.
	PrivateKeys [franking.HopCount][32]byte
	PaddingKey  [32]byte
}

// NewChain returns a chain with a random network ID, random keys and a
// CommitmentBatch of 16.
func NewChain() *Chain {
	chain := &Chain{Layout: franking.Layout{CommitmentBatch: 16}}
	rand.Read(chain.Network[:])
	rand.Read(chain.EnvelopeKey[:])
	rand.Read(chain.PaddingKey[:])
	for i := range chain.PrivateKeys {
		rand.Read(chain.PrivateKeys[i][:])
	}
	return chain
}

// NewMember returns a random member key pair.
func NewMember() (privateKey ed25519.PrivateKey, memberKey [32]byte) {
	seed, memberKey := franking.GenerateKey()
	return ed25519.NewKeyFromSeed(seed[:]), memberKey
}

// NewVerifier returns the verifier for the chain's public keys.
func (c *Chain) NewVerifier() franking.Verifier {
	verifier := franking.Verifier{Network: c.Network}
	for i, privateKey := range c.PrivateKeys {
		verifier.HopKeys[i] = franking.DerivePublicKey(privateKey)
	}
	return verifier
}

// NewCommitter returns the committer of position for round.
func (c *Chain) NewCommitter(position int, round uint64) *franking.Committer {
	committer, err := franking.NewCommitter(franking.CommitterConfig{
		Layout: c.Layout, Network: c.Network, Position: position, Round: round,
		PrivateKey: c.PrivateKeys[position-1], PaddingKey: c.PaddingKey,
	})
	panicOnError(err)
	return committer
}

// BuildReport returns a genuine report of content, sent by sender in round
// under a random seed.
func (c *Chain) BuildReport(sender ed25519.PrivateKey, round uint64, content franking.Content) franking.Report {
	encoded, err := content.Encode()
	panicOnError(err)
	seed := franking.NewSeed()
	return AssembleReport(round, seed, encoded, c.BuildTrailer(sender, round, seed, encoded))
}

// AssembleReport returns the report for a complete trailer without verifying
// it, as a dishonest recipient could.
func AssembleReport(round uint64, seed franking.Seed, content, trailer []byte) franking.Report {
	return franking.Report{Round: round, Seed: seed, Content: content, Chain: trailer[:len(trailer)-franking.SenderBindingSize]}
}

// BuildTrailer returns the trailer that a mailbox stores when sender and all
// five hops are honest.
func (c *Chain) BuildTrailer(sender ed25519.PrivateKey, round uint64, seed franking.Seed, content []byte) []byte {
	return c.RunHops(c.SignTag(sender, round, seed.ComputeTag(round, content)), seed.DeriveMaskSeeds(round), nil)
}

// SignTag returns sender's signature on tag for round.
func (c *Chain) SignTag(sender ed25519.PrivateKey, round uint64, tag [franking.TagSize]byte) franking.SignedTag {
	tags := []franking.SignedTag{{Round: round, Tag: tag}}
	franking.SignTags(c.Network, []ed25519.PrivateKey{sender}, tags)
	return tags[0]
}

// RunHops returns the complete trailer for tag, without verifying its
// signature. If tamper is not nil, it may modify the trailer that leaves each
// position; position 0 is the initial trailer.
func (c *Chain) RunHops(tag franking.SignedTag, maskSeeds [franking.HopCount]franking.MaskSeed, tamper func(position int, trailer []byte)) []byte {
	if tamper == nil {
		tamper = func(int, []byte) {}
	}
	trailer := make([]byte, franking.InitialTrailerSize)
	panicOnError(franking.BuildInitialTrailers(c.Network, c.EnvelopeKey, []franking.SignedTag{tag}, maskSeeds[:1], trailer, len(trailer)))
	tamper(0, trailer)
	for position := 1; position <= franking.HopCount; position++ {
		output := make([]byte, c.Layout.TrailerSizeAfter(position))
		committer := c.NewCommitter(position, tag.Round)
		panicOnError(committer.CommitAndMask(maskSeeds[position-1:position], trailer, len(trailer), output, len(output)))
		trailer = output
		tamper(position, trailer)
	}
	return trailer
}

func panicOnError(err error) {
	if err != nil {
		panic(err)
	}
}
