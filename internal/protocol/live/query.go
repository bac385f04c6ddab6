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
	// nextNumber is above that of every query so far. Two queries with one number and table would reveal their rows.
	nextNumber QueryNumber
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

const (
	// MaxOfferQueryCount covers an offer's query and its extra query.
	MaxOfferQueryCount = 2
	// MaxQueryPeriod is the most offers for each query of a session, while its front sheds load.
	MaxQueryPeriod = 8
)

// A QueryNumber distinguishes a session's queries, and so their vectors and pads.
type QueryNumber uint64

// NumberQuery returns the number of the query, or the extra query, that the offer of round asks for.
func NumberQuery(round uint64, isExtra bool) QueryNumber {
	if isExtra {
		return QueryNumber(round*MaxOfferQueryCount + 1)
	}
	return QueryNumber(round * MaxOfferQueryCount)
}

// NoRow makes a slot cover.
const NoRow = -1

// A Query holds what a member needs in order to read the answer to its vectors.
type Query struct{ keys [ShareHopCount]shareKey }

// BuildQuery appends to vectors the entry's vectors, which select rows[slot] of a table of tableRowCount rows,
// as CountTableRows counts them. Its work does not depend on rows. It fails unless number exceeds that of every earlier call.
func (s *SessionKeys) BuildQuery(vectors []byte, number QueryNumber, table Digest, tableRowCount int, rows [SlotCount]int) (Query, []byte, error) {
	if number < s.nextNumber || number+1 == 0 {
		return Query{}, nil, fmt.Errorf("the query's number is %d, expected at least %d", number, s.nextNumber)
	}
	s.nextNumber = number + 1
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
		query.keys[index] = s.seeds[index].deriveShareKey(number, table)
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
