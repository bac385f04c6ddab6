package website

import (
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"hushmarket.example/hush/internal/testutil"
)

func createBuild(script string) fstest.MapFS {
	build, manifest := fstest.MapFS{"unlisted.js": {}}, ""
	for _, name := range []string{indexName, "worker/main.js"} {
		contents := []byte(map[bool]string{true: "page", false: script}[name == indexName])
		build[name], manifest = &fstest.MapFile{Data: contents}, manifest+fmt.Sprintf("%x  %s\n", sha256.Sum256(contents), name)
	}
	build[manifestName] = &fstest.MapFile{Data: []byte(manifest)}
	return build
}

func TestLoadRefusesAChangedFile(t *testing.T) {
	build := createBuild("script")
	build["worker/main.js"].Data = []byte("other")
	if _, err := Load(build); err == nil || !strings.Contains(err.Error(), "worker/main.js") {
		t.Errorf("the error is %v, expected one that names worker/main.js", err)
	}
}

func createFinishedBuild(t *testing.T, script string) (outputDirectory string) {
	outputDirectory = t.TempDir()
	for name, contents := range map[string]string{indexName: "page", "main.js": strings.Repeat(script, 100)} {
		testutil.RequireNoError(t, os.WriteFile(filepath.Join(outputDirectory, name), []byte(contents), 0o644))
	}
	testutil.RequireNoError(t, FinishBuild(outputDirectory, []byte("source"), false))
	return outputDirectory
}

func TestEachFileChangesTheServiceWorker(t *testing.T) {
	readScript := func(script string) string {
		return string(testutil.RequireValue(os.ReadFile(filepath.Join(createFinishedBuild(t, script), serviceWorkerName))))
	}
	if first := readScript("first"); first != readScript("first") || first == readScript("second") || !strings.Contains(first, `{"/":"`) {
		t.Errorf("the service worker is %q, expected one that lists / and depends only on the files", first)
	}
}

// A site could be honest in the encoding that a checker asks for, and not in the one that browsers get.
func TestEachEncodingIsServedAndChecked(t *testing.T) {
	for _, format := range encodings {
		outputDirectory := createFinishedBuild(t, "honest")
		release, site := testutil.RequireValue(Load(os.DirFS(outputDirectory))), testutil.RequireValue(Load(os.DirFS(outputDirectory)))
		other := testutil.RequireValue(os.ReadFile(filepath.Join(createFinishedBuild(t, "other"), "main.js"+format.extension)))
		site.files["main.js"].compressed[format.name] = other
		server := httptest.NewServer(site)
		differences := testutil.RequireValue(release.ListDifferences(t.Context(), testutil.RequireValue(url.Parse(server.URL))))
		server.Close()
		if expected := fmt.Sprintf("/main.js: the content differs in the encoding %q", format.name); !slices.Equal(differences, []string{expected}) {
			t.Errorf("the differences are %q, expected %q", differences, expected)
		}
		testutil.RequireNoError(t, os.WriteFile(filepath.Join(outputDirectory, "main.js"+format.extension), other, 0o644))
		if _, err := Load(os.DirFS(outputDirectory)); err == nil || !strings.Contains(err.Error(), "main.js"+format.extension) {
			t.Errorf("the error is %v, expected one that names main.js%s", err, format.extension)
		}
	}
}

func FuzzLoad(f *testing.F) {
	f.Add(createBuild("script")[manifestName].Data)
	f.Fuzz(func(t *testing.T, manifest []byte) {
		build := createBuild("script")
		build[manifestName].Data = manifest
		if site, err := Load(build); err == nil && string(site.files[indexName].contents) != "page" {
			t.Errorf("%q loads without the page", manifest)
		}
	})
}

func TestOnlyTheWorkerMayConnectAndOnlyListedFilesAreServed(t *testing.T) {
	server := httptest.NewTLSServer(testutil.RequireValue(Load(createBuild("script"))))
	defer server.Close()
	for _, test := range []struct {
		path, body string
		canConnect bool
	}{{"/", "page", false}, {"/worker/main.js", "script", true}, {"/unlisted.js", "404 page not found\n", false}} {
		response, err := server.Client().Get(server.URL + test.path)
		testutil.RequireNoError(t, err)
		body, policy := string(testutil.RequireValue(io.ReadAll(response.Body))), response.Header.Get("Content-Security-Policy")
		response.Body.Close()
		isStrict := strings.HasPrefix(policy, "default-src 'none'") && !strings.Contains(policy, "ws:") && !strings.Contains(policy, "'unsafe")
		if body != test.body || !isStrict || strings.Contains(policy, "connect-src") != test.canConnect {
			t.Errorf("%+v: the body is %q and the policy %q", test, body, policy)
		}
	}
}

func TestListDifferences(t *testing.T) {
	release := testutil.RequireValue(Load(createBuild("script")))
	for name, test := range map[string]struct {
		site     http.Handler
		expected string
	}{
		"same":          {release, ""},
		"longer script": {testutil.RequireValue(Load(createBuild("script, and more"))), "/worker/main.js: the content differs"},
		"redirect":      {http.RedirectHandler("/other", http.StatusFound), "/: the status is 302"},
		"no policy":     {http.FileServerFS(createBuild("script")), `/: Content-Security-Policy is ""`},
	} {
		server := httptest.NewServer(test.site)
		differences := testutil.RequireValue(release.ListDifferences(t.Context(), testutil.RequireValue(url.Parse(server.URL))))
		server.Close()
		isListed := slices.ContainsFunc(differences, func(difference string) bool { return strings.HasPrefix(difference, test.expected) })
		if isListed != (test.expected != "") {
			t.Errorf("%s: the differences are %q, expected %q", name, differences, test.expected)
		}
	}
}

// gRPC alone would add 12 MB to the module.
func TestModuleLinksNoServerPackages(t *testing.T) {
	command := exec.Command("go", "list", "-deps", "hushmarket.example/hush/cmd/hush-worker")
	command.Env = append(command.Environ(), "GOOS=js", "GOARCH=wasm", "GOFLAGS=") // The race detector does not support that target.
	packages := strings.Fields(string(testutil.RequireValue(command.Output())))
	for name, expected := range map[string]bool{
		"hushmarket.example/hush/client": true, "google.golang.org/grpc": false, "net/http": false,
		"github.com/prometheus/client_golang/prometheus": false,
	} {
		if isLinked := slices.Contains(packages, name); isLinked != expected {
			t.Errorf("the module links %s: %t, expected %t", name, isLinked, expected)
		}
	}
}
