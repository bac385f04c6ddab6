package entry_test

import (
	"bytes"
	"context"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/node/server"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/onion"
)

func TestFailedReadRoundsAbortNoWriteRound(t *testing.T) {
	t.Parallel()
	parameters := directory.NewDefaultParameters()
	parameters.RoundIntervalMs = 250
	buildRoles := func(env *role.Environment) ([]role.Role, error) {
		roles, err := server.BuildRoles(env)
		if env.Operator == directory.Entry+2 {
			failRound := func(ctx context.Context, plan *hushpb.RoundPlan, _ uint32) (dataflow.Output, error) {
				if plan.Round%4 == 0 {
					<-ctx.Done()
				}
				return nil, status.Error(codes.FailedPrecondition, "the test refuses every read round")
			}
			env.Dataflow.GetClassEngine(onion.ClassRead).RegisterStage(dataflow.Shuffle, failRound)
		}
		return roles, err
	}
	cluster := nodetest.Start(t, nodetest.Options{BuildRoles: buildRoles, IsUnreplicated: true, Parameters: parameters})
	cluster.WaitReady()
	link := newMember(t, cluster, 1).connectNode("hop1-1")
	link.deliverWrite()
	// hasFailed is keyed by whether the round timed out.
	hasFailed := map[bool]bool{}
	nodetest.WaitUntil(t, "a refused and a stalled read round have failed", func() bool {
		link.updateClockOffset()
		writes, reads := map[uint64]*testSubmission{}, map[uint64]*testReads{}
		for firstRound, offset := link.getCurrentRound()+1, uint64(0); offset < 4; offset++ {
			round := firstRound + offset
			writes[round], reads[round] = link.buildSubmission(round, 1), link.buildReads(round, onion.Operation{})
			link.sendBoth(writes[round], reads[round])
		}
		for round, write := range writes {
			outcome, pages := link.takePages(round, reads[round])
			if len(pages) > 0 {
				t.Fatalf("round %d has pages", round)
			}
			if link.takeAnswer(round).Receipt != nil {
				link.expectAcknowledgement(write)
				hasFailed[round%4 == 0] = hasFailed[round%4 == 0] || outcome == hushpb.LaneReplies_OUTCOME_FAILED
			}
		}
		return hasFailed[true] && hasFailed[false]
	})
}

// interruptedRound is a read round of two lanes that has passed hop 3, and waits for the paused hop 4.
type interruptedRound struct {
	reads *testReads
	write *testSubmission
}

// interruptRound returns false if the round did not take both links' reads and the first link's write.
// The round's number is a multiple of roundMultiple.
func interruptRound(
	cluster *nodetest.Cluster, pauser *nodetest.Pauser, links [2]*testLink, read onion.Operation, roundMultiple uint64,
) (_ interruptedRound, ok bool) {
	const peeledMetric, refusedMetric = "hush_read_mix_onions_total", "hush_read_lane_submissions_total"
	hop3Count, finishedCount := cluster.GetMetric("hop3-1", peeledMetric, ""), cluster.SumMetric(directory.Entry, refusedMetric, "")
	links[0].updateClockOffset()
	var number uint64
	nodetest.WaitUntil(links[0].t, "the next round has a suitable number", func() bool {
		number = links[0].getCurrentRound() + 1
		return number%roundMultiple == 0
	})
	round := interruptedRound{reads: links[0].buildReads(number, read), write: links[0].buildSubmission(number, 1)}
	otherReads := links[1].buildReads(number, read)
	pauser.SetPausedNode(cluster.Store.Topology(directory.Entry + 3).FindNode("hop4-1"))
	links[0].sendBoth(round.write, round.reads)
	links[1].sendReads(otherReads)
	hasReceipt := links[0].takeAnswer(number).Receipt != nil
	nodetest.WaitUntil(links[0].t, "the round passes hop 3, or a lane refuses it", func() bool {
		ok = hasReceipt && cluster.GetMetric("hop3-1", peeledMetric, "") == hop3Count+2
		return ok || !hasReceipt || cluster.SumMetric(directory.Entry, refusedMetric, "") > finishedCount
	})
	if !ok {
		pauser.SetPausedNode(nil)
		links[0].takePages(number, round.reads)
		links[1].takePages(number, otherReads)
	}
	return round, ok
}

// findReplyingWorker returns the node of hop 2 that awaits the replies of a read round. engines is keyed by node name.
func findReplyingWorker(t *testing.T, engines *sync.Map, round uint64) string {
	for name, engine := range engines.Range {
		for _, running := range engine.(*dataflow.Engine).ListRunningTasks() {
			if running.Round == round && running.Task.Operator == directory.Entry+1 {
				return name.(string)
			}
		}
	}
	t.Fatalf("no node of hop 2 runs read round %d", round)
	return ""
}

func TestNodeFailuresDuringAReadRound(t *testing.T) {
	t.Parallel()
	// No round times out during the test, so a read round that cannot finish must be recognized as such.
	parameters, pauser := directory.NewDefaultParameters(), new(nodetest.Pauser)
	parameters.RoundIntervalMs, parameters.RoundTimeoutMs = 250, 600_000
	replicated := []directory.Operator{directory.Entry, directory.Entry + 1, directory.Exit, directory.Mailbox}
	engines := new(sync.Map)
	buildRoles := func(env *role.Environment) ([]role.Role, error) {
		engines.Store(env.NodeName, env.Dataflow.GetClassEngine(onion.ClassRead))
		return server.BuildRoles(env)
	}
	cluster := nodetest.Start(t, nodetest.Options{
		BuildRoles: buildRoles, ReplicatedOperators: replicated, Parameters: parameters, NewDialer: pauser.NewDialer,
	})
	cluster.WaitReady()
	link, address := newMember(t, cluster, 1).connectNode("hop1-2"), generateAddress()
	link.appendRecord(address, 0)
	read := onion.Operation{Kind: onion.OperationReadNewest, Address: address}
	checkPage := func(victim string, pages []onion.Result) {
		if len(pages) != 1 || !bytes.Equal(listRecordNumbers(t, pages[0]), []byte{0}) {
			t.Fatalf("after the failure of %s: got %d pages, expected one with the record", victim, len(pages))
		}
	}
	// Each operator's first node starts as the leader of its groups. hop1-1 also plans the round, and holds the second lane.
	for _, victim := range []string{"hop2", "hop5-1", "mailbox-1", "hop1-1"} {
		links := [2]*testLink{link, newMember(t, cluster, 1).connectNode("hop1-1")}
		var round interruptedRound
		roundMultiple := uint64(1)
		if victim == "hop1-1" {
			roundMultiple = 3 // It has then released the round's shuffle too.
		}
		nodetest.WaitUntil(t, "a round is interrupted", func() (ok bool) {
			link.readPages(read)
			round, ok = interruptRound(cluster, pauser, links, read, roundMultiple)
			return ok
		})
		if victim == "hop2" {
			victim = findReplyingWorker(t, engines, round.reads.Round)
		}
		cluster.StopNode(victim)
		pauser.SetPausedNode(nil)
		_, pages := link.takePages(round.reads.Round, round.reads)
		checkPage(victim, pages)
		if isCommitted, _ := link.takeOutcome(round.write); !isCommitted {
			t.Fatalf("after the failure of %s: write round %d aborted", victim, round.write.Round)
		}
		failedCount := cluster.GetMetric("hop1-2", "hush_read_lane_failed_rounds_total", "")
		checkPage(victim, link.readPages(read))
		if cluster.GetMetric("hop1-2", "hush_read_lane_failed_rounds_total", "") > failedCount {
			t.Errorf("a read round that began after the failure of %s failed", victim)
		}
	}
}

func TestLostLaneIsLeftOutOfItsRound(t *testing.T) {
	t.Parallel()
	parameters := directory.NewDefaultParameters()
	parameters.RoundIntervalMs, parameters.RoundTimeoutMs = 250, 600_000
	isPeeling := make(chan struct{}, 1)
	buildRoles := func(env *role.Environment) ([]role.Role, error) {
		roles, err := server.BuildRoles(env)
		if env.NodeName == "hop1-3" {
			stallLane := func(ctx context.Context, _ *hushpb.RoundPlan, _ uint32) (dataflow.Output, error) {
				select {
				case isPeeling <- struct{}{}:
				default:
				}
				<-ctx.Done()
				return nil, ctx.Err()
			}
			env.Dataflow.GetClassEngine(onion.ClassRead).RegisterStage(dataflow.Peel, stallLane)
		}
		return roles, err
	}
	replicated := []directory.Operator{directory.Entry}
	cluster := nodetest.Start(t, nodetest.Options{BuildRoles: buildRoles, ReplicatedOperators: replicated, Parameters: parameters})
	cluster.WaitReady()
	survivor := newMember(t, cluster, 1).connectNode("hop1-2")
	nodetest.WaitUntil(t, "a round is answered without its other lane", func() bool {
		lost := newMember(t, cluster, 1).connectNode("hop1-3")
		survivor.readPages(onion.Operation{})
		round := survivor.getCurrentRound() + 2
		reads := survivor.buildReads(round, onion.Operation{})
		survivor.sendReads(reads)
		lost.sendReads(lost.buildReads(round, onion.Operation{}))
		// A replica that closes the link neither seals nor counts the submission. Such an attempt is repeated.
		nodetest.WaitUntil(t, "the other lane is sealed or refused, or its round has passed", func() bool {
			isRefused := cluster.GetMetric("hop1-3", "hush_read_lane_submissions_total", "") > 0
			return len(isPeeling) > 0 || isRefused || survivor.getCurrentRound() > round+40
		})
		wasPlanned := len(isPeeling) > 0
		cluster.StopNode("hop1-3")
		outcome, pages := survivor.takePages(round, reads)
		if outcome == hushpb.LaneReplies_OUTCOME_FAILED {
			t.Fatalf("round %d failed for the surviving lane", round)
		}
		if wasPlanned && len(pages) == 1 {
			return true
		}
		for range len(isPeeling) {
			<-isPeeling
		}
		cluster.StartNode("hop1-3")
		return false
	})
	survivor.readPages(onion.Operation{})
}

func TestReadsResumeAfterTheEntrysClockWasAhead(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, nodetest.Options{BuildRoles: server.BuildRoles, IsUnreplicated: true})
	cluster.WaitReady()
	link, clock := newMember(t, cluster, 1).connectNode("hop1-1"), cluster.GetNode("hop1-1").Clock
	link.readPages(onion.Operation{})
	clock.SetWallOffset(time.Hour)
	nodetest.WaitUntil(t, "the entry's time is ahead", func() bool { return time.Until(clock.Now()) > time.Minute })
	link.updateClockOffset()
	reads := link.buildReads(link.getCurrentRound()+2, onion.Operation{})
	link.sendReads(reads)
	if outcome, _ := link.takePages(reads.Round, reads); outcome != hushpb.LaneReplies_OUTCOME_ROUND_CLOSED {
		t.Fatalf("a round in the future has outcome %v, expected ROUND_CLOSED", outcome)
	}
	clock.SetWallOffset(0)
	nodetest.WaitUntil(t, "the entry's time is right", func() bool { return time.Until(clock.Now()) < time.Minute })
	link.readPages(onion.Operation{})
}
