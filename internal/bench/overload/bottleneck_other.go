//go:build !linux

package overload

import (
	"context"
	"errors"
)

// MonitorCPUs needs Linux.
func (*Bottleneck) MonitorCPUs(context.Context, int) error { return errors.ErrUnsupported }
