package load

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"time"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/bench/history"
	"hushmarket.example/hush/internal/bench/workload"
	"hushmarket.example/hush/internal/client/session"
)

// floodBoost outlasts any run: a flooding member uses the per-member slot limit until its slot budget is spent.
const floodBoost = 365 * 24 * time.Hour

func (g *Generator) connectFlooder(ctx context.Context, index int) error {
	seed, publicKey := franking.GenerateKey()
	memberKey := ed25519.NewKeyFromSeed(seed[:])
	membership, err := session.Join(ctx, g.Shared, g.InviteCode, memberKey)
	if err != nil {
		return err
	}
	// A slice's phones follow its other members, so the last number can exceed their total by up to the slice count.
	lastMemberNumber := g.Plan.Workload.Members.Count + g.Plan.Workload.Phones.Count + g.Plan.Slice.Count
	number := lastMemberNumber + g.Plan.Slice.ComputeNumber(index)
	f := &flooder{participant: participant{generator: g, number: number, presence: workload.PresenceFlooding}, slotsByRound: map[classRound][]floodSlot{}}
	f.recordEvent(history.Event{Type: history.TypeMember, Presence: f.presence, Fingerprint: franking.FormatFingerprint(publicKey)})
	f.session, err = session.New(session.Config{Shared: g.Shared, Membership: membership, MemberKey: memberKey, Handler: f, IsBackground: true, TimesDecisions: index == 0})
	if err != nil {
		return err
	}
	g.flooders[index] = f
	f.startConnection(f.session.Run)
	return f.waitUntilOnline(ctx)
}

// generateFlood gives reports to the flooding members in turn. All kinds derive from genuine reports,
// so it omits those of the warm-up that precede the first read. It omits none of the phases.
func (g *Generator) generateFlood(ctx context.Context, start time.Time) error {
	if len(g.flooders) == 0 {
		return nil
	}
	load, flood := g.Plan.Workload, g.Plan.Workload.Flood
	var kinds workload.Distribution[string]
	kinds.AddValue(history.ReportGenuine, flood.Genuine)
	kinds.AddValue(history.ReportForged, flood.Forged)
	kinds.AddValue(history.ReportAltered, flood.Altered)
	kinds.AddValue(history.ReportReplayed, flood.Replayed)
	rate := flood.Rate * float64(len(g.flooders)) / float64(flood.Members)
	random, reportCount := load.NewRandom("flood content", g.Plan.Slice.Index), 0
	scheduleRandom := load.NewRandom("flood schedule", g.Plan.Slice.Index)
	for at := range workload.DrawArrivals(scheduleRandom, rate, -time.Duration(load.Warmup), load.SumDurations()) {
		scheduled, scheduledKind := start.Add(at), kinds.DrawValue(scheduleRandom)
		err := notify.Sleep(ctx, time.Until(scheduled))
		if err != nil {
			return err
		}
		source, kind := g.evidence.takeEvidence(random, scheduledKind)
		for ; kind == "" && at >= 0; source, kind = g.evidence.takeEvidence(random, scheduledKind) {
			if notify.Sleep(ctx, pollInterval) != nil || time.Since(scheduled) > time.Duration(load.DrainTimeout) {
				return cmp.Or(ctx.Err(), errors.New("the flood cannot start: no unreported message has been read"))
			}
		}
		switch kind {
		case "":
			continue
		case history.ReportAltered:
			source.encoded = alterWithinWindow(random, source.encoded, g.Network.CountRounds(maxEvidenceAge))
		case history.ReportForged:
			if source.encoded, err = forgeReport(random, source.encoded); err != nil {
				return err
			}
		}
		reporter := g.flooders[reportCount%len(g.flooders)]
		reporter.addReport(reporter.recordReport(scheduled, kind, source.messageNumber), source.encoded)
		reportCount++
	}
	return nil
}
