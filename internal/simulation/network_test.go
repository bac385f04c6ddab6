package simulation

import (
	"slices"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/role/mailbox/controlstate"
	"hushmarket.example/hush/internal/role/mailbox/mailboxtest"
)

const (
	timeoutRounds = 10
	// maxRecoverySteps bounds each wait after faults have ended. A step is then one round interval.
	maxRecoverySteps = 400
)

// network is every operator but moderation, and the history against which they are checked.
type network struct {
	*schedule
	entryTier
	hops []*hop
	mailboxTier

	currentRound uint64
	// isIdle stops members from submitting.
	isIdle bool
	// operations is indexed by onion.
	operations []mailboxtest.Operation
	// rounds holds the opened rounds in order, of which the first decidedCount are decided.
	rounds       []*openedRound
	decidedCount int
}

type openedRound struct {
	plan        *hushpb.RoundPlan
	bucketBits  uint32
	submissions []*submission
	// exitOutput is nil until the exit has released its output.
	exitOutput []onionID
	// answers holds, by shard, the answers that were staged.
	answers  map[uint32][]*hushpb.AnswerRecord
	decision *hushpb.Decision
	// mayAbort is true if a fault has made, or can still make, the round abort.
	mayAbort bool
}

func newNetwork(s *schedule) *network {
	// Most runs cross the end of an index segment.
	n := &network{schedule: s, currentRound: controlstate.SegmentRounds - 20}
	n.addEntryTier()
	n.addHops()
	n.addMailboxTier()
	return n
}

// runNetwork runs rounds with faults and then without, and checks the outcome.
func runNetwork(s *schedule) *network {
	n := newNetwork(s)
	// With frequent faults, rounds mostly abort. With rare ones, migrations and expiry run to completion.
	faultPercent := 15 + n.drawSkewed(200)
	for range 40 + n.drawSkewed(800) {
		if n.runStep(); !n.drawFault(faultPercent) {
			continue
		}
		n.injectFault()
		for range 6 {
			drawElement(s, n.groups).injectFault()
		}
	}
	for _, group := range n.groups {
		group.endFaults()
	}
	n.hasFaults = false
	// A round in flight must commit too, if half of its timeout remains.
	for _, round := range n.rounds[n.decidedCount:] {
		round.mayAbort = round.mayAbort || round.plan.Round+timeoutRounds/2 < n.currentRound
	}
	faultyRoundCount := len(n.rounds)
	n.runUntil("a new round is decided, the migration has ended and all answers are stored", func() bool {
		return n.decidedCount > faultyRoundCount && n.isMailboxSettled()
	})
	n.checkIntake()
	n.checkIndexes()
	n.checkSubmissions()
	for _, group := range n.groups {
		group.checkAgreement()
	}
	return n
}

func (n *network) runUntil(description string, condition func() bool) {
	for stepCount := 0; !condition(); stepCount++ {
		if n.runStep(); stepCount > maxRecoverySteps {
			n.Fatalf("no progress while waiting until %s: %d of %d rounds are decided", description, n.decidedCount, len(n.rounds))
		}
	}
}

// runStep gives each role one turn. With faults, turns are skipped and reordered.
func (n *network) runStep() {
	if !n.drawFault(60) {
		n.currentRound++
	}
	steps := slices.Concat(n.listEntrySteps(), n.listHopSteps(), n.listMailboxSteps())
	for _, group := range n.groups {
		steps = append(steps, group.runStep)
	}
	if n.drawFault(50) {
		n.random.Shuffle(len(steps), func(i, j int) { steps[i], steps[j] = steps[j], steps[i] })
	}
	for _, step := range steps {
		if !n.drawFault(20) {
			step()
		}
	}
}

func (n *network) injectFault() {
	if len(n.rounds) == 0 {
		return
	}
	recentRound := n.rounds[len(n.rounds)-1-n.drawSkewed(len(n.rounds))]
	switch percentile := n.random.IntN(100); {
	case percentile < 2:
		n.changeMailboxShards()
	case percentile < 4:
		n.counts["clock jumps"]++
		n.currentRound += n.random.Uint64N(lifetimeRounds)
	case percentile < 7:
		n.counts["abort requests"]++
		recentRound.mayAbort = true
		n.requestAbort(recentRound.plan.Round)
	case percentile < 12:
		n.abandonRound(recentRound)
	case percentile < 20:
		n.restartMailboxLeader()
	case percentile < 25:
		n.writeAnswer()
	case percentile < 45:
		for _, hop := range n.hops[n.random.IntN(len(n.hops)):] {
			clear(hop.outputs)
		}
	case percentile < 60:
		n.offerDifferentInput(recentRound)
	case percentile < 85:
		n.offerDifferentInput(drawElement(n.schedule, n.rounds))
	}
}

func (n *network) findRoundIndex(number uint64) int {
	return slices.IndexFunc(n.rounds, func(round *openedRound) bool { return round.plan.Round == number })
}

func (n *network) getRound(number uint64) *openedRound { return n.rounds[n.findRoundIndex(number)] }

// recordPlan takes each plan when entry control first holds it.
func (n *network) recordPlan(plan *hushpb.RoundPlan) {
	previous := new(openedRound)
	if len(n.rounds) > 0 {
		previous = n.rounds[len(n.rounds)-1]
	}
	if plan.PreviousRound != previous.plan.GetRound() || plan.Round <= plan.PreviousRound {
		n.Fatalf("plan out of order: %v follows %v", plan, previous.plan)
	}
	round := &openedRound{plan: plan, bucketBits: previous.bucketBits, answers: map[uint32][]*hushpb.AnswerRecord{}}
	if n.random.IntN(10) == 0 {
		round.bucketBits = n.random.Uint32N(3)
	}
	if !n.isIdle {
		round.submissions = n.generateSubmissions(plan.Round)
	}
	n.rounds = append(n.rounds, round)
	if undecidedCount := len(n.rounds) - n.decidedCount; undecidedCount > directory.MaxUndecidedRounds {
		n.Fatalf("too many undecided rounds: %d after round %d opened", undecidedCount, plan.Round)
	}
}

// recordDecision takes each decision when mailbox control first holds it.
func (n *network) recordDecision(decision *hushpb.Decision) *openedRound {
	if n.findRoundIndex(decision.Round) != n.decidedCount || decision.PreviousRound != n.rounds[n.decidedCount].plan.PreviousRound {
		n.Fatalf("decision out of order: %v follows round %d", decision, n.getDecidedRound())
	}
	round := n.rounds[n.decidedCount]
	round.decision = decision
	n.decidedCount++
	switch {
	case decision.Committed && n.hasFaults:
		n.counts["rounds committed during faults"]++
	case decision.Committed:
		n.counts["rounds committed after faults"]++
	case round.mayAbort || n.hasFaults:
		n.counts["aborted rounds"]++
	default:
		n.Fatalf("no progress: round %d aborted after faults had ended", decision.Round)
	}
	return round
}

func (n *network) getDecidedRound() uint64 {
	if n.decidedCount == 0 {
		return 0
	}
	return n.rounds[n.decidedCount-1].plan.Round
}

// checkSubmissions compares what the entry told members with what the mailbox tier stored.
func (n *network) checkSubmissions() {
	for _, round := range n.rounds[:n.decidedCount] {
		for _, sub := range round.submissions {
			isCommitted := round.decision.Committed
			switch {
			case !sub.isProbed:
				n.Fatalf("no shard has the results of round %d", sub.Round)
			case sub.recordCount > 1, isCommitted && sub.hasReceipt && sub.recordCount == 0:
				n.Fatalf("not stored exactly once: a write of round %d has %d records", sub.Round, sub.recordCount)
			case sub.recordCount > 0 && (!isCommitted || sub.isRefused):
				n.Fatalf("an aborted or refused write is stored: round %d, committed is %t", sub.Round, isCommitted)
			case sub.hasReceipt && isCommitted:
				n.counts["receipts in committed rounds"]++
			case sub.hasReceipt:
				n.counts["receipts in aborted rounds"]++
			case sub.isRefused:
				n.counts["refused submissions"]++
			}
		}
	}
}
