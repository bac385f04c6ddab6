package mailbox_test

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"flag"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"google.golang.org/grpc"

	"hushmarket.example/hush/internal/base/parallel"
	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/role/mailbox/mailboxtest"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

// The classes of generated addresses.
const (
	chatClass = iota
	groupClass
	reportClass
	answerClass
	missingClass
)

func deriveAddress(class byte, number int) [onion.AddressSize]byte {
	return sha256.Sum256(binary.BigEndian.AppendUint64([]byte{class}, uint64(number)))
}

// loadGenerator builds the exit's output, one round at a time.
type loadGenerator struct {
	layout onion.Layout
	source *rand.ChaCha8
	random *rand.Rand

	parts          dataflow.Parts
	operationCount int
	// hitCount is the number of operations whose results must hold a record.
	hitCount int
}

func newLoadGenerator(layout onion.Layout) *loadGenerator {
	source := rand.NewChaCha8([32]byte{})
	return &loadGenerator{layout: layout, source: source, random: rand.New(source)}
}

func (g *loadGenerator) startRound() {
	g.parts, g.operationCount, g.hitCount = make(dataflow.Parts, mailboxtest.ExitPartitionCount), 0, 0
}

func (g *loadGenerator) addOperation(operation onion.Operation, trailer []byte, isHit bool) {
	size := dataflow.InputIndexSize + g.layout.OperationSize()
	element, part := make([]byte, size, size+len(trailer)), &g.parts[g.operationCount%len(g.parts)]
	binary.BigEndian.PutUint32(element, uint32(g.operationCount))
	testutil.PanicOnError(g.layout.EncodeOperation(element[dataflow.InputIndexSize:], &operation))
	part.Elements = append(part.Elements, append(element, trailer...))
	if g.operationCount++; isHit {
		g.hitCount++
	}
}

func (g *loadGenerator) generateBytes(size int) []byte {
	generated := make([]byte, size)
	_, _ = g.source.Read(generated)
	return generated
}

func (g *loadGenerator) addWrite(address [onion.AddressSize]byte, bucket uint32, bodyPrefix ...byte) {
	body := g.generateBytes(g.layout.RecordBodySize)
	write := onion.Operation{Kind: onion.OperationWrite, Address: address, WriteID: [16]byte(body), Bucket: bucket, Hint: [onion.HintSize]byte(body), Body: body}
	copy(body, bodyPrefix)
	g.addOperation(write, g.generateBytes(g.layout.TrailerSize), true)
}

func (g *loadGenerator) addRead(address [onion.AddressSize]byte, startIndex uint64, isHit bool) {
	g.addOperation(onion.Operation{Kind: onion.OperationRead, Address: address, StartIndex: startIndex}, nil, isHit)
}

func (g *loadGenerator) checkResults(b *testing.B, results dataflow.Parts) {
	resultCount, hitCount := 0, 0
	for _, part := range results {
		for _, element := range part.Elements {
			if resultCount++; len(element) > g.layout.TrailerSize {
				hitCount++
			}
		}
	}
	if resultCount != g.operationCount || hitCount != g.hitCount {
		b.Fatalf("%d of %d results hold a record, expected %d of %d", hitCount, resultCount, g.hitCount, g.operationCount)
	}
}

var (
	burstInterval    = flag.Duration("interval", 500*time.Millisecond, "the time between the rounds of BenchmarkBurst")
	burstBucketBits  = flag.Uint("bucket-bits", 8, "BenchmarkBurst has the load of this many bits of the network's 256 buckets")
	burstSegmentMode = flag.String("segments", "early", "when BenchmarkBurst asks for segments: early, after the decision (late), or never")
)

// A 500 ms round of the burst: 8,000 messages and 2,000 reports a second.
const (
	burstMessageCount = 4000
	burstReportCount  = 1000
	fragmentCount     = 3
)

// burstGenerator remembers the messages, so that it can read them.
type burstGenerator struct {
	*loadGenerator
	// bucketCount, out of 256, scales the load.
	bucketCount  int
	recordCounts map[[onion.AddressSize]byte]uint64
	messages     []messageLocation
}

type messageLocation struct {
	address [onion.AddressSize]byte
	index   uint64
}

// generateRound writes 50% of the messages to new mailboxes, 45% to earlier ones and 5% to 100 skewed groups. Each
// report has a fragment in three consecutive rounds, and two probes of its answer address.
func (g *burstGenerator) generateRound(round int) {
	g.startRound()
	messageCount, reportCount := burstMessageCount*g.bucketCount/256, g.countReports()
	if round > 0 {
		g.addRealisticReads(messageCount, len(g.messages), func(number int) messageLocation { return g.messages[number] })
	}
	for range messageCount {
		address := deriveAddress(chatClass, len(g.messages))
		if percentile := g.random.IntN(100); percentile < 5 {
			address = deriveAddress(groupClass, g.random.IntN(1+g.random.IntN(100)))
		} else if percentile < 50 {
			address = deriveAddress(chatClass, g.random.IntN(len(g.messages)+1))
		}
		g.addWrite(address, g.random.Uint32N(uint32(g.bucketCount)))
		g.messages = append(g.messages, messageLocation{address, g.recordCounts[address]})
		g.recordCounts[address]++
	}
	for number := round * reportCount; number < (round+1)*reportCount; number++ {
		for fragment := range fragmentCount {
			g.addWrite(deriveAddress(reportClass, number-fragment*reportCount), onion.BucketReport, 1, byte(fragment), fragmentCount)
		}
		g.addRead(deriveAddress(answerClass, number), 0, true)
		g.addRead(deriveAddress(answerClass, number+reportCount), 0, false)
	}
}

// addRealisticReads reads the last three rounds' messages (85%), any earlier ones (10%) and empty mailboxes (5%).
func (g *loadGenerator) addRealisticReads(readCount, storedCount int, locate func(number int) messageLocation) {
	for range readCount {
		percentile, maxAge := g.random.IntN(100), storedCount
		if percentile < 5 {
			g.addRead(deriveAddress(missingClass, g.random.Int()), 0, false)
			continue
		} else if percentile >= 15 {
			maxAge = min(storedCount, 3*readCount)
		}
		message := locate(storedCount - 1 - g.random.IntN(maxAge))
		g.addRead(message.address, message.index, true)
	}
}

func (g *burstGenerator) countReports() int { return burstReportCount * g.bucketCount / 256 }

func (g *burstGenerator) generateAnswers(round int) *hushpb.WriteAnswersRequest {
	request := new(hushpb.WriteAnswersRequest)
	for number := range g.countReports() {
		address, body := deriveAddress(answerClass, round*g.countReports()+number), g.generateBytes(g.layout.RecordBodySize)
		request.Answers = append(request.Answers, &hushpb.AnswerRecord{Address: address[:], WriteId: body[:onion.WriteIDSize], Body: body})
	}
	return request
}

// BenchmarkBurst runs the whole burst in real time on one replicated shard. An op is a round.
func BenchmarkBurst(b *testing.B) {
	h := startHarnessWithBuckets(b, 1, uint32(*burstBucketBits))
	h.runRounds(1)
	generator := &burstGenerator{loadGenerator: newLoadGenerator(h.Layout), bucketCount: 1 << h.bucketBits, recordCounts: map[[onion.AddressSize]byte]uint64{}}
	process := prometheus.NewRegistry()
	process.MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	sumStageSeconds := func() (seconds float64) {
		for _, gatherer := range h.chain.gatherers {
			seconds += sumMetric(b, gatherer, "hush_mailbox_step_duration_seconds", "stage")
		}
		return seconds
	}
	var stageSeconds, indexSeconds, resultSeconds, segmentSeconds []float64
	var segmentBytes int
	ticks, startCPUSeconds := time.Tick(*burstInterval), sumMetric(b, process, "process_cpu_seconds_total", "")
	for round := 0; b.Loop(); round++ {
		generator.generateRound(round)
		answers, parts := generator.generateAnswers(round), generator.parts
		callMailbox(h, directory.Moderation, role.ControlGroup, func(ctx context.Context, connection grpc.ClientConnInterface) (any, error) {
			return hushrpc.NewMailboxAnswersClient(connection).WriteAnswers(ctx, answers)
		})
		startStageSeconds, getStartTime := sumStageSeconds(), sync.OnceValue(time.Now)
		<-ticks
		// The chain takes a while, in which the entry's requests reach the shard.
		isOutputReady := make(chan struct{})
		plan := h.publishPlan(func(_ context.Context, _ *hushpb.RoundPlan, partition uint32) (dataflow.Output, error) {
			<-isOutputReady
			getStartTime()
			return parts[partition:], nil
		})
		if *burstSegmentMode == "early" {
			h.waitForSegments = h.startSegmentFetch(plan)
		}
		time.AfterFunc(2*h.Network.RoundInterval, func() { close(isOutputReady) })
		h.waitForDecision(plan, true)
		decisionTime, results := time.Now(), make(dataflow.Parts, len(parts))
		if *burstSegmentMode == "late" {
			h.waitForSegments = h.startSegmentFetch(plan)
		}
		parallel.RunTasks(len(results), func(partition int) {
			task := dataflow.Task{Operator: directory.Mailbox, Stage: dataflow.Results, Partition: 1}
			results[partition] = testutil.RequireValue(h.chain.getWrapEngine(uint32(partition)).Fetch(h.ctx, plan, task, &hushpb.Selector{Index: uint32(partition)}))
		})
		resultSeconds = append(resultSeconds, time.Since(decisionTime).Seconds())
		indexSeconds = append(indexSeconds, decisionTime.Sub(getStartTime()).Seconds())
		stageSeconds = append(stageSeconds, sumStageSeconds()-startStageSeconds)
		generator.checkResults(b, results)
		if *burstSegmentMode != "never" {
			published := testutil.RequireValue(h.waitForSegments())
			segmentSeconds = append(segmentSeconds, published.arrivalTime.Sub(getStartTime()).Seconds())
			for _, segment := range published.segments {
				segmentBytes += len(segment.Rows) + len(segment.Hints)
			}
		}
	}
	if len(segmentSeconds) > 0 {
		reportPercentiles(b, "output-to-segments", segmentSeconds)
		b.ReportMetric(float64(segmentBytes)/float64(b.N)/1e6, "segment-MB/op")
	}
	b.ReportMetric((sumMetric(b, process, "process_cpu_seconds_total", "")-startCPUSeconds)/(float64(b.N)*burstInterval.Seconds()), "cores")
	reportPercentiles(b, "stage", stageSeconds)
	reportPercentiles(b, "output-to-indexes", indexSeconds)
	reportPercentiles(b, "decision-to-results", resultSeconds)
}

// sumMetric returns the value of a counter or a gauge, or the sum of a histogram's samples.
func sumMetric(tb testing.TB, gatherer prometheus.Gatherer, name, labelValue string) (sum float64) {
	families, err := gatherer.Gather()
	testutil.RequireNoError(tb, err)
	for _, family := range families {
		for _, metric := range family.Metric {
			if family.GetName() == name && (len(metric.Label) == 0 || metric.Label[0].GetValue() == labelValue) {
				sum += metric.Counter.GetValue() + metric.Gauge.GetValue() + metric.Histogram.GetSampleSum()
			}
		}
	}
	return sum
}

func reportPercentiles(b *testing.B, name string, seconds []float64) {
	slices.Sort(seconds)
	for suffix, percentile := range map[string]int{"p50": 50, "p99": 99, "max": 100} {
		b.ReportMetric(1000*seconds[(len(seconds)-1)*percentile/100], "ms-"+name+"-"+suffix)
	}
}
