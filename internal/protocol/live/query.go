package live

import (
	"fmt"

	"hushmarket.example/hush/internal/crypto/hpkebatch"
	"hushmarket.example/hush/internal/crypto/xorpir"
	"hushmarket.example/hush/internal/protocol/directory"
)

// SessionKeys are a member's seeds for one connection and period. They must stay in memory.
type SessionKeys struct {
	Period Period
	// Encapsulations is in chain order, from FirstShareHop.
	Encapsulations [ShareHopCount]Encapsulation

	seeds [ShareHopCount]Seed
	// nextRound is above the round of every query so far. Two queries for one round and table would reveal their rows.
	nextRound uint64
}

// NewSessionKeys returns new seeds for the period of round, which runs under keys. prepareKey returns
// hpkebatch.NewPublicKey of an onion key, possibly from a cache.
func NewSessionKeys(network *directory.Network, keys *directory.Directory, round uint64, prepareKey func([32]byte) *hpkebatch.PublicKey) (*SessionKeys, error) {
	session := &SessionKeys{Period: FindPeriod(network, keys.Digest, round)}
	var contexts [ShareHopCount]hpkebatch.Context
	var recipients [ShareHopCount]*hpkebatch.PublicKey
	var parameters [ShareHopCount]*hpkebatch.Parameters
	for index := range contexts {
		hop := FirstShareHop + directory.Operator(index)
		recipients[index], parameters[index] = prepareKey(keys.OnionKeys(round)[hop-directory.Entry]), session.Period.buildParameters(network, hop)
	}
	if err := hpkebatch.SetupSenders(contexts[:], recipients[:], parameters[:]); err != nil {
		return nil, err
	}
	for index := range contexts {
		session.Encapsulations[index], session.seeds[index] = contexts[index].Enc, contexts[index].ExportedSecret
	}
	return session, nil
}

// NoRow makes a slot cover.
const NoRow = -1

// A Query holds what a member needs in order to read the answer to its vectors.
type Query struct{ keys [ShareHopCount]shareKey }

// BuildQuery appends to vectors the entry's vectors, which select rows[slot] of a table of tableRowCount rows,
// as CountTableRows counts them. Its work does not depend on rows. It fails unless round exceeds that of every earlier call.
func (s *SessionKeys) BuildQuery(vectors []byte, round uint64, table Digest, tableRowCount int, rows [SlotCount]int) (Query, []byte, error) {
	if round < s.nextRound || round+1 == 0 {
		return Query{}, nil, fmt.Errorf("the query's round is %d, expected at least %d", round, s.nextRound)
	}
	s.nextRound = round + 1
	start, vectorSize := len(vectors), xorpir.CountGroups(tableRowCount)
	vectors = append(vectors, make([]byte, SlotCount*vectorSize)...)
	if vectorSize > 0 {
		for slot, row := range rows {
			isReal := byte(^row >> 31 & 1)
			row = max(row, 0)
			vectors[start+slot*vectorSize:][:vectorSize][row/8] = isReal << (row % 8)
		}
	}
	var query Query
	for index := range s.seeds {
		query.keys[index] = s.seeds[index].deriveShareKey(round, table)
		query.keys[index].xorVectors(vectors[start:])
	}
	return query, vectors, nil
}

// UnmaskRow turns one slot's part of the answer into the sealed row that the slot selected, in place.
func (q *Query) UnmaskRow(slot int, row []byte) {
	for _, key := range q.keys {
		key.xorPad(slot, row)
	}
}
