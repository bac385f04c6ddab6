package session

import (
	"crypto/sha256"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"math"
	"math/cmplx"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"hushmarket.example/hush/internal/bench/ranktest"
	"hushmarket.example/hush/internal/client/liverows"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

var (
	memberCoreCount = flag.Int("member-cores", 4, "GOMAXPROCS of each member process of BenchmarkSendTimes; 1 also confines it to one core with taskset")
	messageKeyCount = flag.Int("message-keys", 4, "key generations for each real message of BenchmarkSendTimes; more simulate a slower device")
	encodedMember   = flag.String("member", "", "the memberProcess of BenchmarkMemberProcess, as JSON")
)

const (
	memberProcessCount = 16
	// maxSendTimeDeviation, in standard errors, has a two-sided level of 1.3% over the 24 tests of BenchmarkSendTimes.
	maxSendTimeDeviation = 3.45
)

// memberProcess describes a member that is alone in its process.
type memberProcess struct {
	Membership Membership
	MemberKey  []byte
	// IsLive is true if the member has real rows, and false if it has real slots.
	IsLive bool
	// KeyCount is the value of -message-keys.
	KeyCount int
	// IsHandlerStuck is true if the handler of records prints handlerStartLine, and then never yields its thread.
	IsHandlerStuck bool
}

// isReal is a fair coin for each round, so that under chance no time depends on it.
func (m memberProcess) isReal(round uint64) bool {
	return sha256.Sum256(fmt.Append(nil, m.MemberKey, round))[0]&1 == 1
}

// BenchmarkMemberProcess is the child of BenchmarkSendTimes. It runs until its standard input ends.
func BenchmarkMemberProcess(b *testing.B) {
	if *encodedMember == "" {
		b.Skip("only BenchmarkSendTimes runs this")
	}
	var m memberProcess
	testutil.RequireNoError(b, json.Unmarshal([]byte(*encodedMember), &m))
	profile := testutil.RequireValue(os.Create(filepath.Join(b.TempDir(), "profile")))
	defer profile.Close()
	storeMessage := func() { // The costs of a ratchet step and of a transaction.
		for range m.KeyCount {
			onion.GenerateKey()
		}
		_, _ = profile.WriteAt(make([]byte, 4096), 0)
		_ = profile.Sync()
	}
	session, handler := runRecordedSession(b, Config{Shared: NewShared(), Membership: m.Membership, MemberKey: m.MemberKey, BucketValue: 0xabcdef01}, func(round uint64) []Slot {
		if m.IsLive || !m.isReal(round) {
			return nil
		}
		storeMessage()
		return fillRead(round)
	})
	go func() {
		for {
			select {
			case <-handler.Receipts:
			case <-handler.Outcomes:
			}
		}
	}()
	nodetest.WaitUntil(b, "the session is online", func() bool { return session.Status().State == StateOnline })
	tracker := liverows.NewTracker(session.Store())
	tracker.AddChannel(testChannel{}, false)
	session.NewLive(tracker, func([]liverows.Record) {
		if m.IsHandlerStuck {
			occupyThread()
		}
		storeMessage()
	}).SetEnabled(m.IsLive)
	_, _ = io.Copy(io.Discard, os.Stdin)
}

func (m memberProcess) listArguments() []string {
	return []string{os.Args[0], "-test.run", "^$", "-test.bench", "MemberProcess", "-test.benchtime", "1x", "-member", string(testutil.RequireValue(json.Marshal(m)))}
}

func (e *fakeEntry) startMemberProcess(memberIndex int, isLive bool) memberProcess {
	config := e.configureMember(nil, 0)
	m := memberProcess{Membership: config.Membership, MemberKey: config.MemberKey, IsLive: isLive, KeyCount: *messageKeyCount}
	arguments := m.listArguments()
	if *memberCoreCount == 1 {
		arguments = append([]string{"taskset", "-c", fmt.Sprint(memberIndex % runtime.NumCPU())}, arguments...)
	}
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", *memberCoreCount))
	input := testutil.RequireValue(command.StdinPipe())
	testutil.PanicOnError(command.Start())
	e.t.Cleanup(func() {
		input.Close()
		testutil.RequireNoError(e.t, command.Wait())
	})
	return m
}

// An arrival is what an operator measures of one query or submission.
type arrival struct {
	isReal bool
	// promptedAt is when the operator last wrote to the member.
	promptedAt, arrivedAt instant
	// delay starts at the offer, or at the round's close.
	delay time.Duration
}

// timeSubmissions receipts each submission and aborts its round, until it has count arrivals or the benchmark ends.
func (e *fakeEntry) timeSubmissions(m memberProcess, count int) (arrivals []arrival) {
	for promptedAt := instant(0); len(arrivals) < count; {
		select {
		case next := <-e.submissions:
			arrivedAt, round := readMonotonic(), next.message.Round
			delay := time.Since(e.network.CloseTime(round))
			arrivals = append(arrivals, arrival{m.isReal(round), promptedAt, arrivedAt, delay})
			decision := e.signDocument(directory.Mailbox, &hushpb.Decision{Round: round, PreviousRound: round - 1})
			next.link.sendFrame(&hushpb.ServerFrame{Receipt: e.signReceipt(next.link.memberKey, next.message)})
			time.Sleep(e.network.RoundInterval * 3 / 5)
			promptedAt = readMonotonic()
			next.link.sendFrame(&hushpb.ServerFrame{Decisions: []*hushpb.Signed{decision}})
		case <-e.t.Context().Done():
			return arrivals
		}
	}
	return arrivals
}

// timeQueries offers a row in each round. If isHolding, it sends each answer with the next offer, whose query then has the answer's label.
func (e *fakeEntry) timeQueries(m memberProcess, count int, isHolding bool) (arrivals []arrival) {
	go e.timeSubmissions(m, math.MaxInt)
	var heldAnswer *hushpb.LiveAnswer
	for front, round := e.acceptFront(), e.network.RoundAt(time.Now()); len(arrivals) < count; round++ {
		time.Sleep(time.Until(e.network.CloseTime(round)) + rand.N(queryTick))
		frame := front.buildOffer(round, m.isReal(round))
		frame.Answer = heldAnswer
		offeredAt := readMonotonic()
		_ = front.WriteFrame(frame) // readQuery detects a closed connection.
		query, arrivedAt := front.readQuery(), readMonotonic()
		if query == nil {
			front, heldAnswer = e.acceptFront(), nil
			continue
		}
		labelRound := round
		if answer := front.computeAnswer(query); isHolding {
			heldAnswer, labelRound = answer, round-1
		} else {
			_ = front.WriteFrame(&hushpb.LiveServerFrame{Answer: answer})
		}
		arrivals = append(arrivals, arrival{m.isReal(labelRound), offeredAt, arrivedAt, arrivedAt - offeredAt})
	}
	return arrivals
}

// timeSubmissionsAfterAnswers sends an answer 5 ms before every second submission is expected, which then has the answer's label.
func (e *fakeEntry) timeSubmissionsAfterAnswers(m memberProcess, count int) (arrivals []arrival) {
	for front := e.acceptFront(); len(arrivals) < count; {
		round := e.network.RoundAt(time.Now()) - 1
		_ = front.WriteFrame(front.buildOffer(round, m.isReal(round))) // readQuery detects a closed connection.
		query := front.readQuery()
		if query == nil {
			front = e.acceptFront()
			continue
		}
		answer, previous := front.computeAnswer(query), e.timeSubmissions(m, 1)[0]
		time.Sleep(previous.arrivedAt + e.network.RoundInterval - 5*time.Millisecond - readMonotonic())
		answeredAt := readMonotonic()
		_ = front.WriteFrame(&hushpb.LiveServerFrame{Answer: answer})
		arrivedAt := e.timeSubmissions(m, 1)[0].arrivedAt
		arrivals = append(arrivals, arrival{m.isReal(round), answeredAt, arrivedAt, arrivedAt - answeredAt})
	}
	return arrivals
}

// centerValues subtracts the median or, if period is not 0, the circular mean modulo period.
func centerValues(values []float64, period time.Duration) {
	center := slices.Sorted(slices.Values(values))[len(values)/2]
	if period != 0 {
		var sum complex128
		for _, value := range values {
			sum += cmplx.Rect(1, 2*math.Pi*value/float64(period))
		}
		center = cmplx.Phase(sum) / (2 * math.Pi) * float64(period)
	}
	for index := range values {
		if values[index] -= center; period != 0 {
			values[index] = math.Remainder(values[index], float64(period))
		}
	}
}

// reportSeparations compares real arrivals with cover within each member, by three measurements and by their distance from the center.
func reportSeparations(b *testing.B, members [][]arrival) {
	for name, measurement := range map[string]struct {
		measure func(arrival) time.Duration
		period  time.Duration
	}{
		"delay": {func(a arrival) time.Duration { return a.delay }, 0},
		"tick":  {func(a arrival) time.Duration { return a.arrivedAt }, queryTick},
		"phase": {func(a arrival) time.Duration { return a.arrivedAt - a.promptedAt }, time.Millisecond},
	} {
		signed, absolute := make([]ranktest.Stratum, len(members)), make([]ranktest.Stratum, len(members))
		for member, arrivals := range members {
			var values []float64
			for _, next := range arrivals {
				values = append(values, float64(measurement.measure(next)))
			}
			centerValues(values, measurement.period)
			for index, next := range arrivals {
				signed[member] = append(signed[member], ranktest.Sample{Value: values[index], IsPositive: next.isReal})
				absolute[member] = append(absolute[member], ranktest.Sample{Value: math.Abs(values[index]), IsPositive: next.isReal})
			}
		}
		for unit, strata := range map[string][]ranktest.Stratum{"AUC-" + name: signed, "AUC-" + name + "-distance": absolute} {
			result := ranktest.CompareClasses(strata...)
			if b.ReportMetric(result.AUC, unit); math.Abs(result.AUC-0.5) > maxSendTimeDeviation*result.StandardError {
				b.Errorf("%s is %.4f with a standard error of %.4f, expected 0.5", unit, result.AUC, result.StandardError)
			}
		}
	}
}

// BenchmarkSendTimes tests whether the arrival times at an entry or a front on loopback tell a real slot or row from cover, with
// one member in each process. An op is a round of 200 ms for each member: -benchtime 1800x gives a standard error of 0.0034.
func BenchmarkSendTimes(b *testing.B) {
	for _, scenario := range []string{"submission", "query", "held-answer", "timed-answer"} {
		b.Run(scenario, func(b *testing.B) {
			if b.N == 1 { // The testing package first runs one op.
				return
			}
			members := make([][]arrival, memberProcessCount)
			var running sync.WaitGroup
			for index := range members {
				entry := startFakeEntry(b)
				m := entry.startMemberProcess(index, scenario != "submission")
				running.Go(func() {
					switch {
					case scenario == "timed-answer":
						members[index] = entry.timeSubmissionsAfterAnswers(m, b.N)
					case m.IsLive:
						members[index] = entry.timeQueries(m, b.N, scenario == "held-answer")
					default:
						members[index] = entry.timeSubmissions(m, b.N)
					}
				})
				time.Sleep(entry.network.RoundInterval / memberProcessCount) // The networks' rounds do not coincide.
			}
			running.Wait()
			reportSeparations(b, members)
		})
	}
}
