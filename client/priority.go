package client

// Priority tokens put a member's first reports of each day ahead of any flood. They are made offline
// from one credential, which comes with the join, so no request to a server precedes a report.

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"hushmarket.example/hush/client/internal/store"
	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/crypto/ratelimit"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/reportwire"
)

const (
	// A profile without a credential asks for one at a random time within credentialRequestSpread, which
	// is independent of its reports. After a failure it does so within credentialRetrySpread.
	credentialRequestSpread  = 10 * time.Minute
	credentialRetrySpread    = time.Hour
	credentialRequestTimeout = time.Minute

	// priorityRenewalDelay follows the end of a token's day.
	priorityRenewalDelay = 18 * time.Hour
)

// priorityRecord is loaded for each use.
type priorityRecord struct {
	Credential []byte
	// RequestMs is the local time at which to ask for Credential, or 0 if none is chosen.
	RequestMs int64 `cbor:",omitzero"`
	// SpentCounts holds the number of tokens of Day that were made, by category.
	Day         uint32                         `cbor:",omitzero"`
	SpentCounts map[reportwire.Category]uint32 `cbor:",omitempty"`
}

func (*priorityRecord) getKey() []byte { return tableDocuments.buildKey([]byte("priority")) }

func (c *Client) loadPriority() (record priorityRecord) {
	c.loadValue(record.getKey(), &record)
	return record
}

func (c *Client) storePriority(record priorityRecord) {
	c.store.Put(record.getKey(), store.Encode(record))
}

// createToken returns a token for an attempt of report in plan's round, or nil if the member has none.
// All attempts of one day share a token's scope. The credential is checked against the attempt's own
// directory, because a token under a key that other members do not use would mark the report.
func (c *Client) createToken(report *reportRecord, plan *roundPlan) *hushpb.PriorityToken {
	record, category, day := c.loadPriority(), report.Filing.Category, reportwire.ComputeTokenDay(c.network, plan.round)
	// A backup does not know the later tokens of its day, and a repeated token would link two reports.
	isRestoredToday := c.profile.RestoredRound != 0 && reportwire.ComputeTokenDay(c.network, c.profile.RestoredRound) == day
	if !category.HasBudget() || isRestoredToday || day < record.Day {
		return nil
	}
	if day > record.Day || record.SpentCounts == nil {
		record.Day, record.SpentCounts = day, map[reportwire.Category]uint32{}
	}
	scope := report.TokenScope
	if scope == nil || scope.Day != day {
		scope = &reportwire.TokenScope{Day: day, Category: category, Rank: record.SpentCounts[category]}
		record.SpentCounts[category]++
	}
	if scope.Rank >= reportwire.PriorityRanks {
		return nil
	}
	proof, err := ratelimit.NewHolder(c.profile.MemberSeed[:]).CreateToken(plan.keys.PriorityKey, record.Credential, scope.Encode(c.network), report.Filing.Report)
	if err != nil {
		return nil
	}
	report.TokenScope = scope
	c.storePriority(record)
	return &hushpb.PriorityToken{Day: scope.Day, Rank: scope.Rank, Proof: proof}
}

// isRenewalDue reports whether an unresolved report should be filed again in round, with that day's first token.
// The queue serves newer tokens first, so a flood's would otherwise pass it on the second day after its own. It waits
// for priorityRenewalDelay, so that a new report can have the first token for most of the following day.
func (c *Client) isRenewalDue(report *reportRecord, round uint64) bool {
	scope, day := report.TokenScope, reportwire.ComputeTokenDay(c.network, round)
	if scope == nil || scope.Day >= reportwire.ComputeTokenDay(c.network, round-min(round, c.network.CountRounds(priorityRenewalDelay))) ||
		reportwire.ComputeTokenDay(c.network, report.SubmittedRound) == day {
		return false
	}
	record := c.loadPriority()
	isRenewing := func(other *reportRecord) bool { return other.LostRound != 0 && other.Filing.Category == scope.Category }
	return (record.Day < day || record.SpentCounts[scope.Category] == 0) && !slices.ContainsFunc(c.openReports, isRenewing)
}

// isCredentialUsable is false if credential is missing, or invalid under the current directory's key: the entry relays
// it, and can alter it. A report must not cause this check, or the new request would identify its reporter.
func (c *Client) isCredentialUsable(credential []byte) bool {
	keys := c.session.Store().FindNewestDirectory(c.getCurrentRound())
	return len(credential) > 0 && (keys == nil || len(keys.PriorityKey) == 0 ||
		ratelimit.NewHolder(c.profile.MemberSeed[:]).VerifyCredential(keys.PriorityKey, credential))
}

// obtainCredential returns once the profile has a usable credential, ctx ends or the client stops.
func (c *Client) obtainCredential(ctx context.Context) {
	for {
		record, err := evaluateTransaction(c, func() (priorityRecord, error) {
			record := c.loadPriority()
			if !c.isCredentialUsable(record.Credential) && record.RequestMs == 0 {
				record.Credential, record.RequestMs = nil, c.getLocalTime().Add(rand.N(credentialRequestSpread)).UnixMilli()
				c.storePriority(record)
			}
			return record, nil
		})
		if err != nil || record.Credential != nil || notify.Sleep(ctx, min(time.UnixMilli(record.RequestMs).Sub(c.getLocalTime()), credentialRetrySpread)) != nil {
			return
		}
		requestContext, cancel := context.WithTimeout(ctx, credentialRequestTimeout)
		credential, _ := c.session.RequestCredential(requestContext) // Reports go without a token until a retry succeeds.
		cancel()
		if ctx.Err() != nil {
			return
		}
		if record.RequestMs = 0; len(credential) == 0 {
			record.RequestMs = c.getLocalTime().Add(rand.N(credentialRetrySpread)).UnixMilli()
		} else {
			record.Credential = credential
		}
		_ = c.runTransaction(func() error { c.storePriority(record); return nil }) // The next transaction repeats a failure.
	}
}
