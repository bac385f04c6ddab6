package liverows

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/live"
	"hushmarket.example/hush/internal/testutil"
)

// This file models one reader's queues, on the real matching, selection and ClaimRecord. Every answer is valid and
// arrives in its round. The mix has one slot, whose page arrives with the next answer. That slot is filled before the
// index of the newest round has arrived.

const (
	modelRoundsPerSecond = 2
	// modelOtherRowCount is about the size of a bucket's segment in a burst.
	modelOtherRowCount = 32
	modelPageSize      = 3
)

type modelChannel struct {
	number byte
	// writeRounds and isRead have an element for each record.
	writeRounds []uint64
	isRead      []bool
	progress    Progress
}

func (c *modelChannel) FindMailbox(uint64) Mailbox {
	return Mailbox{Address: [32]byte{c.number}, LastRound: math.MaxUint64}
}

// modelLoad gives the mean records per second of each channel. The first floodCount channels are not measured.
type modelLoad struct {
	name       string
	rates      []float64
	floodCount int
	// burstSize records go to the first channel in the first round.
	burstSize int
}

var (
	inboxLoad      = modelLoad{name: "20 contacts, 6 per second", rates: slices.Repeat([]float64{0.3}, 20)}
	fullInboxLoad  = modelLoad{name: "20 contacts, 10 per second", rates: slices.Repeat([]float64{0.5}, 20)}
	floodLoad      = modelLoad{name: "2 per second beside a flood", rates: []float64{48, 1, 0.5, 0.5}, floodCount: 1}
	manyFloodsLoad = modelLoad{name: "1 per second beside 5 floods", rates: []float64{8, 8, 8, 8, 8, 1}, floodCount: 5}
	meetingsLoad   = modelLoad{name: "4 groups, 12 per second", rates: slices.Repeat([]float64{3}, 4)}
	meetingLoad    = modelLoad{name: "a group, 12 per second", rates: []float64{12}}
	modelLoads     = []modelLoad{meetingsLoad, meetingLoad, inboxLoad, fullInboxLoad, floodLoad, manyFloodsLoad, {name: "a group, 5 per second", rates: []float64{5}}, {name: "a group, 9 per second", rates: []float64{9}}, {name: "37 at once", rates: []float64{0}, burstSize: 37}}
)

// A modelPolicy chooses a query's rows after the table has been matched.
type modelPolicy func(*Tracker, *Table) Selection

func buildRankPolicy(getRank func(*queue, *row) uint64) modelPolicy {
	return func(t *Tracker, table *Table) Selection {
		return t.selectRows(table, func(int) (*queue, *row) { return t.findLeastRow(getRank) })
	}
}

func rankByRound(_ *queue, r *row) uint64 { return r.round }

func selectByDefault(t *Tracker, table *Table) Selection { return t.selectRows(table, t.findNextRow) }

func selectNewestFirst(t *Tracker, table *Table) Selection {
	return t.selectRows(table, func(int) (owner *queue, newest *row) {
		for _, q := range t.queues {
			for _, r := range q.rows {
				if r.state == rowQueued && (newest == nil || r.round > newest.round) {
					owner, newest = q, r
				}
			}
		}
		return owner, newest
	})
}

// selectFromSubTables lets each slot select among a quarter of the rows, which makes a query a quarter as long.
func selectFromSubTables(t *Tracker, table *Table) Selection {
	var isTaken [live.SlotCount]bool
	return t.selectRows(table, func(int) (owner *queue, oldest *row) {
		for _, q := range t.queues {
			for _, r := range q.rows {
				if r.state == rowQueued && !isTaken[r.hint%live.SlotCount] && (oldest == nil || r.round < oldest.round) {
					owner, oldest = q, r
				}
			}
		}
		if oldest != nil {
			isTaken[oldest.hint%live.SlotCount] = true
		}
		return owner, oldest
	})
}

type modelResult struct {
	// delays holds the seconds from each record's round until it was consumed.
	delays       []float64
	mixReadCount int
}

func (r *modelResult) getPercentile(share float64) float64 {
	slices.Sort(r.delays)
	return r.delays[int(share*float64(len(r.delays)-1))]
}

func drawPoisson(random *rand.Rand, mean float64) (count int) {
	for elapsed := random.ExpFloat64(); elapsed < mean; elapsed += random.ExpFloat64() {
		count++
	}
	return count
}

// runModel runs runCount loads of 60 s, each until its measured channels are read.
func runModel(load modelLoad, policy modelPolicy, runCount int) (result modelResult) {
	const loadRoundCount = 60 * modelRoundsPerSecond
	for seed := range uint64(runCount) {
		random, tracker, table := rand.New(rand.NewPCG(seed, 0)), NewTracker(nil), new(Table)
		channels := make([]*modelChannel, len(load.rates))
		for index := range channels {
			channels[index] = &modelChannel{number: byte(index)}
			channels[index].progress = Progress{Channel: channels[index], LastRound: math.MaxUint64, FurtherCount: modelPageSize - 1}
			tracker.AddChannel(channels[index], false)
		}
		hasUnread := func(c *modelChannel) bool { return slices.Contains(c.isRead, false) }
		mixOrder := slices.Clone(channels)
		for round := uint64(1); round <= loadRoundCount || slices.ContainsFunc(channels[load.floodCount:], hasUnread); round++ {
			mixChannel, mixIndex := claimModelRecord(tracker, mixOrder, max(round, 2)-2)
			var hints [][]byte
			for index, c := range channels {
				count := 0
				if round <= loadRoundCount {
					count = drawPoisson(random, load.rates[index]/modelRoundsPerSecond)
				}
				if round == 1 && index == 0 {
					count += load.burstSize
				}
				for ordinal := range count {
					hint := live.DeriveHintKey(c.FindMailbox(round).Address).ComputeHint(round, ordinal)
					hints, c.writeRounds, c.isRead = append(hints, hint[:]), append(c.writeRounds, round), append(c.isRead, false)
				}
			}
			for len(hints) < modelOtherRowCount {
				hints = append(hints, []byte{0, 0, 0, byte(len(hints))})
			}
			slices.SortFunc(hints, bytes.Compare)
			testutil.PanicOnError(table.AddOffer(&hushpb.LiveOffer{Round: round, BucketSegments: []*hushpb.LiveHints{{Hints: slices.Concat(hints...)}}}, time.Time{}))
			tracker.matchTable(table)
			tracker.answeredRound.Store(round)
			selection := policy(tracker, table)
			for _, q := range tracker.queues {
				for _, r := range q.rows {
					if c := q.channel.(*modelChannel); slices.Contains(selection.rows[:], r) {
						first, _ := slices.BinarySearch(c.writeRounds, r.round)
						r.state = rowFinished
						c.addRecord(first+r.ordinal, r.round)
					}
				}
			}
			if mixChannel != nil {
				for index := mixIndex; index < min(mixIndex+modelPageSize, len(mixChannel.isRead)) && mixChannel.writeRounds[index] < round; index++ {
					mixChannel.addRecord(index, round-1)
				}
				mixOrder = append(slices.DeleteFunc(mixOrder, func(c *modelChannel) bool { return c == mixChannel }), mixChannel)
				if int(mixChannel.number) >= load.floodCount {
					result.mixReadCount++
				}
			}
			for index, c := range channels {
				for next := &c.progress.NextIndex; *next < uint64(len(c.isRead)) && c.isRead[*next]; *next++ {
					if index >= load.floodCount {
						result.delays = append(result.delays, float64(round-c.writeRounds[*next])/modelRoundsPerSecond)
					}
				}
				tracker.DismissRows(c.progress)
			}
		}
	}
	return result
}

func (c *modelChannel) addRecord(index int, countRound uint64) {
	if c.isRead[index] = true; countRound > c.progress.CountRound {
		recordCount, _ := slices.BinarySearch(c.writeRounds, countRound+1)
		c.progress.RecordCount, c.progress.CountRound = uint64(recordCount), countRound
	}
}

func claimModelRecord(tracker *Tracker, channels []*modelChannel, decidedRound uint64) (*modelChannel, int) {
	for _, c := range channels {
		for index := c.progress.NextIndex; index < min(uint64(len(c.isRead)), c.progress.NextIndex+64); index++ {
			hintRound := c.writeRounds[index]
			if index < c.progress.RecordCount {
				hintRound = 0
			} else if hintRound > decidedRound {
				break
			}
			if !c.isRead[index] && tracker.ClaimRecord(c.progress, index, hintRound, decidedRound) {
				return c, int(index)
			}
		}
	}
	return nil, 0
}

func TestQueueingDelays(t *testing.T) {
	for _, test := range []struct {
		load                    modelLoad
		maxSeconds, maxMixShare float64
	}{{inboxLoad, 1.5, 0.02}, {fullInboxLoad, 10, 0.2}, {floodLoad, 1, 0.02}, {manyFloodsLoad, 2, 0.05}, {meetingsLoad, 2, 0.15}, {meetingLoad, 2, 0.15}} {
		result := runModel(test.load, selectByDefault, 10)
		if delay, mixShare := result.getPercentile(0.99), float64(result.mixReadCount)/float64(len(result.delays)); delay > test.maxSeconds || mixShare > test.maxMixShare {
			t.Errorf("%s: the p99 delay is %v s and the mix read %.3f of the records, expected at most %v s and %v", test.load.name, delay, mixShare, test.maxSeconds, test.maxMixShare)
		}
	}
}

// BenchmarkQueueing compares the alternatives of journal/live-reads-client.md. Run it with -benchtime 1x.
func BenchmarkQueueing(b *testing.B) {
	runVariant := func(name string, policy modelPolicy) {
		for _, load := range modelLoads {
			b.Run(name+"/"+load.name, func(b *testing.B) {
				result := runModel(load, policy, 50)
				b.ReportMetric(result.getPercentile(0.5), "p50-s")
				b.ReportMetric(result.getPercentile(0.99), "p99-s")
				b.ReportMetric(result.getPercentile(1), "max-s")
				b.ReportMetric(100*float64(result.mixReadCount)/float64(len(result.delays)), "mix-%")
			})
		}
	}
	runVariant("default", selectByDefault)
	runVariant("turns", buildRankPolicy(rankByTurn))
	runVariant("oldest", buildRankPolicy(rankByRound))
	runVariant("half oldest", func(t *Tracker, table *Table) Selection {
		return t.selectRows(table, func(selectedCount int) (*queue, *row) {
			if selectedCount < live.SlotCount/2 {
				return t.findLeastRow(rankByRound)
			}
			return t.findLeastRow(rankByTurn)
		})
	})
	runVariant("newest", selectNewestFirst)
	runVariant("sub-tables", selectFromSubTables)
	defer func(limits live.Limits) { live.BucketLimits = limits }(live.BucketLimits)
	for _, rowCount := range []int{128, 256, 1024} {
		live.BucketLimits.WindowRowCount = rowCount
		runVariant(fmt.Sprint("window of ", rowCount), selectByDefault)
	}
}
