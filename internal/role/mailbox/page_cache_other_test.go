//go:build !linux

package mailbox_test

import (
	"errors"
	"os"
)

func evictFile(*os.File) error { return errors.ErrUnsupported }
