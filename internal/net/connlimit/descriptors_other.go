//go:build !unix

package connlimit

import "math"

// GetDescriptorLimit returns a large number, because this system has no such limit for each process.
func GetDescriptorLimit() int { return math.MaxInt32 }
