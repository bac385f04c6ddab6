package main

import (
	"archive/zip"
	"os"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"
	"github.com/rogpeppe/go-internal/testscript"
)

// extractRelease implements "extract-release ARCHIVE TIME", which unpacks files that a release wrote before TIME.
// It sets OFFSET to the clock offset that returns to TIME, so that the files never expire.
func extractRelease(script *testscript.TestScript, _ bool, arguments []string) {
	// The archive's signed topologies fix the ports, so only one copy can run on a machine.
	portLock := flock.New(filepath.Join(os.TempDir(), "hush-test-"+arguments[0]+".lock"))
	script.Check(portLock.Lock())
	script.Defer(func() { _ = portLock.Close() })

	archive, err := zip.OpenReader(filepath.Join("testdata", arguments[0]))
	script.Check(err)
	defer archive.Close()
	script.Check(os.CopyFS(script.MkAbs("."), archive))
	writtenAt, err := time.Parse(time.RFC3339, arguments[1])
	script.Check(err)
	script.Setenv("OFFSET", time.Until(writtenAt).Round(time.Second).String())
}
