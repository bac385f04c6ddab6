package summary

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
)

// WriteText writes the summary as tables.
func (s *Summary) WriteText(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	printRow := func(format string, arguments ...any) { fmt.Fprintf(table, format+"\n", arguments...) }

	printRow("workload\t%q, seed %d, %g s, %d of %d slices, started within %.1f s", s.Workload, s.Seed, s.DurationSeconds, s.IncludedSlices, s.TotalSlices, s.StartSkewSeconds)
	if s.FromSeconds > 0 {
		printRow("period\tfrom %g s", s.FromSeconds)
	}
	printRow("members\t%s", formatCounts(s.Members))
	printRow("messages\t%s", formatCounts(s.Messages))
	printRow("verdicts\t%s", formatCounts(s.Verdicts))
	if len(s.Transfers) > 0 {
		printRow("transfers\t%s", formatCounts(s.Transfers))
	}
	if uploads := s.Uploads; uploads != nil {
		printRow("uploads\t%d scheduled; %.2f%% ended, and %.2f%% within the period; the last at %v ms",
			uploads.Count, 100*uploads.FinishedShare, 100*uploads.FinishedInPeriodShare, uploads.LastEnd)
	}
	printRow("rounds\t%s", formatCounts(s.Rounds))
	printRow("faults\t%s", formatCounts(s.FaultCounts))
	printRow("submissions\t%s; slot rate reduced: %t", formatCounts(s.Outcomes), s.WasOverloaded)
	printRow("read submissions\t%s", formatCounts(s.ReadOutcomes))
	printRow("availability\t%.2f%% of submissions refused; longest gap in delivery %.1f s", 100*s.RefusedShare, s.LongestGapSeconds)
	printRow("indexes\t%.1f%% missed the next round", 100*s.LateIndexShare)
	printRow("live reads\t%.2f%% of the deliveries to online members", 100*s.LiveShare)
	printRow("throughput\t%.0f messages/s, %.0f onions/s, %.0f verdicts/s", s.MessagesPerSecond, s.OnionsPerSecond, s.VerdictsPerSecond)
	if s.ServerXPerOnion > 0 {
		printRow("server CPU\t%.2f X per onion (%.0f µs; X is %.1f µs)", s.ServerXPerOnion, s.ServerMicrosecondsPerOnion, s.XMicroseconds)
	}
	printRow("generator CPU\t%.0f µs per onion", s.GeneratorMicrosecondsPerOnion)
	for _, presence := range slices.Sorted(maps.Keys(s.ClientBytesPerSecond)) {
		rate := s.ClientBytesPerSecond[presence]
		printRow("%s client\t%.0f bytes/s, %.2f MB/hour, %.1f MB/day", presence, rate, rate*3600/1e6, rate*86400/1e6)
	}
	if s.OpensPerSecond > 0 {
		printRow("phones\t%.1f opens/s", s.OpensPerSecond)
	}
	if data := s.PhoneData; data != nil {
		printRow("monthly_mb\t%.0f: %.0f kB an open and %.1f MB an hour in %d opens, %.0f MB of uploads, and %.0f MB extrapolated for absences",
			data.MonthlyMegabytes, data.KilobytesPerOpen, data.MegabytesPerHour, data.OpenCount, data.UploadMegabytes, data.AbsenceMegabytes)
	}

	printRow("\nLATENCY\tCOUNT\tP50 MS\tP95 MS\tP99 MS\tMAX MS")
	for _, name := range latencyNames {
		if latency := s.Latencies[name]; latency.Count > 0 {
			printRow("%s\t%d\t%v\t%v\t%v\t%v", name, latency.Count, latency.P50, latency.P95, latency.P99, latency.Max)
		}
	}
	if len(s.Timeline) > 1 {
		printRow("\nP50/P99/MAX MS FROM\t%s", strings.Join(windowLatencyNames, "\t"))
		for _, window := range s.Timeline {
			var cells []string
			for _, name := range windowLatencyNames {
				cells = append(cells, formatPercentiles(window.Latencies[name]))
			}
			printRow("%.0f s\t%s", window.StartSeconds, strings.Join(cells, "\t"))
		}
	}
	if len(s.Faults) > 0 {
		printRow("\nFAULT\tAT\tSEND TO READ P50/P99/MAX MS\tRECEIPT\tVERDICT\tISOLATED\tQUEUED UPLOADS")
	}
	for _, fault := range s.Faults {
		target := fmt.Sprintf("%d nodes", len(fault.Nodes))
		if len(fault.Nodes) <= 3 {
			target = strings.Join(fault.Nodes, " ")
		}
		printRow("%s %s\t%.1f s\t%s\t%s\t%s\t%s\t%s", fault.Kind, target, fault.AtSeconds,
			formatPercentiles(fault.Latencies[SendToRead]), formatPercentiles(fault.Latencies[Receipt]), formatPercentiles(fault.Latencies[Verdict]),
			formatPercentiles(fault.Latencies[SendToReadIsolated]), formatPercentiles(fault.QueuedUploads))
	}
	printRow("\nROLE\tPROCESSES\tCORES\tPEAK MB PER PROCESS")
	for _, role := range slices.Sorted(maps.Keys(s.Roles)) {
		printRow("%s\t%d\t%.2f\t%d", role, s.Roles[role].ProcessCount, s.Roles[role].Cores, s.Roles[role].PeakBytes/1e6)
	}
	printRow("")
	return errors.Join(table.Flush(), s.Result.WriteText(output))
}

func formatCounts(counts map[string]int) string {
	if len(counts) == 0 {
		return "none"
	}
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprintf("%d %s", counts[name], name))
	}
	return strings.Join(parts, ", ")
}

func formatPercentiles(latency Percentiles) string {
	if latency.Count == 0 {
		return "-"
	}
	return fmt.Sprintf("%v / %v / %v", latency.P50, latency.P99, latency.Max)
}
