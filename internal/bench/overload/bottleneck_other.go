//go:build !linux

package overload

import (
	"context"
	"errors"
)

// SampleCPUs needs Linux.
func (*Bottleneck) SampleCPUs(context.Context, int) error { return errors.ErrUnsupported }
