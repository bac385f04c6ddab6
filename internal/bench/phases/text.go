package phases

import (
	"fmt"
	"io"
	"text/tabwriter"

	"hushmarket.example/hush/internal/base/steptrace"
	"hushmarket.example/hush/internal/protocol/directory"
)

// WriteTables writes a table of each class's phases, in ms, and one of each operator's machines.
func WriteTables(output io.Writer, nodes []Node) error {
	table, class := tabwriter.NewWriter(output, 0, 0, 1, ' ', 0), ""
	for _, phase := range Analyze(nodes) {
		if phase.Class != class {
			class = phase.Class
			fmt.Fprintf(table, "\n%s phase\ttasks\telements\tMB\thalf\t90%%\tlast\tp99", class)
			for activity := range steptrace.ActivityCount {
				fmt.Fprint(table, "\t", activity)
			}
			fmt.Fprintln(table, "\twhy p99\twhy last")
		}
		fmt.Fprintf(table, "%s\t%d\t%d\t%.1f\t%d\t%d\t%d\t%d", phase.Name, phase.TaskCount, phase.ElementCount, float64(phase.InputSize)/1e6,
			phase.Half.Milliseconds(), phase.Ninety.Milliseconds(), phase.Last.Milliseconds(), phase.SlowLast.Milliseconds())
		for _, duration := range phase.Durations {
			fmt.Fprintf(table, "\t%.0f", duration.Seconds()*1e3)
		}
		if fmt.Fprintf(table, "\t%s\t", phase.SlowCause); phase.LastNode != "" {
			fmt.Fprintf(table, "%s, %s in %.0f%%", phase.LastCause, phase.LastNode, 100*phase.LastNodeShare)
		}
		fmt.Fprintln(table)
	}
	fmt.Fprintln(table, "\noperator\tnodes\tcores\tbusiest\tits cores\trun queue\tlog writes/s\tms each\tmost MB/s sent")
	for _, operator := range directory.Operators {
		writeUsage(table, operator, nodes)
	}
	return table.Flush()
}

// writeUsage writes one row, unless no node of operator ran throughout.
func writeUsage(table io.Writer, operator directory.Operator, nodes []Node) {
	var nodeCount int
	var busiestName string
	var busiestCores float64
	var rates Usage
	for _, node := range nodes {
		if owner, _ := directory.ParseNodeOperator(node.Name); owner != operator || node.Usage == nil {
			continue
		}
		usage := node.Usage
		if nodeCount++; usage.CPUSeconds/usage.Seconds >= busiestCores {
			busiestName, busiestCores = node.Name, usage.CPUSeconds/usage.Seconds
		}
		rates.CPUSeconds += usage.CPUSeconds / usage.Seconds
		rates.RunQueueSeconds += usage.RunQueueSeconds / usage.Seconds
		rates.LogWriteSeconds += usage.LogWriteSeconds / usage.Seconds
		rates.LogWriteCount += usage.LogWriteCount / usage.Seconds
		rates.SentBytes = max(rates.SentBytes, usage.SentBytes/usage.Seconds)
	}
	if nodeCount > 0 {
		fmt.Fprintf(table, "%s\t%d\t%.2f\t%s\t%.2f\t%.2f\t%.0f\t%.1f\t%.1f\n", directory.FormatOperator(operator), nodeCount, rates.CPUSeconds,
			busiestName, busiestCores, rates.RunQueueSeconds, rates.LogWriteCount, 1e3*rates.LogWriteSeconds/max(rates.LogWriteCount, 1e-9),
			rates.SentBytes/1e6)
	}
}
