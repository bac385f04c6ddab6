package browsertest

import (
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/shirou/gopsutil/v4/process"

	"hushmarket.example/hush/internal/net/wstunnel"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
)

// entryRelay forwards a phone's connections to the test network's only entry node.
type entryRelay struct {
	// acceptedAt is when the newest connection arrived.
	acceptedAt atomic.Pointer[time.Time]
	isRefusing atomic.Bool
}

// relayEntry must precede startBrowser. forwardConnection returns when the connection has ended.
func (p *phone) relayEntry(cluster *nodetest.Cluster, forwardConnection func(browser net.Conn, entry *hushpb.Node)) *entryRelay {
	relay, listener := new(entryRelay), testutil.RequireValue(net.Listen("tcp", "127.0.0.1:0"))
	p.t.Cleanup(func() { listener.Close() })
	entry := cluster.Store.Topology(directory.Entry).Nodes[0]
	rules := fmt.Sprintf("MAP %s %s, MAP %[3]s %[3]s, MAP * ~NOTFOUND", getWebSocketAddress(entry), listener.Addr(), p.site.Listener.Addr())
	p.browserOptions = append(p.browserOptions, chromedp.Flag("host-resolver-rules", rules))
	go func() {
		for browser, err := listener.Accept(); err == nil; browser, err = listener.Accept() {
			relay.acceptedAt.Store(new(time.Now()))
			go func() {
				defer browser.Close()
				if relay.isRefusing.Load() { // The upgrade succeeds, because the browser would log its failure.
					tunnel := wstunnel.NewServerConn(browser, nil)
					_, _ = tunnel.Read(make([]byte, 4096))
					tunnel.Close()
				} else {
					forwardConnection(browser, entry)
				}
			}()
		}
	}()
	return relay
}

func getWebSocketAddress(entry *hushpb.Node) string {
	return strings.TrimPrefix(entry.WebsocketUrl, "ws://")
}

func forwardUnchanged(browser net.Conn, node *hushpb.Node) {
	entry, err := net.Dial("tcp", getWebSocketAddress(node))
	if err != nil {
		return
	}
	defer entry.Close()
	go func() {
		_, _ = io.Copy(browser, entry)
		browser.Close()
	}()
	_, _ = io.Copy(entry, browser)
}

// measureReconnection returns the time from the start of action to the next connection.
func (p *phone) measureReconnection(relay *entryRelay, action func()) time.Duration {
	p.t.Helper()
	startTime := time.Now()
	action()
	if !testutil.PollUntil(stepTimeout, time.Millisecond, func() bool { return relay.acceptedAt.Load().After(startTime) }) {
		p.t.Fatal("the app opened no connection")
	}
	return relay.acceptedAt.Load().Sub(startTime)
}

func (p *phone) changeNetwork() { evaluateScript[bool](p.tab, "dispatchEvent(new Event('online'))") }

// suspendApp stops the renderers for long enough that the app notices, and returns a function that resumes them.
func (p *phone) suspendApp() (resume func()) {
	var suspended []*process.Process
	for _, processID := range p.listRenderers() {
		if renderer, err := process.NewProcess(int32(processID)); err == nil && renderer.Suspend() == nil { // A spare renderer may have exited.
			suspended = append(suspended, renderer)
		}
	}
	time.Sleep(4 * time.Second)
	return func() {
		for _, renderer := range suspended {
			testutil.RequireNoError(p.t, renderer.Resume())
		}
	}
}

// checkResumption expects new connections although the old ones still work, because the app cannot know that they do.
func (p *phone) checkResumption(relay *entryRelay, exchangeMessages func(label string)) {
	p.t.Logf("change of network to the first packet: %v", p.measureReconnection(relay, p.changeNetwork))
	exchangeMessages("after a change of network")
	p.t.Logf("end of a suspension to the first packet: %v", p.measureReconnection(relay, p.suspendApp()))
	exchangeMessages("after a suspension")
	p.checkOutage(relay, exchangeMessages)
}

// checkOutage closes every connection, and expects the app to recover once the entry answers again.
func (p *phone) checkOutage(relay *entryRelay, exchangeMessages func(label string)) {
	// A socket worker without sockets is one whose client is in its backoff. Package session tests that "resumed" ends that.
	kinds := evaluateScript[[]string](p.tab, `import('/shared/platform.js').then(({ trustScriptURL }) => new Promise((resolve) => {
		const worker = new Worker(trustScriptURL('/worker/sockets.js'), { type: 'module' }), kinds = [];
		worker.onmessage = ({ data: { kind } }) => kind === 'closed' ? (worker.terminate(), resolve(kinds)) : kinds.push(kind);
		for (const command of [{ kind: 'wake' }, { kind: 'network' }, { kind: 'open', id: 1, url: 'invalid:' }]) worker.postMessage(command);
	}))`)
	if len(kinds) < 2 || slices.ContainsFunc(kinds, func(kind string) bool { return kind != "resumed" }) { // A stall adds one.
		p.t.Errorf("the socket worker answered a wake-up and a change of network with %q, expected resumed for each", kinds)
	}
	relay.isRefusing.Store(true)
	p.changeNetwork()
	p.waitForText(".banners", "You are offline")
	relay.isRefusing.Store(false)
	p.t.Logf("end of an outage to the first packet: %v", p.measureReconnection(relay, p.changeNetwork))
	exchangeMessages("after an outage")
}
