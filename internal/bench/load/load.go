// Package load runs the simulated members of one slice of a workload, and records all that they send
// and get back. Each is a client.Client with its own keys, certificate and TLS connection. The package
// judges no answer: that is done from the history.
//
// A run calls SetUp, RampUp, Generate, Drain and Close, in that order.
package load

import (
	"context"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/base/parallel"
	"hushmarket.example/hush/internal/bench/history"
	"hushmarket.example/hush/internal/bench/workload"
	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/protocol/directory"
)

const (
	// connectConcurrency bounds the members that are joining, or connecting, at one time in all
	// slices, and maxSliceConcurrency those in one.
	connectConcurrency  = 2048
	maxSliceConcurrency = 256
	pollInterval        = 20 * time.Millisecond
	// After unboostedDrainTime, which no latency target exceeds, any member with a queue is boosted.
	unboostedDrainTime = 10 * time.Second
	// After lowDataDrainTime, or half of drain_timeout if that is less, a member who still has downloads leaves client.DataLow.
	lowDataDrainTime = 2 * time.Minute
)

// Config describes a Generator.
type Config struct {
	Plan       *workload.Plan
	Network    *directory.Network
	InviteCode string
	History    *history.Writer
	Shared     *session.Shared
	// DownloadAddress, if not empty, is that of ServeDownloads on another host.
	DownloadAddress string
}

// Generator is the population of one slice.
type Generator struct {
	Config
	// members parallels Plan.Members.
	members  []*member
	flooders []*flooder
	evidence evidencePool
	// conversationIDs maps a conversationKey to the ID that the clients use, and conversationKeys is its inverse.
	conversationIDs, conversationKeys sync.Map
	// reportedMessages is the set of the numbers of the messages that have a genuine report.
	reportedMessages sync.Map
	// photos maps the number of each message that has one to its *photo.
	photos sync.Map
	// modifications is the set of each modificationKey that has been started.
	modifications sync.Map
	// decisions is the set of decisions that have been recorded.
	decisions sync.Map
	// indexRound is the newest round for which an index has been recorded.
	indexRound atomic.Uint64
	// profileDirectories is the set of paths that Close removes.
	profileDirectories sync.Map

	// lifetime is the context of the members' connections.
	lifetime    context.Context
	stopMembers context.CancelFunc
	running     sync.WaitGroup
	workers     *parallel.Pool

	joinedCount, introducedCount, connectedCount, onionCount atomic.Int64
	sentCount, readCount, reportCount, verdictCount          atomic.Int64
	// unsentCount is the number of scheduled messages and modifications that no client has accepted yet.
	unsentCount atomic.Int64
	// transferCount is the number of photos that are being uploaded or downloaded.
	transferCount atomic.Int64
}

// New returns a Generator without members.
func New(config Config) *Generator {
	generator := &Generator{Config: config, workers: parallel.NewPool()}
	generator.lifetime, generator.stopMembers = context.WithCancel(context.Background())
	return generator
}

// startJob runs job concurrently. Close waits for it.
func (g *Generator) startJob(job func()) {
	g.running.Add(1)
	g.workers.StartJob(func() {
		defer g.running.Done()
		job()
	})
}

// Close disconnects all members. No event is recorded after it returns.
func (g *Generator) Close() {
	g.stopMembers()
	g.running.Wait()
	for path := range g.profileDirectories.Range {
		_ = os.RemoveAll(path.(string)) // It is in the temporary directory.
	}
}

// FormatProgress returns one line of counters.
func (g *Generator) FormatProgress() string {
	if g.sentCount.Load()+g.reportCount.Load() == 0 {
		return fmt.Sprintf("%d joined, %d of %d contacts made, %d connected, %d onions saved",
			g.joinedCount.Load(), g.introducedCount.Load(), len(g.Plan.Contacts), g.connectedCount.Load(), g.onionCount.Load())
	}
	return fmt.Sprintf("%d of %d sent, %d read, %d of %d reports answered, %d transfers unfinished, %d onions saved",
		g.sentCount.Load(), len(g.Plan.Sends), g.readCount.Load(), g.verdictCount.Load(), g.reportCount.Load(), g.transferCount.Load(), g.onionCount.Load())
}

// Generate offers the load of the warm-up, which precedes start, and of the phases. The load is
// open-loop: nothing is sent later because an earlier answer is slow.
func (g *Generator) Generate(ctx context.Context, start time.Time) error {
	var group errgroup.Group
	group.Go(func() error { return g.generateMessages(ctx, start) })
	group.Go(func() error { return g.generateOpens(ctx, start) })
	group.Go(func() error { return g.generateActions(ctx, start) })
	group.Go(func() error { return g.generateFlood(ctx, start) })
	group.Go(func() error { return g.boostMembers(ctx, start) })
	group.Go(func() error { return g.measureTraffic(ctx, start) })
	return group.Wait()
}

func (g *Generator) generateMessages(ctx context.Context, start time.Time) error {
	for index, send := range g.Plan.Sends {
		scheduled := start.Add(send.At)
		if err := notify.Sleep(ctx, time.Until(scheduled)); err != nil {
			return err
		}
		g.members[send.Sender].startSend(index, scheduled)
	}
	return nil
}

func (g *Generator) boostMembers(ctx context.Context, start time.Time) error {
	for _, member := range g.members {
		if member.presence == workload.PresenceForeground && g.Plan.Workload.Members.IsWarmupBoosted {
			member.boostClient(time.Until(start))
		}
	}
	random := g.Plan.Workload.NewRandom("boosts", g.Plan.Slice.Index)
	for _, phase := range g.Plan.Workload.Phases {
		if err := notify.Sleep(ctx, time.Until(start)); err != nil {
			return err
		}
		for _, member := range g.members {
			if member.presence == workload.PresenceForeground && random.Float64() < phase.BoostedShare {
				member.boostClient(time.Duration(phase.Duration))
			}
		}
		start = start.Add(time.Duration(phase.Duration))
	}
	return nil
}

func (g *Generator) measureTraffic(ctx context.Context, start time.Time) error {
	if err := notify.Sleep(ctx, time.Until(start)); err != nil {
		return err
	}
	initialSizes := make([]uint64, len(g.members))
	for index, member := range g.members {
		initialSizes[index] = member.countBytes()
	}
	if err := notify.Sleep(ctx, time.Until(start.Add(g.Plan.Workload.SumDurations()))); err != nil {
		return err
	}
	for index, member := range g.members {
		if member.presence != workload.PresenceOffline && member.presence != workload.PresencePhone {
			member.recordEvent(history.Event{Type: history.TypeTraffic, Size: member.countBytes() - initialSizes[index]})
		}
	}
	return nil
}

// Drain waits for the online members' outstanding answers and transfers, and then connects the offline members until
// they have theirs. It returns early when ctx ends.
func (g *Generator) Drain(ctx context.Context) {
	defer time.AfterFunc(unboostedDrainTime, g.boostBackloggedMembers).Stop()
	defer time.AfterFunc(min(lowDataDrainTime, time.Duration(g.Plan.Workload.DrainTimeout)/2), g.accelerateDownloads).Stop()
	defer g.recordPhoneTraffic()
	g.openWaitingPhones()
	if g.Plan.Workload.KeepHistories {
		g.drainUntilIdle(ctx)
		return
	}
	var online []*participant
	var offline []*member
	for _, member := range g.members {
		if member.presence == workload.PresenceOffline {
			offline = append(offline, member)
			continue
		}
		online = append(online, &member.participant)
	}
	for _, flooder := range g.flooders {
		online = append(online, &flooder.participant)
	}
	for _, participant := range online {
		participant.waitForAnswers(ctx)
	}

	// The members who are catching up, at 16 slots each, add at most half of the online members' load.
	var group errgroup.Group
	group.SetLimit(max(len(online)/16, 16))
	for _, member := range offline {
		if member.isAwaitingAnswers() && ctx.Err() == nil {
			group.Go(func() error {
				disconnect := member.startConnection(func(ctx context.Context) error { return member.runClient(ctx, member.client) })
				defer disconnect()
				member.waitForAnswers(ctx)
				return nil
			})
		}
	}
	_ = group.Wait() // No goroutine returns an error.
}

func (g *Generator) boostBackloggedMembers() {
	for index, member := range g.members {
		// A boost would shorten an open that is still being timed.
		if member.presence != workload.PresenceOffline && !g.isLastOpenTimed(index) && member.outstandingCount.Load() > 1 {
			member.boostClient(time.Duration(g.Plan.Workload.DrainTimeout))
		}
	}
}

func (g *Generator) accelerateDownloads() {
	for _, member := range g.members {
		if member.downloadCount.Load() > 0 {
			member.recordError("leave low data", member.callClient(func(c *client.Client) error { return c.SetDataUsage(client.DataNormal) }))
		}
	}
}

func (g *Generator) recordIndex(lastRound uint64) {
	for held := g.indexRound.Load(); held < lastRound; held = g.indexRound.Load() {
		if g.indexRound.CompareAndSwap(held, lastRound) {
			g.History.RecordEvent(history.Event{Type: history.TypeIndex, Round: lastRound})
		}
	}
}

func (g *Generator) recordDecision(round, previousRound uint64, isCommitted bool) {
	type decision struct {
		round, previousRound uint64
		isCommitted          bool
	}
	if _, isRecorded := g.decisions.LoadOrStore(decision{round, previousRound, isCommitted}, nil); !isRecorded {
		g.History.RecordEvent(history.Event{Type: history.TypeDecision, Round: round, PreviousRound: previousRound, IsCommitted: isCommitted})
	}
}
