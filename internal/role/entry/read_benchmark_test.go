package entry_test

import (
	"flag"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"hushmarket.example/hush/internal/base/parallel"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

var benchmarkMemberCount = flag.Int("members", 1000, "members of BenchmarkWritesBesideReads")

// BenchmarkWritesBesideReads runs one round for each iteration, in which every member sends one write and some reads of a
// full page. It times both answers from the round's close, and a missing one counts as an hour. All 21 nodes share the
// process's cores, so a read at one hop also competes with the writes at the others. Use -benchtime Nx.
func BenchmarkWritesBesideReads(b *testing.B) {
	// The first rounds open connections, and raise the read capacity from its initial value.
	const warmUpRoundCount = 6
	cluster := startCluster(b, 1, directory.DefaultRoundInterval)
	read, writer := onion.Operation{Kind: onion.OperationReadNewest, Address: generateAddress()}, newMember(b, cluster, 1).connectNode("hop1-1")
	for number := range byte(3) {
		writer.appendRecord(read.Address, number)
	}
	links := make([]*testLink, *benchmarkMemberCount)
	for index := range links {
		links[index] = newMember(b, cluster, 1).connectNode(firstShard[index%len(firstShard)])
	}
	for _, readCount := range []int{0, 1, 4, 0} { // The repetition shows the effect of the order.
		b.Run(fmt.Sprint("reads=", readCount), func(b *testing.B) {
			roundCount := warmUpRoundCount + b.N
			frames, firstRound := buildFutureFrames(links, roundCount, slices.Repeat([]onion.Operation{read}, readCount))
			var running sync.WaitGroup
			writeTimes, readTimes := make([]time.Duration, len(links)*b.N), make([]time.Duration, len(links)*b.N)
			for index, link := range links {
				running.Go(func() {
					lead := cluster.Network.RoundInterval / 3 * time.Duration(len(links)+index) / time.Duration(2*len(links))
					for offset, frame := range frames[index] {
						time.Sleep(time.Until(cluster.Network.CloseTime(firstRound + uint64(offset)).Add(-lead)))
						link.sendFrame(frame)
					}
				})
				running.Go(func() {
					allWriteTimes, allReadTimes := make([]time.Duration, roundCount), make([]time.Duration, roundCount)
					link.timeAnswers(firstRound, readCount, allWriteTimes, allReadTimes)
					copy(writeTimes[index*b.N:], allWriteTimes[warmUpRoundCount:])
					copy(readTimes[index*b.N:], allReadTimes[warmUpRoundCount:])
				})
			}
			running.Wait()
			reportPercentiles(b, "write", writeTimes)
			if readCount > 0 {
				reportPercentiles(b, "read", readTimes)
			}
			b.ReportMetric(0, "ns/op")
		})
	}
}

// buildFutureFrames returns each link's frames for roundCount rounds, the first of which has not opened yet.
func buildFutureFrames(links []*testLink, roundCount int, reads []onion.Operation) (frames [][]*hushpb.ClientFrame, firstRound uint64) {
	network := links[0].cluster.Network
	for allowance := time.Second; time.Now().After(network.OpenTime(firstRound)); {
		start := time.Now()
		frames, firstRound = make([][]*hushpb.ClientFrame, len(links)), network.RoundAt(start.Add(allowance))+1
		parallel.RunTasks(len(links), func(index int) {
			for round := firstRound; round < firstRound+uint64(roundCount); round++ {
				submission := links[index].buildSubmission(round, 1).Submission
				frame := &hushpb.ClientFrame{Frame: &hushpb.ClientFrame_Submission{Submission: submission}}
				if len(reads) > 0 {
					frame.Reads = links[index].buildReads(round, reads...).LaneSubmission
				}
				frames[index] = append(frames[index], frame)
			}
		})
		allowance = time.Since(start)*3/2 + time.Second
	}
	return frames, firstRound
}

// timeAnswers sets one element of writeTimes and of readTimes for each round from firstRound.
func (l *testLink) timeAnswers(firstRound uint64, readCount int, writeTimes, readTimes []time.Duration) {
	network := l.cluster.Network
	pageSize := l.getDirectory(firstRound).GetLayout(onion.ClassRead).ReplySize()
	testutil.PanicOnError(l.conn.SetReadDeadline(network.CloseTime(firstRound + uint64(len(writeTimes))).Add(time.Minute)))
	for pendingCount := len(writeTimes) * (1 + min(readCount, 1)); pendingCount > 0; {
		var frame hushpb.ServerFrame
		testutil.PanicOnError(l.conn.ReadFrame(&frame))
		recordAnswer := func(times []time.Duration, round uint64, isComplete bool) {
			if pendingCount, times[round-firstRound] = pendingCount-1, time.Hour; isComplete {
				times[round-firstRound] = time.Since(network.CloseTime(round))
			}
		}
		switch {
		case frame.Replies != nil:
			recordAnswer(writeTimes, frame.Replies.Round, len(frame.Replies.Data) > 0)
		case frame.Refusal != nil:
			recordAnswer(writeTimes, frame.Refusal.Round, false)
		case frame.Pages != nil:
			recordAnswer(readTimes, frame.Pages.Round, len(frame.Pages.Data) == readCount*pageSize)
		}
	}
}

func reportPercentiles(b *testing.B, name string, times []time.Duration) {
	slices.Sort(times)
	b.ReportMetric(times[len(times)/2].Seconds()*1000, name+"-p50-ms")
	b.ReportMetric(times[len(times)*99/100].Seconds()*1000, name+"-p99-ms")
}
