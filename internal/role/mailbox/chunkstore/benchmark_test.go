package chunkstore_test

import (
	"context"
	"errors"
	"flag"
	"math/rand/v2"
	"net"
	"os/exec"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/deploy/localcluster"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

// These benchmarks use a running network of processes, such as that of "hush cluster up". docs/attachments.md has the commands.
var (
	clusterDirectory = flag.String("cluster", "", "`directory` of a running local network")
	roundTrip        = flag.Duration("round-trip", 90*time.Millisecond, "round trip of the member's link, in BenchmarkPhoto and BenchmarkRestart")
	killedNode       = flag.String("kill", "", "`node` that BenchmarkPhoto kills after the first acknowledgement of each upload")
	hushPath         = flag.String("hush", "hush", "`path` of the command that restarts that node")
	chunkRate        = flag.Int("chunk-rate", 250, "chunks a second, in BenchmarkWritesBesideUploads and BenchmarkRestart")
	writerCount      = flag.Int("writers", 300, "members who write in every round, in BenchmarkWritesBesideUploads")
	phaseDuration    = flag.Duration("phase", 20*time.Second, "duration of each phase of BenchmarkWritesBesideUploads and BenchmarkRestart")
)

const photoSize = 150_000

func openCluster(b *testing.B, memberCount int) (_ *localcluster.Cluster, inviteCode string) {
	cluster, err := localcluster.Open(*clusterDirectory, localcluster.Options{})
	if err != nil {
		b.Fatalf("-cluster must name a running local network: %v", err)
	}
	return cluster, createInvite(b, testutil.RequireValue(cluster.LoadAdminCredential()), uint64(memberCount))
}

// durationList is safe for concurrent use.
type durationList struct {
	mutex  sync.Mutex
	values []time.Duration
}

func (l *durationList) addSince(start time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.values = append(l.values, time.Since(start))
}

func (l *durationList) reportPercentiles(b *testing.B, name string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	slices.Sort(l.values)
	b.ReportMetric(float64(l.values[len(l.values)/2].Milliseconds()), name+"-p50-ms")
	b.ReportMetric(float64(l.values[len(l.values)*99/100].Milliseconds()), name+"-p99-ms")
}

// delayConnections gives the later connections of shared the round trip of the flag.
func delayConnections(shared *session.Shared) {
	dial := shared.Dial
	shared.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		time.Sleep(*roundTrip) // TCP's handshake.
		connection, err := dial(ctx, address)
		if err != nil {
			return nil, err
		}
		return testutil.DelayConnection(connection, *roundTrip/2), nil
	}
}

// BenchmarkPhoto uploads a photo, and downloads it with both data settings, after the recipients' catch-ups have ended.
func BenchmarkPhoto(b *testing.B) {
	cluster, inviteCode := openCluster(b, 4)
	shared := session.NewShared()
	delayConnections(shared)
	joinMember := func() *testMember { return startMember(b, shared, inviteCode, time.Hour) }
	sender, normal, low := joinMember(), joinMember(), joinMember()
	low.SetLowData(true)
	time.Sleep(10 * time.Second)
	var uploads, normalDownloads, lowDownloads durationList
	var file *testFile
	for b.Loop() {
		file = generateFile(photoSize)
		start, isKilled := time.Now(), *killedNode == ""
		testutil.RequireNoError(b, sender.tryUpload(file, func(session.UploadProgress) error {
			if isKilled {
				return nil
			}
			isKilled = true
			return cluster.KillNode(*killedNode)
		}))
		if uploads.addSince(start); *killedNode != "" {
			testutil.RequireNoError(b, exec.Command(*hushPath, "cluster", "up", "--detach", "--dir", *clusterDirectory).Run())
		}
		file.messageRound = sender.sendMessage()
		time.Sleep(rand.N(sender.Store().Network.RoundInterval)) // For another phase of the round.
	}
	uploads.reportPercentiles(b, "upload")
	if *killedNode != "" {
		joinMember().requireDownload(file)
		return
	}
	var downloads sync.WaitGroup
	for recipient, durations := range map[*testMember]*durationList{normal: &normalDownloads, low: &lowDownloads} {
		downloads.Go(func() {
			defer durations.addSince(time.Now())
			if plaintext, err := recipient.tryDownload(file); err != nil || !slices.Equal(plaintext, file.plaintext) {
				b.Errorf("the download has %d bytes and error %v", len(plaintext), err)
			}
		})
	}
	downloads.Wait()
	b.ReportMetric(normalDownloads.values[0].Seconds(), "normal-s")
	b.ReportMetric(lowDownloads.values[0].Seconds(), "low-s")
}

// BenchmarkWritesBesideUploads alternates a phase without uploads and one with them, once in each iteration. It
// reports the time from a write round's close to the acknowledgement of each write. Uploads start at a fixed rate.
func BenchmarkWritesBesideUploads(b *testing.B) {
	const chunkCount = 12
	_, inviteCode := openCluster(b, *writerCount)
	shared, members := session.NewShared(), make([]*testMember, *writerCount)
	shared.SkipCatchUp(true)
	var alone, beside, uploads durationList
	var writes atomic.Pointer[durationList]
	writes.Store(new(durationList))
	for index := range members {
		member := startMember(b, shared, inviteCode, time.Hour)
		members[index] = member
		go func() {
			for round := member.writeRecord(); round != 0; round = member.writeRecord() {
				writes.Load().addSince(member.Store().Network.CloseTime(round))
			}
		}()
	}
	time.Sleep(5 * time.Second)
	uploadInterval, uploadCount := chunkCount*time.Second/time.Duration(*chunkRate), 0
	var last *testFile
	for b.Loop() {
		writes.Store(&alone)
		time.Sleep(*phaseDuration)
		writes.Store(&beside)
		var running sync.WaitGroup
		for start, end := time.Now(), time.Now().Add(*phaseDuration); start.Before(end); start = start.Add(uploadInterval) {
			time.Sleep(time.Until(start))
			member, file, scheduledTime := members[uploadCount%len(members)], generateFile(chunkCount*onion.ChunkSize), start
			uploadCount, last = uploadCount+1, file
			running.Go(func() {
				defer uploads.addSince(scheduledTime)
				if err := member.tryUpload(file, nil); err != nil {
					b.Error(err)
				}
			})
		}
		running.Wait()
	}
	writes.Store(new(durationList))
	last.messageRound = last.progress.LastRound + 1
	members[0].requireDownload(last)
	alone.reportPercentiles(b, "alone")
	beside.reportPercentiles(b, "beside")
	uploads.reportPercentiles(b, "upload")
	b.ReportMetric(float64(uploadCount*chunkCount), "chunks")
}

// BenchmarkRestart starts photo uploads at a fixed rate for three phases, each from a member of its own. Every node is killed
// for the second phase. It reports the time from their start to the end of the uploads that were then queued, and all of the
// members' sent bytes beyond their schedule, as a multiple of the chunks'. Run it with -benchtime 1x.
func BenchmarkRestart(b *testing.B) {
	const chunkCount = 12
	uploadInterval := chunkCount * time.Second / time.Duration(*chunkRate)
	members, shared := make([]*testMember, 3**phaseDuration/uploadInterval), session.NewShared()
	cluster, inviteCode := openCluster(b, len(members))
	shared.SkipCatchUp(true)
	delayConnections(shared)
	var running sync.WaitGroup
	for index := range members {
		time.Sleep(2 * time.Millisecond)
		running.Go(func() {
			members[index] = startMember(b, shared, inviteCode, time.Hour)
			members[index].SetLowData(true)
		})
	}
	running.Wait()
	sumSentBytes := func() (size float64) {
		for _, member := range members {
			size += float64(member.Traffic().SentBytes)
		}
		return size
	}
	time.Sleep(2 * time.Second)
	earlierSize := sumSentBytes()
	time.Sleep(4 * time.Second)
	startTime, startSize := time.Now(), sumSentBytes()
	killTime, restartTime := startTime.Add(*phaseDuration), startTime.Add(2**phaseDuration)
	running.Go(func() {
		time.Sleep(time.Until(killTime))
		var kills errgroup.Group
		for _, name := range cluster.ListNodes() {
			kills.Go(func() error { return cluster.KillNode(name) })
		}
		err := kills.Wait()
		time.Sleep(time.Until(restartTime))
		if err = errors.Join(err, exec.Command(*hushPath, "cluster", "up", "--detach", "--dir", *clusterDirectory).Run()); err != nil {
			b.Error(err)
		}
	})
	var before, queued, after durationList
	for index, member := range members {
		scheduledTime := startTime.Add(time.Duration(index) * uploadInterval)
		time.Sleep(time.Until(scheduledTime))
		running.Go(func() {
			switch err := member.tryUpload(generateFile(chunkCount*onion.ChunkSize), nil); {
			case err != nil:
				b.Error(err)
			case time.Now().Before(restartTime):
				before.addSince(scheduledTime)
			case scheduledTime.Before(restartTime):
				queued.addSince(restartTime)
			default:
				after.addSince(scheduledTime)
			}
		})
	}
	running.Wait()
	before.reportPercentiles(b, "before")
	queued.reportPercentiles(b, "queued")
	after.reportPercentiles(b, "after")
	b.ReportMetric(slices.Max(queued.values).Seconds(), "queued-max-s")
	scheduleSize := (startSize - earlierSize) / 4 * (time.Since(startTime) - *phaseDuration).Seconds()
	b.ReportMetric((sumSentBytes()-startSize-scheduleSize)/float64(len(members)*chunkCount*onion.ChunkSize), "sent/chunk-byte")
}
