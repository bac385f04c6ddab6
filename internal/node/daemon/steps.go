package daemon

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"hushmarket.example/hush/internal/base/steptrace"
)

// StepReport is the body of GET /debug/steps?after=SEQUENCE.
type StepReport struct {
	Name string `json:"name"`
	// Time is the node's wall clock.
	Time time.Time `json:"time"`
	// RunQueueWait is the total time for which the process's threads have waited for a core. It is 0 except on Linux.
	RunQueueWait time.Duration      `json:"run_queue_wait"`
	Steps        []steptrace.Record `json:"steps"`
}

func (d *daemon) serveSteps(writer http.ResponseWriter, request *http.Request) {
	report := StepReport{Name: d.config.Name, Time: time.Now(), RunQueueWait: readRunQueueWait()}
	afterSequence, _ := strconv.ParseUint(request.URL.Query().Get("after"), 10, 64) // Without a number, all steps are listed.
	report.Steps = d.node.ListSteps(afterSequence)
	writer.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(writer).Encode(report) // It fails only if the client has disconnected.
}

func readRunQueueWait() (total time.Duration) {
	paths, _ := filepath.Glob("/proc/self/task/*/schedstat") // The pattern is valid.
	for _, path := range paths {
		var runTime, waitTime time.Duration
		content, _ := os.ReadFile(path) // The thread may have ended.
		if _, err := fmt.Sscan(string(content), &runTime, &waitTime); err == nil {
			total += waitTime
		}
	}
	return total
}

// FetchSteps returns the steps that a node has ended after afterSequence. The node needs pprof = true.
func FetchSteps(ctx context.Context, adminAddress string, afterSequence uint64) (report StepReport, _ error) {
	body, err := callAdmin(ctx, http.MethodGet, adminAddress, fmt.Sprint("/debug/steps?after=", afterSequence), nil)
	if err != nil {
		return report, err
	}
	return report, json.Unmarshal(body, &report)
}

// FetchMetrics returns a node's metrics, in the Prometheus text format.
func FetchMetrics(ctx context.Context, adminAddress string) ([]byte, error) {
	return callAdmin(ctx, http.MethodGet, adminAddress, "/metrics", nil)
}
