package reportwire

import (
	"encoding/binary"
	"slices"
	"time"

	"hushmarket.example/hush/internal/protocol/directory"
)

const (
	// PriorityRanks is the number of priority tokens that a member has for each day and each category
	// that has a budget. The queue serves everyone's token of one rank before any of the next.
	PriorityRanks = 3

	priorityPeriod = 24 * time.Hour
	// For renewalDelay after the start of a day, a renewal uses the previous day's token.
	renewalDelay = 18 * time.Hour
	// tokenGrace lets a report that was sealed at the end of renewalDelay complete.
	tokenGrace = renewalDelay + 10*time.Minute
)

// HasBudget reports whether members have priority tokens for c.
func (c Category) HasBudget() bool { return c == CategoryHarassment || c == CategoryThreat }

// TokenScope identifies one of a member's priority tokens.
type TokenScope struct {
	Day      uint32
	Category Category
	// Rank counts the member's earlier tokens of Day and Category.
	Rank uint32
}

// ComputeTokenDay returns the Day of the tokens that are made in round.
func ComputeTokenDay(network *directory.Network, round uint64) uint32 {
	return uint32(round / network.CountRounds(priorityPeriod))
}

// ComputeRenewalDay returns the Day of the tokens that renew a report in round.
func ComputeRenewalDay(network *directory.Network, round uint64) uint32 {
	return ComputeTokenDay(network, round-min(round, network.CountRounds(renewalDelay)))
}

// Encode returns the scope argument of package ratelimit.
func (s TokenScope) Encode(network *directory.Network) []byte {
	return slices.Concat(network.ID[:], binary.BigEndian.AppendUint32(nil, s.Day), []byte{byte(s.Category), byte(s.Rank)})
}

// ComputeExpiryRound returns the first round in which the token is no longer valid.
func (s TokenScope) ComputeExpiryRound(network *directory.Network) uint64 {
	return (uint64(s.Day)+1)*network.CountRounds(priorityPeriod) + network.CountRounds(tokenGrace)
}

// ComputePriority returns the priority of a report of reportRound with this token. A higher one is
// more urgent, and 0 means that no member has such a token.
func (s TokenScope) ComputePriority(network *directory.Network, reportRound uint64) uint32 {
	if !s.Category.HasBudget() || s.Rank >= PriorityRanks || s.Day > ComputeTokenDay(network, reportRound) || reportRound >= s.ComputeExpiryRound(network) {
		return 0
	}
	return uint32(s.Category-CategoryHarassment+1)*PriorityRanks - s.Rank
}
