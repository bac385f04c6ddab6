package browsertest

import (
	"context"
	_ "embed"
	"flag"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/cdproto/browser"
	"github.com/chromedp/cdproto/cdp"
	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/cdproto/network"
	"github.com/chromedp/cdproto/page"
	"github.com/chromedp/chromedp"

	"hushmarket.example/hush/internal/app/webui"
	"hushmarket.example/hush/internal/testutil"
)

const (
	stepTimeout                 = 90 * time.Second
	pollInterval                = 20 * time.Millisecond
	desktopWidth, desktopHeight = 1200, 760
	phoneWidth, phoneHeight     = 375, 760
	// unusedFeatures starts with chromedp's own. The address bar's popups are hidden pages that take two thirds of a launch's CPU time.
	unusedFeatures = "Translate,BlinkGenPropertyTrees,WebUIOmniboxPopup,WebUIOmniboxAimPopup,SpareRendererForSitePerProcess"
)

var (
	screenshotDirectory = flag.String("screenshots", "", "save screenshots in this `directory`")
	axePath             = flag.String("axe", "", "check accessibility with this axe.min.js `file`")

	refusalPattern = regexp.MustCompile(`status of (401|422)|^Banner not shown|closed before the connection is established`)

	//go:embed testdata/locate.js
	locateScript string
)

// tab is one page in a browser of its own. A console error or a request to another origin fails the test.
type tab struct {
	t                 testing.TB
	ctx               context.Context
	downloadDirectory string
	closeBrowser      func()
	// url includes the token.
	url string
	// requestedPaths is a set of strings.
	requestedPaths sync.Map
}

func findBrowser(t testing.TB) string {
	for _, name := range []string{"chromium", "chromium-browser", "google-chrome"} {
		if path, err := exec.LookPath(name); err == nil {
			return path
		}
	}
	if os.Getenv("CI") == "true" {
		t.Fatal("chromium is not on PATH, and CI=true requires the browser tests")
	}
	t.Skip("chromium is not on PATH: install it to run the browser tests")
	return ""
}

// openTab serves a page until the test ends, and opens it.
func openTab(t testing.TB, served webui.Page, api http.Handler, options ...chromedp.ExecAllocatorOption) *tab {
	server := testutil.RequireValue(webui.Listen(0, served, api))
	b := startBrowser(t, server.URL(), server.Serve, options...)
	b.runActions(chromedp.EmulateViewport(desktopWidth, desktopHeight), chromedp.Navigate(b.url))
	return b
}

// startBrowser returns a blank tab that may open url. It runs serve until the browser closes.
func startBrowser(t testing.TB, url string, serve func(context.Context) error, extraOptions ...chromedp.ExecAllocatorOption) *tab {
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(findBrowser(t)), chromedp.StartTimeout(stepTimeout),
		chromedp.DisableGPU, chromedp.Flag("no-sandbox", os.Geteuid() == 0), chromedp.Flag("accept-lang", "en-US"),
		chromedp.Flag("disable-background-networking", true), chromedp.Flag("disable-component-update", true), chromedp.Flag("disable-quic", true),
		chromedp.Flag("disable-features", unusedFeatures),
		chromedp.Flag("no-proxy-server", true), chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.*"))
	ctx, stopBrowser := chromedp.NewExecAllocator(context.Background(), append(options, extraOptions...)...)
	ctx, closeTab := chromedp.NewContext(ctx)
	var background sync.WaitGroup
	b := &tab{t: t, ctx: ctx, downloadDirectory: t.TempDir(), url: url}
	b.closeBrowser = sync.OnceFunc(func() {
		closeTab()
		stopBrowser()
		background.Wait()
	})
	t.Cleanup(b.closeBrowser)
	background.Go(func() { testutil.PanicOnError(serve(ctx)) })

	origin, _, _ := strings.Cut(url, "#")
	testutil.PanicOnError(chromedp.Listen(ctx, func(event any) {
		// The icons of the browser's own audio controls are data URLs.
		if sent, isRequest := event.(*network.EventRequestWillBeSent); isRequest && !strings.HasPrefix(sent.Request.URL, "data:") {
			path, isSameOrigin := strings.CutPrefix(strings.TrimPrefix(sent.Request.URL, "blob:"), origin)
			if b.requestedPaths.Store(path, true); !isSameOrigin {
				t.Errorf("the page requested %s, expected only %s", path, origin)
			}
		}
	}))
	messages := chromedp.Console(ctx)
	background.Go(func() {
		for message, err := range messages {
			// Chromium logs each refusal of the API, which the page handles, a deferred offer to install, and a cancelled dial.
			if err == nil && ctx.Err() == nil && message.Type != chromedp.ConsoleDebug && !refusalPattern.MatchString(message.Text) {
				t.Errorf("console: %v", message)
			}
		}
	})
	callCommand(b, page.AddScriptToEvaluateOnNewDocument, page.AddScriptToEvaluateOnNewDocumentParams{Source: locateScript})
	callCommand(b, emulation.SetFocusEmulationEnabled, emulation.SetFocusEmulationEnabledParams{Enabled: true})
	callCommand(b, browser.SetDownloadBehavior, browser.SetDownloadBehaviorParams{Behavior: "allow", DownloadPath: b.downloadDirectory})
	return b
}

func callCommand[Parameters, Result any](b *tab, command cdp.Command[Parameters, Result], parameters Parameters) {
	b.t.Helper()
	if _, err := chromedp.Call(b.ctx, command, parameters); err != nil {
		b.t.Fatal(err)
	}
}

func (b *tab) runActions(actions ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	if err := chromedp.Do(b.ctx, actions...); err != nil {
		b.t.Fatal(err)
	}
}

func evaluateScript[T any](b *tab, script string) T {
	b.t.Helper()
	value, err := chromedp.Run(b.ctx, chromedp.Evaluate[T](script, chromedp.EvalAwaitPromise))
	if err != nil {
		b.t.Fatalf("%.200s: %v", script, err)
	}
	return value
}

// waitUntil polls a JavaScript expression, and leaves its value in window.result.
func (b *tab) waitUntil(format string, arguments ...any) {
	b.t.Helper()
	expression := fmt.Sprintf(format, arguments...)
	if !testutil.PollUntil(stepTimeout, pollInterval, func() bool { return evaluateScript[bool](b, "Boolean(window.result = "+expression+")") }) {
		b.t.Fatalf("timed out waiting for %s; the page shows:\n%.3000s", expression, evaluateScript[string](b, "document.body.innerText"))
	}
}

func (b *tab) waitForText(selector, text string) {
	b.t.Helper()
	b.waitUntil("hasText(%q, %q)", selector, text)
}

func (b *tab) clickControls(labels ...string) {
	b.t.Helper()
	for _, label := range labels {
		b.waitUntil("clickControl(%q)", label)
	}
}

// submitDialog clicks a control of the top dialog, and waits until that dialog has closed.
func (b *tab) submitDialog(label string) {
	b.t.Helper()
	b.waitUntil("findControl(%q) && (window.submitted = [...document.querySelectorAll('dialog[open]')].at(-1))", label)
	b.clickControls(label)
	b.waitUntil("!submitted.isConnected")
}

func (b *tab) fillField(label, text string) {
	b.t.Helper()
	b.waitUntil("findField(%q)", label)
	evaluateScript[chromedp.Void](b, "result.focus(), result.select()")
	callCommand(b, input.InsertText, input.InsertTextParams{Text: text})
}

func (b *tab) selectOption(label, value string) {
	b.t.Helper()
	b.waitUntil("findField(%q)", label)
	evaluateScript[bool](b, fmt.Sprintf("result.value = %q, result.dispatchEvent(new Event('change'))", value))
}

// readCode returns the code that a dialog shows, and closes the dialog.
func (b *tab) readCode() string {
	b.t.Helper()
	b.waitUntil("document.querySelector('dialog textarea[readonly]')?.value")
	code := evaluateScript[string](b, "result")
	b.submitDialog("Close")
	return code
}

func (b *tab) waitForDownload(pattern string) string {
	b.t.Helper()
	for deadline := time.Now().Add(stepTimeout); time.Now().Before(deadline); time.Sleep(pollInterval) {
		for _, path := range testutil.RequireValue(filepath.Glob(filepath.Join(b.downloadDirectory, pattern))) {
			if info, err := os.Stat(path); err == nil && info.Size() > 0 {
				return path
			}
		}
	}
	b.t.Fatalf("timed out waiting for the download of %s", pattern)
	return ""
}

// checkScreen checks that the current screen fits a phone, and applies -screenshots and -axe.
func (b *tab) checkScreen(name string) {
	b.t.Helper()
	for _, size := range [][2]int64{{phoneWidth, phoneHeight}, {desktopWidth, desktopHeight}} {
		b.runActions(chromedp.EmulateViewport(size[0], size[1]))
		b.checkOverflow(name, size[0])
		for _, theme := range []string{"dark", "light"} {
			if *screenshotDirectory != "" || *axePath != "" {
				b.inspectTheme(fmt.Sprintf("%s-%d-%s", name, size[0], theme), theme)
			}
		}
	}
}

func (b *tab) checkOverflow(name string, width int64) {
	b.t.Helper()
	evaluateScript[float64](b, "new Promise(requestAnimationFrame)") // The page learns of a new size in its next frame.
	if evaluateScript[bool](b, "[...document.querySelectorAll('html, dialog, .pane-body, .history')].some((e) => e.scrollWidth > e.clientWidth)") {
		b.t.Errorf("screen %s scrolls horizontally at width %d", name, width)
	}
}

func (b *tab) inspectTheme(name, theme string) {
	b.t.Helper()
	callCommand(b, emulation.SetEmulatedMedia, emulation.SetEmulatedMediaParams{Features: []*emulation.MediaFeature{{Name: "prefers-color-scheme", Value: theme}}})
	if *screenshotDirectory != "" {
		testutil.PanicOnError(os.WriteFile(filepath.Join(*screenshotDirectory, name+".png"), testutil.RequireValue(chromedp.Run(b.ctx, chromedp.CaptureScreenshot())), 0o644))
	}
	if *axePath == "" {
		return
	}
	if evaluateScript[bool](b, "!window.axe") {
		evaluateScript[chromedp.Void](b, string(testutil.RequireValue(os.ReadFile(*axePath))))
	}
	const script = "axe.run({preload: false}).then((r) => r.violations.map((v) => `${v.id}: ${v.nodes[0].target}: ${v.nodes[0].failureSummary}`))"
	for _, violation := range evaluateScript[[]string](b, script) {
		b.t.Errorf("screen %s: %s", name, violation)
	}
}
