package live

import (
	"slices"

	"hushmarket.example/hush/internal/base/bytepool"
	"hushmarket.example/hush/internal/crypto/hpkebatch"
	"hushmarket.example/hush/internal/crypto/symmetric"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/onion"
)

// A Seed is the secret that a session shares with one hop for one onion key period.
type Seed [32]byte

// An Encapsulation conveys a Seed to its hop.
type Encapsulation [onion.EncSize]byte

// A Period names the onion keys to which seeds are encapsulated. It is comparable.
type Period struct {
	DirectoryDigest [32]byte
	// Number is a round divided by onion_key_rounds.
	Number uint64
}

// FindPeriod returns the period of a round that runs under the directory with the given digest.
func FindPeriod(network *directory.Network, directoryDigest [32]byte, round uint64) Period {
	return Period{directoryDigest, round / network.Parameters.OnionKeyRounds}
}

func (p Period) buildParameters(network *directory.Network, hop directory.Operator) *hpkebatch.Parameters {
	info := slices.Concat([]byte(labelSeed), network.ID[:], p.DirectoryDigest[:], []byte{byte(hop)}, encodeUint64(p.Number))
	return hpkebatch.NewParameters(info, labelSeed)
}

// OpenSeeds returns the seeds that sessions encapsulated to hop's onionKey in period. An invalid
// encapsulation gives a seed that its sender may know, and so affects no other session.
func OpenSeeds(network *directory.Network, period Period, hop directory.Operator, onionKey [32]byte, encapsulations []Encapsulation) []Seed {
	contexts, seeds := make([]hpkebatch.Context, len(encapsulations)), make([]Seed, len(encapsulations))
	for index, encapsulation := range encapsulations {
		contexts[index].Enc = encapsulation
	}
	hpkebatch.NewPrivateKey(onionKey).SetupRecipients(contexts, period.buildParameters(network, hop))
	for index := range contexts {
		seeds[index] = contexts[index].ExportedSecret
	}
	return seeds
}

// A shareKey generates one hop's vectors and pads for one session, query and table. It depends on the table's
// digest because two shares of different tables under one pad would reveal the vector.
type shareKey [16]byte

func (s *Seed) deriveShareKey(number QueryNumber, table Digest) shareKey {
	mac := symmetric.ComputeMAC(s[:], []byte(labelShare), encodeUint64(uint64(number)), table[:])
	return shareKey(mac[:])
}

// xorVectors uses keystream 0 for the vectors of all slots.
func (k shareKey) xorVectors(vectors []byte) { symmetric.XORKeyStream(k, buildCounter(0), vectors) }

// xorPad uses a keystream for each slot, so that a member generates only the pads that it needs.
func (k shareKey) xorPad(slot int, row []byte) {
	symmetric.XORKeyStream(k, buildCounter(uint64(1+slot)), row)
}

// queryBuffers holds buffers of zeros. The page faults of new ones cost as much as the multiplication.
var queryBuffers bytepool.Pool

// XORShares XORs one hop's share for each of seeds into the corresponding one of the concatenated answers.
// A share is pseudorandom for any table and number, so a hop need not trust either.
func (t *Table) XORShares(answers []byte, seeds []Seed, number QueryNumber) {
	buffer := queryBuffers.AcquireBuffer(len(seeds) * t.QuerySize())
	defer queryBuffers.ReleaseBuffer(buffer)
	queries := (*buffer)[:len(seeds)*t.QuerySize()]
	defer clear(queries)
	for index := range seeds {
		key := seeds[index].deriveShareKey(number, t.Digest)
		key.xorVectors(queries[index*t.QuerySize():][:t.QuerySize()])
		for slot := range SlotCount {
			key.xorPad(slot, answers[index*t.AnswerSize()+slot*t.rowSize:][:t.rowSize])
		}
	}
	t.XORProducts(answers[:len(seeds)*t.AnswerSize()], queries)
}
