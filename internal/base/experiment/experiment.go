// Package experiment alternates timing settings within one run. journal/alert-critical-path.md has the results.
package experiment

import (
	"crypto/sha256"
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"time"
)

const windowSeconds = 4

type window struct {
	number int64
	levels map[string]int
}

var currentWindow atomic.Pointer[window]

// GetLevel returns the level of the factor name in the present window, or 0. HUSH_EXPERIMENT lists each
// factor's levels as digits, as in "seal=012 link=01". Every process draws the same level.
func GetLevel(name string) int {
	number, current := time.Now().Unix()/windowSeconds, currentWindow.Load()
	if current == nil || current.number != number {
		current = &window{number, map[string]int{}}
		for factor := range strings.FieldsSeq(os.Getenv("HUSH_EXPERIMENT")) {
			factorName, digits, _ := strings.Cut(factor, "=")
			current.levels[factorName] = int(digits[int(sha256.Sum256(fmt.Append(nil, factorName, number))[0])%len(digits)] - '0')
		}
		currentWindow.Store(current)
	}
	return current.levels[name]
}
