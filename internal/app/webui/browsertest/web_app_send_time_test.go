package browsertest

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"hushmarket.example/hush/internal/bench/ranktest"
	"hushmarket.example/hush/internal/net/wstunnel"
	"hushmarket.example/hush/internal/node/server"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/live"
	"hushmarket.example/hush/internal/testutil"
)

// timingRelay acts as an entry that times a member. It records the member's writes, and can hold a front's frames until a chosen instant.
type timingRelay struct {
	mutex                       sync.Mutex
	submissionTimes, queryTimes []time.Time
	// front is the browser's live connection. heldFrames is not nil while its frames are held.
	front      net.Conn
	heldFrames []byte
}

// handshakeWriteCount covers the two flights of TLS and the Hello, which the relay neither times nor delays.
const handshakeWriteCount = 3

type writerFunc func(data []byte) (int, error)

func (f writerFunc) Write(data []byte) (int, error) { return f(data) }

func (r *timingRelay) forwardConnection(raw net.Conn, node *hushpb.Node) {
	browser, hello := wstunnel.NewServerConn(raw, nil), make([]byte, 4096)
	defer browser.Close()
	size, _ := browser.Read(hello) // After a failure, the copies fail too.
	isLive := bytes.Contains(hello[:size], []byte(live.Protocol))
	entry, err := net.Dial("tcp", node.PublicAddress)
	if err != nil {
		return
	}
	defer entry.Close()
	writeCount := 0 // r.mutex guards it.
	go func() {
		defer browser.Close()
		_, _ = io.Copy(writerFunc(func(data []byte) (int, error) {
			r.mutex.Lock()
			defer r.mutex.Unlock()
			if r.front == browser && r.heldFrames != nil {
				r.heldFrames = append(r.heldFrames, data...)
				return len(data), nil
			}
			return browser.Write(data)
		}), entry)
	}()
	times := map[bool]*[]time.Time{true: &r.queryTimes, false: &r.submissionTimes}[isLive]
	_, _ = io.Copy(writerFunc(func(data []byte) (int, error) {
		now := time.Now()
		r.mutex.Lock()
		if writeCount++; writeCount > handshakeWriteCount+1 {
			*times = append(*times, now)
		} else if isLive && writeCount > handshakeWriteCount {
			r.front, r.heldFrames = browser, r.heldFrames[:0] // Those of an earlier connection would corrupt this one.
		}
		r.mutex.Unlock()
		return entry.Write(data)
	}), io.MultiReader(bytes.NewReader(hello[:size]), browser))
}

// predictSubmission returns the first instant from earliest on that has the median phase of the last submissions.
func (r *timingRelay) predictSubmission(earliest time.Time, interval time.Duration) time.Time {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	last := r.submissionTimes[len(r.submissionTimes)-1]
	var offsets []time.Duration
	for _, sentAt := range r.submissionTimes[max(len(r.submissionTimes)-15, 0):] {
		offsets = append(offsets, sentAt.Sub(last)-sentAt.Sub(last).Round(interval))
	}
	slices.Sort(offsets)
	typical := last.Add(offsets[len(offsets)/2])
	return typical.Add((earliest.Sub(typical) + interval).Truncate(interval))
}

// releaseFrames sends the front's held frames, and holds the next ones.
func (r *timingRelay) releaseFrames() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.heldFrames) > 0 {
		_, _ = r.front.Write(r.heldFrames) // The browser may have reconnected.
	}
	r.heldFrames = []byte{}
}

// measureDelay returns the time from start to the first of times that follows it, or limit if that is less.
func measureDelay(times []time.Time, start time.Time, limit time.Duration) time.Duration {
	if index, _ := slices.BinarySearchFunc(times, start, time.Time.Compare); index < len(times) {
		return min(times[index].Sub(start), limit)
	}
	return limit
}

// measureQueryDelay releases the held frames, and returns the time until the next query. It returns only after a
// whole interval without a query, so that no late one counts for the next release.
func (r *timingRelay) measureQueryDelay(interval time.Duration) (delay time.Duration, hasQuery bool) {
	releaseAt := time.Now()
	r.releaseFrames()
	for isQuiet := false; !isQuiet && time.Since(releaseAt) < stepTimeout; {
		time.Sleep(interval / 8)
		r.mutex.Lock()
		elapsed := time.Since(releaseAt)
		delay = measureDelay(r.queryTimes, releaseAt, elapsed)
		if hasQuery = delay < elapsed; hasQuery {
			isQuiet = time.Since(r.queryTimes[len(r.queryTimes)-1]) > interval
		} else {
			isQuiet = elapsed > 2*interval
		}
		r.mutex.Unlock()
	}
	return delay, hasQuery
}

// A busy machine only lengthens the delays, so the lower bound does not depend on its speed.
func TestWebAppHoldsEachQueryForTheReleaseDelay(t *testing.T) {
	const releaseDelay, sampleCount = 100 * time.Millisecond, 9
	p, relay := newPhone(t), new(timingRelay)
	cluster, console := startNetwork(t)
	p.relayEntry(cluster, relay.forwardConnection)
	p.startBrowser()
	p.joinNetwork(testutil.RequireValue(console.CreateInvite(t.Context(), &hushpb.CreateInviteRequest{})).Code, "Tenant")
	p.waitUntil("findControl('New chat')")
	runCall[any](p.tab, "call('setDataUsage', {data_usage: 'normal'})")
	var delays []time.Duration
	isComplete := testutil.PollUntil(stepTimeout, 0, func() bool {
		if delay, hasQuery := relay.measureQueryDelay(cluster.Network.RoundInterval); hasQuery {
			delays = append(delays, delay)
		}
		return len(delays) == sampleCount
	})
	// The median ignores a new connection's first queries, whose offers were not held.
	if slices.Sort(delays); !isComplete || delays[sampleCount/2] < releaseDelay {
		t.Errorf("the queries follow their offers by %v, expected %d with a median of at least %v", delays, sampleCount, releaseDelay)
	}
}

// moveSocketsIntoClient changes the app so that the socket worker's script runs on the client's thread.
func moveSocketsIntoClient(name string, contents []byte) []byte {
	switch name {
	case "worker/main.js":
		return bytes.Replace(contents, []byte("startWorker('sockets.js')"), []byte("(await import('./sockets.js')).port1"), 1)
	case "worker/sockets.js":
		const prefix = "export const {port1, port2} = new MessageChannel(); const postMessage = port2.postMessage.bind(port2); let onmessage;"
		return slices.Concat([]byte(prefix), contents, []byte("port2.onmessage = onmessage;"))
	}
	return contents
}

// BenchmarkWebAppSendTimes runs one round in each iteration, on the data setting normal. A contact writes in random rounds. The entry
// delivers each round's live frames just before a submission leaves, or just before the client seals it, and times that submission
// and the next query. The AUCs say how well those times show whether the frames held a message. Chance is 0.5.
func BenchmarkWebAppSendTimes(b *testing.B) {
	for _, layout := range []string{"two-workers", "one-worker"} {
		for _, lead := range []time.Duration{5 * time.Millisecond, 105 * time.Millisecond} {
			b.Run(layout+"/lead="+lead.String(), func(b *testing.B) {
				p := newPhone(b)
				if layout == "one-worker" {
					p.site.setHandler(buildChangedRelease(b, moveSocketsIntoClient))
				}
				measureSendTimes(b, p, lead)
			})
		}
	}
}

func measureSendTimes(b *testing.B, p *phone, lead time.Duration) {
	cluster, console := startCluster(b, server.BuildRoles)
	relay, interval := new(timingRelay), cluster.Network.RoundInterval
	p.relayEntry(cluster, relay.forwardConnection)
	p.startBrowser()
	contact, conversationID := p.joinWithContact(console)
	runCall[any](p.tab, "call('setDataUsage', {data_usage: 'normal'})")
	p.exchangeMessages(contact, conversationID, "first")
	time.Sleep(10 * time.Second) // The catch-up ends.
	evaluateScript[bool](p.tab, `import('/shared/rpc.js').then(({followStream}) => {
		window.arrivals = [];
		followStream('watchEvents', ({events}) => events?.some(({kind}) => kind === 'message_received') && arrivals.push(Date.now()));
		return true;
	})`)

	var releaseTimes []time.Time
	for b.Loop() {
		releaseAt := relay.predictSubmission(time.Now().Add(lead+interval/2), interval).Add(-lead)
		if rand.N(3) == 0 {
			testutil.RequireValue(contact.Send(conversationID, "The meeting is at seven."))
		}
		time.Sleep(time.Until(releaseAt))
		relay.releaseFrames()
		releaseTimes = append(releaseTimes, releaseAt)
	}
	time.Sleep(interval)
	var arrivalTimes []time.Time
	for _, unixMs := range evaluateScript[[]int64](p.tab, "arrivals") {
		arrivalTimes = append(arrivalTimes, time.UnixMilli(unixMs))
	}

	relay.mutex.Lock()
	defer relay.mutex.Unlock()
	var submissions, queries ranktest.Stratum
	for index, releaseAt := range releaseTimes {
		addSample := func(samples ranktest.Stratum, value float64) ranktest.Stratum {
			isReal := measureDelay(arrivalTimes, releaseAt, interval) < interval
			return append(samples, ranktest.Sample{Value: value, IsPositive: isReal, Cluster: index / 8}) // Neighbours share a prediction.
		}
		submissions = addSample(submissions, measureDelay(relay.submissionTimes, releaseAt.Add(lead-interval/4), interval).Seconds())
		queries = addSample(queries, measureDelay(relay.queryTimes, releaseAt, interval).Seconds())
	}
	b.ReportMetric(float64(len(arrivalTimes)), "messages")
	for name, samples := range map[string]ranktest.Stratum{"submission": submissions, "query": queries} {
		result := ranktest.CompareClasses(samples)
		b.ReportMetric(result.AUC, "AUC-"+name)
		b.ReportMetric(result.StandardError, "SE-"+name)
	}
}
