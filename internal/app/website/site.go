// Package website serves the web app's static files, as scripts/build-web writes them, and compares a site with them.
package website

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"path"
	"strings"
	"time"
)

const (
	manifestName = "SHA256SUMS"
	indexName    = "index.html"
	// workerPrefix starts the names of the files that the worker runs. A worker follows the policy of its own response.
	workerPrefix      = "worker/"
	serviceWorkerName = "service_worker.js"

	basePolicy = "default-src 'none'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; " +
		"trusted-types hush-worker; worker-src 'self'; "
	// The page, which shows other members' text, can connect to nothing.
	pagePolicy          = basePolicy + "script-src 'self'; style-src 'self'; img-src 'self' blob:; media-src blob:; manifest-src 'self'"
	serviceWorkerPolicy = basePolicy + "script-src 'self' 'wasm-unsafe-eval'; connect-src 'self'"
	workerPolicy        = serviceWorkerPolicy + " wss:"
)

// contentTypes replaces package mime, which the Windows registry can override with types that browsers refuse.
var contentTypes = map[string]string{
	".html": "text/html; charset=utf-8", ".js": "text/javascript; charset=utf-8", ".css": "text/css; charset=utf-8",
	".svg": "image/svg+xml", ".wasm": "application/wasm", ".txt": "text/plain; charset=utf-8", "": "text/plain; charset=utf-8",
	".png": "image/png", ".webmanifest": "application/manifest+json",
}

type file struct {
	contents []byte
	digest   [sha256.Size]byte
	// compressed holds the build's precompressed copies, by the name of their encoding.
	compressed map[string][]byte
}

// Site holds one build in memory.
type Site struct{ files map[string]file }

// Load reads the files that the build's SHA256SUMS lists, and their precompressed copies, and checks all against the digests.
func Load(build fs.FS) (*Site, error) {
	manifest, err := fs.ReadFile(build, manifestName)
	if err != nil {
		return nil, err
	}
	s := &Site{files: map[string]file{manifestName: newFile(manifest)}}
	for line := range strings.Lines(string(manifest)) {
		expectedDigest, name, _ := strings.Cut(strings.TrimSpace(line), "  ")
		contents, err := fs.ReadFile(build, name)
		if err != nil {
			return nil, fmt.Errorf("%s lists %q: %w", manifestName, name, err)
		}
		if s.files[name] = newFile(contents); fmt.Sprintf("%x", s.files[name].digest) != expectedDigest {
			return nil, fmt.Errorf("%s does not have the digest that %s lists", name, manifestName)
		}
		if err := s.files[name].loadCompressedCopies(build, name); err != nil {
			return nil, err
		}
	}
	if _, isListed := s.files[indexName]; !isListed {
		return nil, fmt.Errorf("%s does not list %s", manifestName, indexName)
	}
	return s, nil
}

func newFile(contents []byte) file {
	return file{contents, sha256.Sum256(contents), map[string][]byte{}}
}

func (f file) loadCompressedCopies(build fs.FS, name string) error {
	for _, format := range encodings {
		compressed, err := fs.ReadFile(build, name+format.extension)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return err
		}
		if isEqual, err := hasContents(format.name, bytes.NewReader(compressed), f.contents); !isEqual {
			return errors.Join(fmt.Errorf("%s%s does not decompress to %s", name, format.extension, name), err)
		}
		f.compressed[format.name] = compressed
	}
	return nil
}

func getFileName(requestPath string) string {
	return cmp.Or(strings.TrimPrefix(requestPath, "/"), indexName)
}

// GetDigest returns the SHA-256 of SHA256SUMS, which identifies the build.
func (s *Site) GetDigest() string { return fmt.Sprintf("%x", s.files[manifestName].digest) }

// buildSecurityHeaders also allows WebSockets without TLS to a site without TLS, which browsers run only from loopback.
func buildSecurityHeaders(name string, isSecure bool) map[string]string {
	policy := pagePolicy
	if strings.HasPrefix(name, workerPrefix) {
		if policy = workerPolicy; !isSecure {
			policy += " ws:"
		}
	}
	caching := "no-cache"
	if name == serviceWorkerName { // The app's update checks reach the site only when this has expired.
		policy, caching = serviceWorkerPolicy, "max-age=86400"
	}
	return map[string]string{
		"Cache-Control":                caching,
		"Content-Security-Policy":      policy,
		"Cross-Origin-Opener-Policy":   "same-origin",
		"Cross-Origin-Resource-Policy": "same-origin",
		"Referrer-Policy":              "no-referrer",
		"X-Content-Type-Options":       "nosniff",
	}
}

// ServeHTTP sets no cookie and logs nothing.
func (s *Site) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	name, header := getFileName(request.URL.Path), writer.Header()
	for key, value := range buildSecurityHeaders(name, request.TLS != nil) {
		header.Set(key, value)
	}
	if request.TLS != nil {
		header.Set("Strict-Transport-Security", "max-age=31536000")
	}
	served, isListed := s.files[name]
	if !isListed {
		http.NotFound(writer, request)
		return
	}
	contents, tag := served.contents, fmt.Sprintf(`"%x"`, served.digest[:16])
	for _, format := range encodings {
		if compressed := served.compressed[format.name]; compressed != nil && strings.Contains(request.Header.Get("Accept-Encoding"), format.name) {
			contents, tag = compressed, fmt.Sprintf(`"%x-%s"`, served.digest[:16], format.name)
			header.Set("Content-Encoding", format.name)
			break
		}
	}
	header.Set("Content-Type", contentTypes[path.Ext(name)])
	header.Set("Vary", "Accept-Encoding")
	header.Set("ETag", tag)
	http.ServeContent(writer, request, name, time.Time{}, bytes.NewReader(contents))
}
