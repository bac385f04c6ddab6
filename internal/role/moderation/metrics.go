package moderation

import (
	"math"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/role/moderation/state"
)

type metrics struct {
	// reports is indexed by verdict. Index 0 counts the reports that could not be decrypted.
	reports []prometheus.Counter
}

func (m *Moderation) registerMetrics() {
	factory := promauto.With(m.env.Metrics)
	reports := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "hush_moderation_reports_total", Help: "Reports that this replica decided as the leader.",
	}, []string{"verdict"})
	m.metrics.reports = []prometheus.Counter{reports.WithLabelValues("malformed")}
	for verdict := franking.VerdictVerified; verdict.IsValid(); verdict++ {
		m.metrics.reports = append(m.metrics.reports, reports.WithLabelValues(verdict.String()))
	}
	registerGauge := func(name, help string, read func(*state.View) uint64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() (value float64) {
			if m.readState(func(view *state.View) { value = float64(read(view)) }) != nil {
				return math.NaN()
			}
			return value
		})
	}
	registerGauge("hush_moderation_intake_lag_rounds", "Rounds since the oldest intake cursor.",
		func(view *state.View) uint64 {
			drainedRound := m.findDrainedRound(view)
			return max(m.env.CurrentRound(), drainedRound) - drainedRound
		})
	registerGauge("hush_moderation_unresolved_cases", "Cases that are open or escalated.",
		func(view *state.View) uint64 {
			return view.Totals.CaseCounts[hushpb.CaseState_CASE_STATE_OPEN] + view.Totals.CaseCounts[hushpb.CaseState_CASE_STATE_ESCALATED]
		})
	registerGauge("hush_moderation_overdue_cases", "Unresolved cases past their due date.",
		func(view *state.View) uint64 { return view.Summarize(administrator, m.getNowUnixMs()).OverdueCount })
	registerGauge("hush_moderation_retained_file_bytes", "Size of the files that are retained for overdue cases. The limit is 4 GiB.",
		func(view *state.View) uint64 { return view.Totals.RetainedSize })
	registerGauge("hush_moderation_key_floor_epoch", "The first epoch whose opening keys are not erased.",
		func(view *state.View) uint64 { return view.Totals.FloorEpoch })
}
