package reports

import (
	"context"
	"slices"
	"time"

	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/environment"
	"hushmarket.example/hush/client/internal/schedule"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/base/random"
	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/crypto/ratelimit"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/reportwire"
)

const (
	// A profile without a credential asks for one at a random time within CredentialRequestSpread, which
	// is independent of its reports. After a failure it does so within credentialRetrySpread.
	CredentialRequestSpread  = 10 * time.Minute
	credentialRetrySpread    = time.Hour
	credentialRequestTimeout = time.Minute
)

// PriorityRecord is loaded for each use.
type PriorityRecord struct {
	Credential []byte
	// RequestMs is the Unix time at which to ask for Credential, or 0 if none is chosen.
	RequestMs int64 `cbor:",omitzero"`
	// SpentCounts holds the number of tokens of Day that were made, by category.
	Day         uint32                         `cbor:",omitzero"`
	SpentCounts map[reportwire.Category]uint32 `cbor:",omitempty"`
}

func (*PriorityRecord) GetKey() []byte { return schema.TableDocuments.BuildKey([]byte("priority")) }

// Tokens holds the member's credential, and makes the tokens of its reports.
type Tokens struct {
	*environment.Environment
	session *session.Session
	reports *Table
}

func (t *Tokens) LoadPriority() (record PriorityRecord) {
	t.DB.LoadValue(record.GetKey(), &record)
	return record
}

func (t *Tokens) StorePriority(record PriorityRecord) {
	t.DB.PutValue(record.GetKey(), record)
}

// createToken returns a token for an attempt of report in plan's round, or nil if the member has none.
// All attempts of one day share a token's scope. The credential is checked against the attempt's own
// directory, because a token under a key that other members do not use would mark the report.
func (t *Tokens) createToken(report *schema.Report, plan *schedule.Plan) *hushpb.PriorityToken {
	record, category, today := t.LoadPriority(), report.Filing.Category, reportwire.ComputeTokenDay(t.Network, plan.Round)
	day := today
	if report.HasVerdict() { // A resend after a loss is a renewal too, because the day's tokens are for new reports.
		day = uint32(max(getTokenDay(report), int64(reportwire.ComputeRenewalDay(t.Network, plan.Round))))
	}
	if !category.HasBudget() || t.isRestoredSince(day) || t.isPastWindow(report, plan.Round) {
		return nil
	}
	scope := report.TokenScope
	if scope == nil || scope.Day != day {
		if day < record.Day {
			return nil
		}
		if day > record.Day || record.SpentCounts == nil {
			record.Day, record.SpentCounts = day, map[reportwire.Category]uint32{}
		}
		scope = &reportwire.TokenScope{Day: day, Category: category, Rank: record.SpentCounts[category]}
		record.SpentCounts[category]++
	}
	if scope.Rank >= reportwire.PriorityRanks || scope != report.TokenScope && report.HasVerdict() && day == today && scope.Rank > 0 {
		return nil
	}
	proof, err := ratelimit.NewHolder(t.Profile.MemberSeed[:]).CreateToken(plan.Keys.PriorityKey, record.Credential,
		scope.Encode(t.Network), report.Filing.Report)
	if err != nil {
		return nil
	}
	report.TokenScope = scope
	t.StorePriority(record)
	return &hushpb.PriorityToken{Day: scope.Day, Rank: scope.Rank, Proof: proof}
}

// getTokenDay returns the day of the newest token of report, or -1 if it has had none.
func getTokenDay(report *schema.Report) int64 {
	if report.TokenScope == nil {
		return -1
	}
	return int64(report.TokenScope.Day)
}

// isPastWindow reports whether an attempt of report in round is too late to open a case. Moderation would ignore its token.
func (t *Tokens) isPastWindow(report *schema.Report, round uint64) bool {
	parsed, err := franking.ParseReport(report.Filing.Report)
	return err != nil || round > parsed.Round+t.Network.CountRounds(directory.ReportWindow)
}

// isRestoredSince reports whether the lost profile may have made tokens of day. A repeated token would link two reports.
func (t *Tokens) isRestoredSince(day uint32) bool {
	return t.Profile.RestoredRound != 0 && reportwire.ComputeTokenDay(t.Network, t.Profile.RestoredRound) >= day
}

// isResubmissionDue reports whether an unresolved report should be filed again in round, with the first token of the renewal day.
// The queue serves newer tokens first, so a flood's would otherwise pass it on the second day after its own. For most
// of a day the renewal day is the previous one, which leaves the first token to a new report.
// The reports take turns, from the one with the oldest token or with none.
func (t *Tokens) isResubmissionDue(report *schema.Report, round uint64) bool {
	category, day := report.Filing.Category, reportwire.ComputeRenewalDay(t.Network, round)
	needsToken := func(other *schema.Report) bool {
		return other.HasVerdict() && !other.Answer.IsFinal() && getTokenDay(other) < int64(day) &&
			reportwire.ComputeRenewalDay(t.Network, other.SubmittedRound) != day && !t.isPastWindow(other, round)
	}
	if !category.HasBudget() || t.isRestoredSince(day) || !needsToken(report) {
		return false
	}
	record := t.LoadPriority()
	precedes := func(other *schema.Report) bool {
		return other.Filing.Category == category && (other.LostRound != 0 || getTokenDay(other) < getTokenDay(report) && needsToken(other))
	}
	return len(record.Credential) > 0 && (record.Day < day || record.Day == day && record.SpentCounts[category] == 0) &&
		!slices.ContainsFunc(t.reports.Open, precedes)
}

// isCredentialUsable is false if credential is missing, or invalid under the current directory's key: the entry relays
// it, and can alter it. A report must not cause this check, or the new request would identify its reporter.
func (t *Tokens) isCredentialUsable(credential []byte) bool {
	keys := t.Documents.FindNewestDirectory(t.Clock.GetCurrentRound())
	return len(credential) > 0 && (keys == nil || len(keys.PriorityKey) == 0 ||
		ratelimit.NewHolder(t.Profile.MemberSeed[:]).VerifyCredential(keys.PriorityKey, credential))
}

// ObtainCredential returns once the profile has a usable credential, ctx ends or the client stops.
func (t *Tokens) ObtainCredential(ctx context.Context) {
	for {
		record, err := database.Evaluate(&t.DB, func() (PriorityRecord, error) {
			record := t.LoadPriority()
			if !t.isCredentialUsable(record.Credential) && record.RequestMs == 0 {
				record.Credential, record.RequestMs = nil, t.Clock.GetNetworkTime().Add(random.N(CredentialRequestSpread)).UnixMilli()
				t.StorePriority(record)
			}
			return record, nil
		})
		delay, _ := database.Evaluate(&t.DB, func() (time.Duration, error) {
			return time.UnixMilli(record.RequestMs).Sub(t.Clock.GetNetworkTime()), nil
		})
		if err != nil || record.Credential != nil || notify.Sleep(ctx, min(delay, credentialRetrySpread)) != nil {
			return
		}
		requestContext, cancel := context.WithTimeout(ctx, credentialRequestTimeout)
		credential, _ := t.session.RequestCredential(requestContext) // Reports go without a token until a retry succeeds.
		cancel()
		if ctx.Err() != nil {
			return
		}
		_ = t.DB.Run(func() error { // The next transaction repeats a failure.
			record.Credential, record.RequestMs = credential, 0
			if len(credential) == 0 {
				record.Credential, record.RequestMs = nil, t.Clock.GetNetworkTime().Add(random.N(credentialRetrySpread)).UnixMilli()
			}
			t.StorePriority(record)
			return nil
		})
	}
}
