//go:build !linux

package dbfiles

import (
	"errors"
	"os"
	"time"
)

func evictFile(*os.File) error { return errors.ErrUnsupported }

func blockThread(duration time.Duration) { time.Sleep(duration) }
