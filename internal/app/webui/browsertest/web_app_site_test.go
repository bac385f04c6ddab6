package browsertest

import (
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"testing/fstest"

	"hushmarket.example/hush/internal/app/website"
	"hushmarket.example/hush/internal/testutil"
)

var webDirectory = flag.String("web-dir", "", "use this output `directory` of scripts/build-web, instead of building the web app")

// buildWebApp returns the output of scripts/build-web.
var buildWebApp = sync.OnceValues(func() (files fstest.MapFS, err error) {
	outputDirectory := *webDirectory
	if outputDirectory == "" {
		outputDirectory = testutil.RequireValue(os.MkdirTemp("", "hush-web-"))
		defer func() { err = errors.Join(err, os.RemoveAll(outputDirectory)) }()
		if output, err := exec.Command("../../../../scripts/build-web", "--fast", outputDirectory).CombinedOutput(); err != nil {
			return nil, fmt.Errorf("build-web: %w\n%s", err, output)
		}
	}
	files = fstest.MapFS{}
	return files, fs.WalkDir(os.DirFS(outputDirectory), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			files[name] = &fstest.MapFile{Data: testutil.RequireValue(os.ReadFile(filepath.Join(outputDirectory, name)))}
		}
		return err
	})
})

// webSite serves a release that a test can replace.
type webSite struct {
	*httptest.Server
	handler  atomic.Pointer[http.Handler]
	sentSize atomic.Int64
	// requestedPaths is a set of strings.
	requestedPaths sync.Map
}

type countingWriter struct {
	http.ResponseWriter
	size *atomic.Int64
}

func (w countingWriter) Write(data []byte) (int, error) {
	w.size.Add(int64(len(data)))
	return w.ResponseWriter.Write(data)
}

func serveWebApp(t testing.TB) (siteURL string) { return startWebSite(t).URL + "/" }

func startWebSite(t testing.TB) *webSite {
	if testing.Short() {
		t.Skip("it builds the WebAssembly module")
	}
	findBrowser(t)
	site := new(webSite)
	site.setHandler(testutil.RequireValue(website.Load(testutil.RequireValue(buildWebApp()))))
	site.Server = httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		site.requestedPaths.Store(request.URL.Path, true)
		(*site.handler.Load()).ServeHTTP(countingWriter{writer, &site.sentSize}, request)
	}))
	t.Cleanup(site.Close)
	return site
}

func (s *webSite) setHandler(handler http.Handler) { s.handler.Store(&handler) }

// buildChangedRelease returns the built app, with the result of changeFile in place of each file.
func buildChangedRelease(t testing.TB, changeFile func(name string, contents []byte) []byte) *website.Site {
	outputDirectory := t.TempDir()
	for name, file := range testutil.RequireValue(buildWebApp()) {
		if extension := path.Ext(name); extension != ".br" && extension != ".gz" && name != "SHA256SUMS" && name != "service_worker.js" {
			testutil.RequireNoError(t, os.MkdirAll(filepath.Join(outputDirectory, path.Dir(name)), 0o755))
			testutil.RequireNoError(t, os.WriteFile(filepath.Join(outputDirectory, name), changeFile(name, file.Data), 0o644))
		}
	}
	testutil.RequireNoError(t, website.FinishBuild(outputDirectory, testutil.RequireValue(os.ReadFile("../worker/site/service_worker.js")), true))
	return testutil.RequireValue(website.Load(os.DirFS(outputDirectory)))
}
