//go:build !js

package store

import (
	"github.com/gofrs/flock"
	"github.com/ncruces/go-sqlite3/vfs"
)

const platformStatements = ""

type fileLock = *flock.Flock

func newFileLock(path string) fileLock { return flock.New(path) }

func getPlatformVFS() vfs.VFSFilename { return vfs.Find("").(vfs.VFSFilename) }
