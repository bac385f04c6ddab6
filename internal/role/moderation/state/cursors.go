package state

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

const minuteMs = 60_000

// NewIntakeInterval returns an interval whose counts are zero.
func NewIntakeInterval(startUnixMs uint64) *hushpb.IntakeInterval {
	return &hushpb.IntakeInterval{StartUnixMs: startUnixMs, Counts: make([]uint64, franking.VerdictEntryFault+1)}
}

// restartIntake invalidates every cursor and count after the keyring has gained keys, because
// reports that could not be opened or decided before may be decidable now.
func (t *transaction) restartIntake() {
	t.Totals.KeyGeneration++
	t.deleteRange(chartTable.buildKey(), computePrefixEnd(chartTable.buildKey()))
}

// GetCursor returns where a shard's intake resumes.
func (v *View) GetCursor(shard uint32) *hushpb.IntakeCursor {
	cursor := get[hushpb.IntakeCursor](v, buildCursorKey(shard))
	if cursor == nil || cursor.KeyGeneration != v.Totals.KeyGeneration {
		return &hushpb.IntakeCursor{KeyGeneration: v.Totals.KeyGeneration}
	}
	return cursor
}

func (t *transaction) advanceCursor(command *hushpb.ModerationCommand_AdvanceCursor) error {
	cursor := t.GetCursor(command.Shard)
	if !proto.Equal(cursor, command.Previous) || command.Round <= cursor.Round {
		return status.Errorf(codes.Unavailable, "the intake cursor of shard %d has moved", command.Shard)
	}
	if command.IsContiguous {
		t.addFollowedRounds(command.Shard, cursor.Round, command.Round)
	}
	cursor.Round = command.Round
	t.putMessage(buildCursorKey(command.Shard), cursor)
	for _, added := range command.Counts {
		minute := NewIntakeInterval(added.StartUnixMs / minuteMs * minuteMs)
		key := buildChartKey(minute.StartUnixMs)
		addCounts(minute, get[hushpb.IntakeInterval](t.View, key))
		addCounts(minute, added)
		t.putMessage(key, minute)
	}
	return nil
}

// BuildIntakeChart returns intervalCount aligned intervals, of which the last contains nowUnixMs.
func (v *View) BuildIntakeChart(viewer *hushpb.Moderator, nowUnixMs uint64, intervalMinutes, intervalCount uint32) *hushpb.IntakeChart {
	chart, intervalMs := new(hushpb.IntakeChart), uint64(intervalMinutes)*minuteMs
	end := (nowUnixMs/intervalMs + 1) * intervalMs
	for start := end - uint64(intervalCount)*intervalMs; start < end; start += intervalMs {
		interval := NewIntakeInterval(start)
		for _, value := range v.scanRange(buildChartKey(start), buildChartKey(start+intervalMs)) {
			addCounts(interval, decode[hushpb.IntakeInterval](v, value))
		}
		chart.Intervals = append(chart.Intervals, interval)
	}
	if viewer.GetMember() != "" && len(chart.Intervals) > 0 {
		v.recountVerifiedReports(viewer, chart.Intervals, intervalMs)
	}
	return chart
}

// recountVerifiedReports counts the reports of each case that viewer sees, at the time of its first
// report. The stored counts name no sender, so those about viewer cannot be subtracted from them.
func (v *View) recountVerifiedReports(viewer *hushpb.Moderator, intervals []*hushpb.IntakeInterval, intervalMs uint64) {
	for _, interval := range intervals {
		interval.Counts[franking.VerdictVerified] = 0
		for _, value := range v.scanRange(buildReportCountKey(interval.StartUnixMs), buildReportCountKey(interval.StartUnixMs+intervalMs)) {
			interval.Counts[franking.VerdictVerified] += uint64(decodeCounts(value)[0])
		}
	}
	startUnixMs := intervals[0].StartUnixMs
	for _, caseKey := range v.scanPrefix(buildSenderPrefix(viewer.Member)) {
		hidden := decode[hushpb.Case](v, v.getBytes(caseKey))
		if index := (hidden.ReportedUnixMs - startUnixMs) / intervalMs; hidden.ReportedUnixMs >= startUnixMs && index < uint64(len(intervals)) {
			intervals[index].Counts[franking.VerdictVerified] -= hidden.ReportCount
		}
	}
}

func addCounts(total, added *hushpb.IntakeInterval) {
	for verdict, count := range added.GetCounts() {
		total.Counts[verdict] += count
	}
}

func buildCursorKey(shard uint32) []byte { return cursorTable.buildKey(encodeUint64(uint64(shard))) }
func buildChartKey(unixMs uint64) []byte { return chartTable.buildKey(encodeUint64(unixMs)) }
