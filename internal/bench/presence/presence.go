// Package presence measures how long one operator needs to link members from the times at which their phones open the app.
//
// That takes weeks of a whole network's opens, so no client runs. The package draws each member's opens from the distributions of
// the phone workload (population.go), gives each attack only what its operator sees of them (attacks.go), and ranks the
// candidates by how far their coincidences with a target exceed chance (ranking.go).
package presence

import (
	"context"
	"fmt"
	"io"
	"slices"
	"text/tabwriter"
)

// Options describes an experiment.
type Options struct {
	// MemberCount is the number of daily active members.
	MemberCount int `json:"member_count"`
	// TargetCount is the number of members or groups that each attack tries to link.
	TargetCount int    `json:"target_count"`
	DayCount    int    `json:"day_count"`
	Seed        uint64 `json:"seed"`
}

// Validate checks the ranges of the options.
func (o Options) Validate() error {
	const maxMemberCount, maxDayCount, membersPerTarget = 1_000_000, 730, 100
	switch {
	case o.MemberCount < membersPerTarget || o.MemberCount > maxMemberCount:
		return fmt.Errorf("the phone count is %d, expected %d to %d", o.MemberCount, membersPerTarget, maxMemberCount)
	case o.TargetCount < 1 || o.TargetCount > o.MemberCount/membersPerTarget:
		return fmt.Errorf("the target count is %d, expected 1 to %d", o.TargetCount, o.MemberCount/membersPerTarget)
	case o.DayCount < 1 || o.DayCount > maxDayCount:
		return fmt.Errorf("the day count is %d, expected 1 to %d", o.DayCount, maxDayCount)
	}
	return nil
}

// Result is the outcome of one attack.
type Result struct {
	Operator string `json:"operator"`
	Name     string `json:"name"`
	// IsControl marks a scenario without a leak, in which the attack must find nothing.
	IsControl bool `json:"is_control"`
	// FoundShare is the share of the targets whose true candidate alone ranked first after DayCount days.
	// An attack ends on the first day on which that is a half.
	DayCount   int     `json:"day_count"`
	FoundShare float64 `json:"found_share"`
}

// HasSucceeded reports whether the attack has linked half of its targets.
func (r Result) HasSucceeded() bool { return r.FoundShare >= 0.5 }

// Run performs every attack on the same simulated days.
func Run(ctx context.Context, options Options) ([]Result, error) {
	members := newPopulation(options)
	attacks := listAttacks(members, options.TargetCount)
	for day := 1; day <= options.DayCount; day++ {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		running := slices.DeleteFunc(slices.Clone(attacks), func(a *attack) bool { return a.HasSucceeded() })
		if !slices.ContainsFunc(running, func(a *attack) bool { return !a.IsControl }) {
			break
		}
		opens := members.drawDay()
		for _, next := range running {
			next.observeDay(opens, &next.table)
			// Ranking costs more than observing, so its days are about 10% apart.
			if day == options.DayCount || day > next.DayCount+next.DayCount/10 {
				next.DayCount, next.FoundShare = day, next.table.computeFoundShare(next.isLinked)
			}
		}
	}
	var results []Result
	for _, finished := range attacks {
		results = append(results, finished.Result)
	}
	return results, nil
}

// ListViolations returns the controls that failed.
func ListViolations(results []Result) (violations []string) {
	const maxControlShare = 0.2
	for _, result := range results {
		if result.IsControl && result.FoundShare > maxControlShare {
			violations = append(violations, fmt.Sprintf("the control failed: %s finds %.2f of %q", result.Operator, result.FoundShare, result.Name))
		}
	}
	return violations
}

// WriteText prints results as a table.
func WriteText(output io.Writer, options Options, results []Result) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "Simulated opens of %d phones, with %d targets for each attack.\n", options.MemberCount, options.TargetCount)
	fmt.Fprintln(table, "ADVERSARY\tLOOKS FOR\tDAYS\tFOUND")
	for _, result := range results {
		if result.IsControl {
			result.Operator = "control: " + result.Operator
		}
		fmt.Fprintf(table, "%s\t%s\t%d\t%.0f%%\n", result.Operator, result.Name, result.DayCount, 100*result.FoundShare)
	}
	return table.Flush()
}
