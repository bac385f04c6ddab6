package privacy

import (
	"fmt"
	"io"
	"slices"
	"text/tabwriter"
	"time"

	"hushmarket.example/hush/internal/protocol/directory"
)

// DayRounds is the number of rounds in a day at the default round interval.
const DayRounds = int(24 * time.Hour / directory.DefaultRoundInterval)

// Result holds the figures of an experiment.
type Result struct {
	Options    Options `json:"options"`
	GroupCount int     `json:"group_count"`
	Traffic    Traffic `json:"traffic"`
	// Identifiers has an element for each hop, and then one for the mailbox tier.
	Identifiers []IdentifierScan `json:"identifiers"`
	// These hold the analyses by one operator alone.
	Entry         ControlledRankings `json:"entry"`
	EntryOnGroups ControlledRankings `json:"entry_on_groups"`
	MiddleHops    ControlledRankings `json:"middle_hops"`
	// Coordinated is the entry's result on pairs who connect and disconnect together.
	Coordinated            Ranking   `json:"coordinated"`
	EntryAndExit           []Ranking `json:"entry_and_exit"`
	EntryAndExitOnGroups   Ranking   `json:"entry_and_exit_on_groups"`
	CorruptingEntryAndExit Ranking   `json:"corrupting_entry_and_exit"`
	// Queries compares real live queries with cover.
	Queries []ControlledSeparation `json:"queries"`
	// Phones compares the links of phones that have messages with those of phones that have none.
	Phones []ControlledSeparation `json:"phones"`
	// Downloads compares the links of phones that download a file with those of idle phones.
	Downloads []ControlledSeparation `json:"downloads"`
	// MixReads is what corrupted answers cause for the exit to see.
	MixReads Separation `json:"mix_reads"`
	// Arrivals compares real submissions with cover, and Verdicts compares reports by their sender.
	Arrivals    Separation      `json:"arrivals"`
	Verdicts    []Separation    `json:"verdicts"`
	Diagnostics DiagnosticsScan `json:"diagnostics"`
	// Models is the result of RunModels for DayRounds. Run does not set it.
	Models []PaddingModel `json:"models,omitempty"`
}

// ControlledRankings holds one operator's analyses, which must be at chance, and their controls, of which one must exceed it.
type ControlledRankings struct {
	Actual   []Ranking `json:"actual"`
	Controls []Ranking `json:"controls"`
}

func (c ControlledRankings) listViolations(adversary string) (violations []string) {
	for _, ranking := range c.Actual {
		if ranking.IsAboveChance {
			violations = append(violations, fmt.Sprintf("%s does better than chance by %s", adversary, ranking.Name))
		}
	}
	if !slices.ContainsFunc(c.Controls, func(ranking Ranking) bool { return ranking.IsAboveChance }) {
		violations = append(violations, fmt.Sprintf("the controls failed: %s finds no partners despite a leak", adversary))
	}
	return violations
}

// Traffic describes the recorded rounds.
type Traffic struct {
	OnionCount int `json:"onion_count"`
	SentCount  int `json:"sent_count"`
	ReadCount  int `json:"read_count"`
	// LiveRecordShare is the share of the records that came by live reads, before their answers were corrupted and after.
	CorruptedLiveRecordShare float64 `json:"corrupted_live_record_share"`
	LiveRecordShare          float64 `json:"live_record_share"`
	// ElapsedRoundCount includes the rounds that were skipped, and the LostRoundCount that aborted or could not be fetched.
	ElapsedRoundCount int `json:"elapsed_round_count"`
	LostRoundCount    int `json:"lost_round_count"`
	// OverloadedRoundCount rounds had a reduced slot allowance. Members may then skip rounds, which weakens the analyses.
	OverloadedRoundCount int `json:"overloaded_round_count"`
	// BackgroundBytesPerRound counts both directions, TLS included. It is 0 for a short run.
	BackgroundBytesPerRound float64 `json:"background_bytes_per_round"`
}

// IdentifierScan counts an operator's scanned inputs, and those that contain a value which identifies the sender.
type IdentifierScan struct {
	Operator        string `json:"operator"`
	InputCount      int    `json:"input_count"`
	IdentifiedCount int    `json:"identified_count"`
}

// DiagnosticsScan is the result of searching the nodes' logs, metrics and status pages for secrets.
type DiagnosticsScan struct {
	ByteCount int      `json:"byte_count"`
	Findings  []string `json:"findings"`
}

// ListViolations returns the privacy claims that the result contradicts, and the controls that failed.
func (r *Result) ListViolations() []string {
	violations := slices.Clone(r.Diagnostics.Findings)
	for index, scan := range r.Identifiers {
		expectedCount := 0
		if index == 0 {
			expectedCount = scan.InputCount
		}
		if scan.InputCount == 0 || scan.IdentifiedCount != expectedCount {
			violations = append(violations, fmt.Sprintf("%d of the %d scanned inputs of %s identify their sender", scan.IdentifiedCount, scan.InputCount, scan.Operator))
		}
	}
	violations = slices.Concat(violations, r.Entry.listViolations("the entry"), r.EntryOnGroups.listViolations("the entry, on groups,"), r.MiddleHops.listViolations("a middle hop"))
	if t := r.Traffic; t.CorruptedLiveRecordShare >= t.LiveRecordShare/2 {
		violations = append(violations, fmt.Sprintf("the control failed: live reads delivered %.2f of the records, and %.2f with corrupted answers", t.LiveRecordShare, t.CorruptedLiveRecordShare))
	}
	separations := append([]Separation{r.Arrivals}, r.Verdicts...)
	for _, compared := range r.Queries {
		separations = append(separations, compared.Separation)
		if auc := compared.Control.AUC.Value; !compared.Control.IsSeparated || max(auc, 1-auc) <= minControlAUC {
			violations = append(violations, fmt.Sprintf("the control failed: %s has an AUC of %.3f despite a leak", compared.Name, compared.Control.AUC.Value))
		}
	}
	for _, compared := range r.Phones {
		compared.Name = "a phone's " + compared.Name
		separations = append(separations, compared.Separation)
	}
	for _, compared := range r.Downloads {
		compared.Name = "a downloading phone's " + compared.Name
		separations = append(separations, compared.Separation)
	}
	if !slices.ContainsFunc(r.Phones, func(compared ControlledSeparation) bool { return compared.Control.IsSeparated }) {
		violations = append(violations, "the controls failed: no measurement shows which phones boost")
	}
	for _, separation := range separations {
		if separation.IsSeparated || separation.SampleCount == 0 {
			violations = append(violations, fmt.Sprintf("%s has an AUC of %.3f in %d samples", separation.Name, separation.AUC.Value, separation.SampleCount))
		}
	}
	return violations
}

// String formats the value and its interval.
func (e Estimate) String() string { return fmt.Sprintf("%.3f (%.3f to %.3f)", e.Value, e.Low, e.High) }

// WriteText prints the result as tables.
func (r *Result) WriteText(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "%d pairs and %d groups among %d members in %d buckets. Recorded %d of %d rounds (%d overloaded): %d onions, %d messages sent, %d read.\n",
		r.Options.PairCount, r.GroupCount, r.Options.MemberCount, r.Options.BucketCount, r.Options.countAllRounds(), r.Traffic.ElapsedRoundCount,
		r.Traffic.OverloadedRoundCount, r.Traffic.OnionCount, r.Traffic.SentCount, r.Traffic.ReadCount)
	fmt.Fprintf(table, "Live reads delivered %.0f%% of the records of the first %d rounds, and %.0f%% with corrupted answers.\n",
		100*r.Traffic.LiveRecordShare, r.Options.RoundCount, 100*r.Traffic.CorruptedLiveRecordShare)
	fmt.Fprintf(table, "Logs, metrics and status pages: %d findings in %d bytes.\n", len(r.Diagnostics.Findings), r.Diagnostics.ByteCount)
	if rate := r.Traffic.BackgroundBytesPerRound; rate > 0 {
		fmt.Fprintf(table, "A background member's traffic: %.0f bytes per round, or %.1f MB in %d rounds.\n", rate, rate*float64(DayRounds)/1e6, DayRounds)
	}

	fmt.Fprint(table, "\nOPERATOR\tINPUTS SCANNED\tSENDER IDENTIFIED\n")
	for _, scan := range r.Identifiers {
		fmt.Fprintf(table, "%s\t%d\t%d\n", scan.Operator, scan.InputCount, scan.IdentifiedCount)
	}

	fmt.Fprint(table, "\nADVERSARY\tANALYSIS\tPARTNERS FOUND (95% CI)\tAUC (95% CI)\tABOVE CHANCE\n")
	fmt.Fprintf(table, "chance\t\t%.5f\t0.500\t\n", r.Coordinated.ChanceHitRate)
	r.Entry.writeRows(table, "entry")
	r.EntryOnGroups.writeRows(table, "entry, on groups")
	r.MiddleHops.writeRows(table, "hops 2 to 4")
	writeRankings(table, "entry, pairs connect together", r.Coordinated)
	writeRankings(table, "entry and exit", r.EntryAndExit...)
	writeRankings(table, "entry and exit", r.EntryAndExitOnGroups, r.CorruptingEntryAndExit)
	for _, model := range r.Models {
		writeRankings(table, "entry, a day of index sizes (model)", model.Disclosure)
	}

	fmt.Fprint(table, "\nCLASSES\tMEASUREMENT\tSAMPLES\tAUC (95% CI)\tCONTROL\n")
	for _, compared := range r.Queries {
		fmt.Fprintf(table, "real and cover queries\t%s\t%d\t%v\t%v\n", compared.Name, compared.SampleCount, compared.AUC, compared.Control.AUC)
	}
	fmt.Fprintf(table, "the same, with the exit\t%s\t%d\t%v\n", r.MixReads.Name, r.MixReads.SampleCount, r.MixReads.AUC)
	for _, compared := range r.Phones {
		fmt.Fprintf(table, "busy and idle phones\t%s\t%d\t%v\t%v\n", compared.Name, compared.SampleCount, compared.AUC, compared.Control.AUC)
	}
	for _, compared := range r.Downloads {
		fmt.Fprintf(table, "downloading and idle phones\t%s\t%d\t%v\t%v\n", compared.Name, compared.SampleCount, compared.AUC, compared.Control.AUC)
	}
	fmt.Fprintf(table, "real and cover submissions\t%s\t%d\t%v\n", r.Arrivals.Name, r.Arrivals.SampleCount, r.Arrivals.AUC)
	for _, separation := range r.Verdicts {
		fmt.Fprintf(table, "reports, by the sender named\t%s\t%d\t%v\n", separation.Name, separation.SampleCount, separation.AUC)
	}
	if len(r.Models) > 0 {
		writeRequiredRounds(table, r.Models)
	}
	return table.Flush()
}

func (c ControlledRankings) writeRows(table io.Writer, adversary string) {
	writeRankings(table, adversary, c.Actual...)
	writeRankings(table, "control: "+adversary, c.Controls...)
}

func writeRankings(table io.Writer, adversary string, rankings ...Ranking) {
	for _, ranking := range rankings {
		fmt.Fprintf(table, "%s\t%s\t%v\t%v\t%t\n", adversary, ranking.Name, ranking.HitRate, ranking.AUC, ranking.IsAboveChance)
	}
}

func writeRequiredRounds(table io.Writer, models []PaddingModel) {
	fmt.Fprintf(table, "\nModel: rounds until the entry tells, with %.0f%% accuracy, to which of two buckets a member writes.\nPADDING (MINIMUM + MEAN EXTRA)", 100*decisionAccuracy)
	for _, model := range models {
		fmt.Fprintf(table, "\t%s", model.Disclosure.Name)
	}
	for _, modeled := range scenarios {
		fmt.Fprintf(table, "\n%s", modeled.name)
		for _, model := range models {
			if roundCount := model.RequiredRounds[modeled.name]; roundCount < maxModelRounds {
				fmt.Fprintf(table, "\t%d", roundCount)
			} else {
				fmt.Fprintf(table, "\tover %.0e", maxModelRounds)
			}
		}
	}
	fmt.Fprintln(table)
}
