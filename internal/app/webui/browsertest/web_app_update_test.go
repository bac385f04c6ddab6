package browsertest

import (
	"bytes"
	"fmt"
	"net/http"
	"testing"

	"github.com/chromedp/cdproto/cdp"
	"github.com/chromedp/cdproto/page"
	"github.com/chromedp/chromedp"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
)

// buildNamedRelease returns a release whose page sets window.releaseName. If hasValidModule is false, no browser can compile its module.
func buildNamedRelease(t *testing.T, releaseName string, hasValidModule bool) http.Handler {
	return buildChangedRelease(t, func(name string, contents []byte) []byte {
		switch {
		case name == "shared/platform.js":
			return fmt.Appendf(bytes.Clone(contents), "window.releaseName = %q;\n", releaseName)
		case name == "worker/client.wasm" && !hasValidModule:
			return contents[:len(contents)/2]
		}
		return contents
	})
}

// installUpdate asks for an update, and returns the state in which the new service worker's installation ends.
func (p *phone) installUpdate() string {
	return evaluateScript[string](p.tab, `navigator.serviceWorker.ready.then((registration) => new Promise((resolve) => {
		registration.onupdatefound = () => { registration.installing.onstatechange = ({target}) => resolve(target.state); };
		import('/shared/platform.js').then(({checkForUpdate}) => checkForUpdate()).then((isAnswered) => isAnswered || resolve('unreachable'));
	}))`)
}

// waitForUpdate leaves the module platform.js in window.loaded.
func (p *phone) waitForUpdate() {
	p.t.Helper()
	evaluateScript[bool](p.tab, "import('/shared/platform.js').then((loaded) => Boolean(window.loaded = loaded))")
	p.waitUntil("loaded.platform.isUpdateReady")
}

// checkOfflineStart restarts the browser while the site answers nothing, and opens the profile.
func (p *phone) checkOfflineStart(expectedName string) {
	p.t.Helper()
	p.site.setHandler(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	p.quitBrowser()
	p.startBrowser()
	p.unlockProfile()
	if name := evaluateScript[string](p.tab, "window.releaseName ?? 'first'"); name != expectedName {
		p.t.Errorf("the release is %q, expected %q", name, expectedName)
	}
}

func TestWebAppOpensOfflineAndUpdatesWhole(t *testing.T) {
	p := newPhone(t)
	_, console := startNetwork(t)
	second, third := buildNamedRelease(t, "second", true), buildNamedRelease(t, "third", true)
	p.startBrowser()
	p.joinNetwork(testutil.RequireValue(console.CreateInvite(t.Context(), &hushpb.CreateInviteRequest{})).Code, "Tenant")
	p.waitUntil("findControl('New chat') && navigator.serviceWorker.controller")
	if problems := testutil.RequireValue(chromedp.Call(p.ctx, page.GetInstallabilityErrors, cdp.Empty{})).InstallabilityErrors; len(problems) > 0 {
		t.Errorf("the app is not installable: %+v", problems[0])
	}

	// Within a day, neither a start nor the browser's update check reaches the site.
	p.site.setHandler(second)
	p.quitBrowser()
	p.site.requestedPaths.Clear()
	p.startBrowser()
	evaluateScript[bool](p.tab, "navigator.serviceWorker.ready.then((registration) => registration.update()).then(() => true)")
	for path := range p.site.requestedPaths.Range {
		t.Errorf("the site got a request for %s, expected none", path)
	}

	for cause, site := range map[string]http.Handler{
		"a module that does not compile": buildNamedRelease(t, "broken", false),
		"files of two releases": http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			map[bool]http.Handler{true: third, false: second}[request.URL.Path == "/service_worker.js"].ServeHTTP(writer, request)
		}),
	} {
		p.site.setHandler(site)
		if state := p.installUpdate(); state != "redundant" {
			t.Errorf("an update with %s is %s, expected redundant", cause, state)
		}
	}
	p.checkOfflineStart("first")

	p.site.setHandler(second)
	if state := p.installUpdate(); state != "installed" {
		t.Fatalf("the update is %s, expected installed", state)
	}
	p.site.setHandler(http.NotFoundHandler())
	p.waitForUpdate()
	p.waitForReload(func() { evaluateScript[chromedp.Void](p.tab, "loaded.applyUpdate()") })
	p.waitUntil("window.releaseName === 'second'")
	p.checkOfflineStart("second")
	if names := evaluateScript[[]string](p.tab, "caches.keys()"); len(names) != 1 {
		t.Errorf("the caches are %q, expected one", names)
	}

	// The browser deletes the cache and keeps the profile, after the site has moved on.
	evaluateScript[bool](p.tab, "caches.keys().then(([name]) => caches.delete(name))")
	p.site.setHandler(third)
	p.runActions(chromedp.Reload())
	p.unlockProfile()
	p.waitForUpdate()
	p.checkOfflineStart("third")
}

func TestUpdateAfterAForcedReloadStartsTheNewRelease(t *testing.T) {
	p := newPhone(t)
	_, console := startNetwork(t)
	p.startBrowser()
	p.waitForText("form", "Do not join in a private or incognito window")
	p.joinNetwork(testutil.RequireValue(console.CreateInvite(t.Context(), &hushpb.CreateInviteRequest{})).Code, "Tenant")
	p.waitUntil("findControl('New chat') && navigator.serviceWorker.controller")
	p.waitForReload(func() { callCommand(p.tab, page.Reload, page.ReloadParams{IgnoreCache: new(true)}) })
	p.waitUntil("document.querySelector('main.setup') && !navigator.serviceWorker.controller")
	p.unlockProfile()
	p.site.setHandler(buildNamedRelease(t, "second", true))
	evaluateScript[bool](p.tab, "import('/shared/platform.js').then((loaded) => Boolean(window.loaded = loaded))")
	p.waitUntil("loaded.platform.isUpdateReady || void loaded.checkForUpdate()")
	p.waitForReload(func() { evaluateScript[chromedp.Void](p.tab, "loaded.applyUpdate()") })
	p.waitUntil("window.releaseName === 'second'")
}

// waitForReload runs action, which must make the page reload.
func (p *phone) waitForReload(action func()) {
	p.t.Helper()
	evaluateScript[bool](p.tab, "window.isBeforeReload = true")
	action()
	isReloaded := testutil.PollUntil(stepTimeout, pollInterval, func() bool {
		isNew, err := chromedp.Run(p.ctx, chromedp.Evaluate[bool]("!window.isBeforeReload"))
		return err == nil && isNew
	})
	if !isReloaded {
		p.t.Fatal("the page did not reload")
	}
}
