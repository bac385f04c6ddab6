package privacy

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"math/rand/v2"
	"sync"
	"time"

	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/deploy/localcluster"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/memberlink"
	"hushmarket.example/hush/onion"
)

const (
	// An element of the entry's input starts with the member key, and one of the mailbox tier's with an index.
	memberKeySize        = 32
	progressPeriodRounds = 50
)

// submission is one member's slots of one round, as the entry holds them.
type submission struct {
	member, slotCount int
	// position is the submission's rank in its lane, which is in order of arrival, from 0 to 1.
	position float32
}

// operation is a read or a write, as the exit and the mailbox tier hold it.
type operation struct {
	address [onion.AddressSize]byte
	isWrite bool
	bucket  uint32
}

// recordedRound is what remains of an observation once the ciphertexts are dropped.
type recordedRound struct {
	number      uint64
	submissions []submission
	hintCounts  []int
	operations  []operation
}

type recording struct {
	Traffic
	members     *population
	rounds      []recordedRound
	identifiers [directory.Mailbox]IdentifierScan
	// initialBackgroundBytes is the background member's traffic at rounds[0].
	initialBackgroundBytes uint64
}

// recordRounds advances the schedule by one step for each committed round, so that a slow machine
// changes the duration of the experiment and not its size. All live answers are corrupted after options.RoundCount rounds.
func (p *population) recordRounds(ctx context.Context, cluster *localcluster.Cluster, random *rand.Rand, options Options, progress io.Writer) (*recording, error) {
	if err := p.connectInitialMembers(ctx); err != nil {
		return nil, fmt.Errorf("connect a member: %w", err)
	}
	source, err := newObserver(cluster)
	defer source.close()
	if err != nil {
		return nil, err
	}
	var workers sync.WaitGroup
	defer workers.Wait()
	followContext, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	watchdog := time.AfterFunc(stepTimeout, func() { cancel(fmt.Errorf("no round was recorded for %v", stepTimeout)) })
	defer watchdog.Stop()
	pending, scanned := make(chan chan *observation, maxPendingRoundCount), make(chan *observation, 1)
	defer close(scanned)
	recorded := &recording{members: p}
	workers.Go(func() {
		defer close(pending)
		cancel(source.followRounds(followContext, pending))
	})
	workers.Go(func() {
		for observed := range scanned {
			recorded.scanInputs(observed)
		}
	})

	defer p.tap.isCorrupting.Store(false)
	roundCount := options.countAllRounds()
	var lastErr error
	for done := range pending {
		observed := <-done
		if observed.err != nil {
			recorded.LostRoundCount, lastErr = recorded.LostRoundCount+1, observed.err
			continue
		}
		watchdog.Reset(stepTimeout)
		if observed.isScanned {
			scanned <- observed
		}
		if err := recorded.addRound(cluster.Network, observed); err != nil || len(recorded.rounds) == roundCount {
			recorded.CorruptedLiveRecordShare = p.takeLiveRecordShare()
			return recorded, err
		}
		if len(recorded.rounds) == options.RoundCount {
			recorded.LiveRecordShare = p.takeLiveRecordShare()
			p.tap.isCorrupting.Store(true)
		}
		sentCount, err := p.advanceMembers(ctx, random, len(recorded.rounds))
		if err != nil {
			return nil, err
		}
		if recorded.SentCount += sentCount; len(recorded.rounds)%progressPeriodRounds == 0 {
			fmt.Fprintf(progress, "Recorded %d of %d rounds: %d onions, %d messages read\n", len(recorded.rounds), roundCount, recorded.OnionCount, recorded.ReadCount)
		}
	}
	return nil, errors.Join(context.Cause(followContext), lastErr)
}

// takeLiveRecordShare covers the records since its previous call.
func (p *population) takeLiveRecordShare() float64 {
	return float64(p.liveRecordCount.Swap(0)) / float64(max(p.recordCount.Swap(0), 1))
}

func (r *recording) addRound(network *directory.Network, observed *observation) error {
	round := recordedRound{number: observed.round, hintCounts: observed.hintCounts}
	for _, lane := range observed.inputs[0] {
		round.submissions = append(round.submissions, r.parseSubmissions(lane)...)
		r.OnionCount += len(lane.Elements)
	}
	for _, part := range observed.inputs[directory.Mailbox-directory.Entry] {
		for _, element := range part.Elements {
			parsed, err := network.OnionLayout.ParseOperation(element[dataflow.InputIndexSize:][:network.OnionLayout.OperationSize()])
			if err != nil {
				return err
			}
			if parsed.Kind != onion.OperationQuery {
				round.operations = append(round.operations, operation{parsed.Address, parsed.Kind == onion.OperationWrite, parsed.Bucket})
			}
		}
	}
	r.rounds, r.ReadCount = append(r.rounds, round), int(r.members.readCount.Load())
	if observed.isOverloaded {
		r.OverloadedRoundCount++
	}

	traffic := r.members.backgroundMember.GetTraffic()
	if elapsed := round.number - r.rounds[0].number; elapsed == 0 {
		r.initialBackgroundBytes = traffic.SentBytes + traffic.ReceivedBytes
	} else if elapsed%network.Schedule.BackgroundRounds == 0 {
		r.BackgroundBytesPerRound = float64(traffic.SentBytes+traffic.ReceivedBytes-r.initialBackgroundBytes) / float64(elapsed)
	}
	r.ElapsedRoundCount = int(round.number-r.rounds[0].number) + 1
	return nil
}

func (r *recording) parseSubmissions(lane dataflow.Part) (submissions []submission) {
	for index, element := range lane.Elements {
		member, isScheduled := r.members.indexByKey[[memberKeySize]byte(element)]
		if !isScheduled {
			continue
		}
		if len(submissions) == 0 || submissions[len(submissions)-1].member != member {
			submissions = append(submissions, submission{member: member, position: float32(index) / float32(len(lane.Elements))})
		}
		submissions[len(submissions)-1].slotCount++
	}
	return submissions
}

// scanInputs searches every operator's input for the values by which the entry knows an onion's
// sender: the member key, the tag, both halves of the signature, and the first layer's enc.
func (r *recording) scanInputs(observed *observation) {
	identifiers := newScanner()
	for _, lane := range observed.inputs[0] {
		for _, element := range lane.Elements {
			for offset := 0; offset <= memberKeySize+memberlink.SlotHeaderSize; offset += memberKeySize {
				identifiers.addPattern(element[offset:], "identifier")
			}
		}
	}
	for index, parts := range observed.inputs {
		scan := &r.identifiers[index]
		scan.Operator = directory.FormatOperator(directory.Operators[index])
		for _, part := range parts {
			for _, element := range part.Elements {
				if scan.InputCount++; identifiers.findPattern(element) != "" {
					scan.IdentifiedCount++
				}
			}
		}
	}
}

// entryView is all that an analysis by the entry may use. Its outer slices are by round index.
type entryView struct {
	submissions [][]submission
	hintCounts  [][]int
	// buckets is by member. The entry reads it from each IndexRequest.
	buckets []int
	// lagWeights is the weight of each number of rounds from one member's action to its partner's.
	lagWeights []float32
}

// selectRounds returns a recording of the round indexes from start to end-1, for the methods that build views.
func (r *recording) selectRounds(start, end int) *recording {
	return &recording{members: r.members, rounds: r.rounds[start:end]}
}

func (r *recording) buildEntryView() *entryView {
	// A reply follows a message by 1 to 3 rounds.
	view := &entryView{lagWeights: []float32{0, 1, 1, 1}}
	for _, round := range r.rounds {
		view.submissions, view.hintCounts = append(view.submissions, round.submissions), append(view.hintCounts, round.hintCounts)
	}
	bucketBits := uint32(bits.TrailingZeros(uint(len(view.hintCounts[0]))))
	for _, current := range r.members.members {
		view.buckets = append(view.buckets, int(directory.BucketOf(current.bucketValue, bucketBits)))
	}
	return view
}

// buildViewWithoutCover returns what the entry would have seen without cover slots and dummy hints.
func (r *recording) buildViewWithoutCover() *entryView {
	view := r.buildEntryView()
	for roundIndex, round := range r.rounds {
		view.submissions[roundIndex], view.hintCounts[roundIndex] = nil, make([]int, len(round.hintCounts))
		for _, submitted := range round.submissions {
			if r.members.members[submitted.member].realRounds[round.number] {
				view.submissions[roundIndex] = append(view.submissions[roundIndex], submission{member: submitted.member, slotCount: 1})
			}
		}
		for _, performed := range round.operations {
			if performed.isWrite && uint64(performed.bucket) < uint64(len(round.hintCounts)) {
				view.hintCounts[roundIndex][performed.bucket]++
			}
		}
	}
	return view
}
