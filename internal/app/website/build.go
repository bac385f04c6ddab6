package website

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
)

// FinishBuild adds the service worker, SHA256SUMS and the precompressed copies to the files in outputDirectory.
// serviceWorkerSource is the script without the list of the release's files. isFast selects the quickest compression.
func FinishBuild(outputDirectory string, serviceWorkerSource []byte, isFast bool) error {
	files, build := map[string][]byte{}, os.DirFS(outputDirectory)
	err := fs.WalkDir(build, ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			files[name], err = fs.ReadFile(build, name)
		}
		return err
	})
	if err != nil {
		return err
	}
	if files[serviceWorkerName], err = buildServiceWorker(files, serviceWorkerSource); err != nil {
		return err
	}
	var manifest []byte
	var writes errgroup.Group
	writeFile := func(name string, contents []byte) error {
		return os.WriteFile(filepath.Join(outputDirectory, name), contents, 0o644)
	}
	for _, name := range slices.Sorted(maps.Keys(files)) {
		manifest = fmt.Appendf(manifest, "%x  %s\n", sha256.Sum256(files[name]), name)
		for _, format := range encodings {
			writes.Go(func() error {
				var compressed bytes.Buffer
				writer := format.newWriter(&compressed, isFast)
				_, err := writer.Write(files[name])
				if err = errors.Join(err, writer.Close()); err != nil || compressed.Len() >= len(files[name]) {
					return err
				}
				return writeFile(name+format.extension, compressed.Bytes())
			})
		}
	}
	return errors.Join(writes.Wait(), writeFile(serviceWorkerName, files[serviceWorkerName]), writeFile(manifestName, manifest))
}

// buildServiceWorker prepends the constants of worker/site/release.d.ts. Any change of a file thus changes the script, which is how
// a browser learns of a release.
func buildServiceWorker(files map[string][]byte, source []byte) ([]byte, error) {
	digests := map[string]string{}
	for name, contents := range files {
		if !strings.HasSuffix(name, ".txt") { // The app does not load the licences.
			digests[strings.TrimSuffix("/"+name, indexName)] = fmt.Sprintf("%x", sha256.Sum256(contents))
		}
	}
	encoded, err := json.Marshal(digests)
	return fmt.Appendf(nil, "const releaseID = '%x';\nconst releaseDigests = %s;\n%s", sha256.Sum256(encoded), encoded, source), err
}
