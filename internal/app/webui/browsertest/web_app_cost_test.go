package browsertest

import (
	"context"
	"fmt"
	"os"
	"regexp"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/cdproto/cdp"
	"github.com/chromedp/cdproto/systeminfo"
	"github.com/chromedp/chromedp"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/testutil"
)

const (
	// settlingDuration covers the catch-up, and the browser's compilation of the module's busiest functions.
	settlingDuration = 20 * time.Second
	idleDuration     = 20 * time.Second
)

// readRendererSize returns a field of /proc/PID/status, such as VmRSS, in MB, for the renderer in which it is greatest. It needs Linux.
func readRendererSize(processIDs []int, field string) (sizeMB float64) {
	for _, processID := range processIDs {
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", processID)) // A spare renderer may have exited.
		if match := regexp.MustCompile(field + `:\s+(\d+) kB`).FindSubmatch(status); match != nil {
			sizeMB = max(sizeMB, testutil.RequireValue(strconv.ParseFloat(string(match[1]), 64))*1024/1e6)
		}
	}
	return sizeMB
}

// measurePeak returns the greatest resident size until action ends. It polls, because Chromium resets the kernel's record of the peak.
func (p *phone) measurePeak(action func()) (peakMB float64) {
	processIDs := p.listRenderers()
	ctx, cancel := context.WithCancel(p.ctx)
	var polling sync.WaitGroup
	polling.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(pollInterval) {
			peakMB = max(peakMB, readRendererSize(processIDs, "VmHWM"))
		}
	})
	defer polling.Wait()
	defer cancel()
	action()
	return
}

// readCPUSeconds returns the CPU time of the renderers, and that of all the browser's processes.
func (p *phone) readCPUSeconds() (renderers, total float64) {
	for _, process := range testutil.RequireValue(chromedp.CallBrowser(p.ctx, systeminfo.GetProcessInfo, cdp.Empty{})).ProcessInfo {
		if total += process.CPUTime; process.Type == "renderer" {
			renderers += process.CPUTime
		}
	}
	return renderers, total
}

// BenchmarkWebAppCost measures one member's first visit and one later start. Run it with -benchtime 1x, and for the size of the
// download, with a -web-dir that was built without --fast.
func BenchmarkWebAppCost(b *testing.B) {
	p := newPhone(b)
	cluster, console := startDefaultCluster(b)
	relay := p.relayEntry(cluster, forwardUnchanged)
	p.startBrowser()
	var contact *client.Client
	var conversationID string
	b.ReportMetric(p.measurePeak(func() {
		contact, conversationID = p.joinWithContact(console)
		p.exchangeMessages(contact, conversationID, "first")
		p.waitUntil("navigator.serviceWorker.controller")
	}), "join-peak-MB")
	b.ReportMetric(float64(p.site.sentSize.Load())/1e6, "download-MB")

	p.quitBrowser()
	p.startBrowser()
	b.ReportMetric(p.measurePeak(func() {
		p.unlockProfile()
		b.ReportMetric(evaluateScript[float64](p.tab, "performance.now()"), "start-ms")
		p.openChat("Steward")
		for index := range 5 {
			p.exchangeMessages(contact, conversationID, strconv.Itoa(index))
		}
		time.Sleep(settlingDuration)
	}), "start-peak-MB")
	firstRenderers, firstTotal := p.readCPUSeconds()
	time.Sleep(idleDuration)
	renderers, total := p.readCPUSeconds()
	b.ReportMetric(100*(renderers-firstRenderers)/idleDuration.Seconds(), "idle-renderer-%CPU")
	b.ReportMetric(100*(total-firstTotal)/idleDuration.Seconds(), "idle-browser-%CPU")
	b.ReportMetric(readRendererSize(p.listRenderers(), "VmRSS"), "rest-MB")
	b.ReportMetric(readRendererSize(p.listRenderers(), "RssAnon"), "rest-private-MB")

	b.ReportMetric(p.measurePeak(func() {
		const script = `import('/shared/rpc.js').then(({postRequest}) => postRequest('createBackup', '{"passphrase": %q}')).then(() => true)`
		evaluateScript[bool](p.tab, fmt.Sprintf(script, passphrase))
	}), "backup-peak-MB")
	time.Sleep(5 * time.Second)
	b.ReportMetric(readRendererSize(p.listRenderers(), "VmRSS"), "after-backup-MB")

	b.ReportMetric(p.measureReconnection(relay, p.suspendApp()).Seconds()*1000, "resume-ms")
	relay.isRefusing.Store(true) // The backoff grows to seconds.
	p.changeNetwork()
	time.Sleep(8 * time.Second)
	relay.isRefusing.Store(false)
	b.ReportMetric(p.measureReconnection(relay, p.changeNetwork).Seconds()*1000, "reconnect-ms")
	b.ReportMetric(0, "ns/op")
}
