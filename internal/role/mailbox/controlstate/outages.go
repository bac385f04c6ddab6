package controlstate

import (
	"cmp"
	"time"

	"hushmarket.example/hush/internal/protocol/hushpb"
)

const (
	// MinOutage is the shortest listed outage. A shorter one leaves most of the report window's grace.
	MinOutage = 12 * time.Hour
	// maxOutageCount outages last for a whole report window.
	maxOutageCount = 64
)

// recordOutage takes a committed round, and lists the outage that it ends.
func (t transaction) recordOutage(decision *hushpb.Decision, open *Open) {
	if open.MinOutageRounds == 0 || open.WriteLimits[decision.MailboxShards[0]] == hushpb.WriteLimit_WRITE_LIMIT_NO_WRITES {
		return
	}
	previousRound := cmp.Or(t.head.LastReportRound, decision.PreviousRound, decision.Round)
	if t.head.LastReportRound = decision.Round; decision.Round-previousRound > open.MinOutageRounds {
		t.head.Outages = append(t.head.Outages, &hushpb.Outage{FirstRound: previousRound + 1, LastRound: decision.Round - 1})
		t.head.Outages = t.head.Outages[max(len(t.head.Outages)-maxOutageCount, 0):]
	}
}
