package testutil

import (
	"errors"
	"testing"
)

type errorCounter struct {
	testing.TB
	errorCount int
}

func (c *errorCounter) Errorf(string, ...any) { c.errorCount++ }

func TestExpectFailureReportsOnlyAnUnexpectedPass(t *testing.T) {
	for checkErr, expectedCount := range map[error]int{nil: 1, errors.New("wrong result"): 0} {
		counter := &errorCounter{TB: t}
		ExpectFailure(counter, "example", checkErr)
		if counter.errorCount != expectedCount {
			t.Errorf("checkErr %v: reported %d errors, expected %d", checkErr, counter.errorCount, expectedCount)
		}
	}
}
