//go:build !linux

package wan

import (
	"context"
	"errors"
)

// Reexecute fails, because only Linux has network namespaces.
func Reexecute(context.Context, Config) error {
	return errors.New("a workload with network.sites needs Linux")
}
