// Package testutil holds the assertions and waits that the tests of all packages share.
package testutil

import (
	"time"
)

// Reporter is the part of testing.TB that property tests and simulations also provide.
type Reporter interface {
	Helper()
	Fatalf(format string, arguments ...any)
}

// RequireNoError ends the test if err is not nil.
func RequireNoError(t Reporter, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("unexpected error: %v", err)
	}
}

// PanicOnError is RequireNoError for code that has no Reporter. The panic runs the test's cleanups.
func PanicOnError(err error) {
	if err != nil {
		panic(err)
	}
}

// RequireValue wraps a call with two results. It returns value, or panics if err is not nil.
func RequireValue[T any](value T, err error) T {
	PanicOnError(err)
	return value
}

// PollUntil calls condition every interval, and reports whether it returned true within timeout.
func PollUntil(timeout, interval time.Duration, condition func() bool) bool {
	for deadline := time.Now().Add(timeout); !condition(); time.Sleep(interval) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}

const receiveTimeout = time.Minute

// ReceiveValue returns the next of values, and ends the test if none arrives within receiveTimeout.
func ReceiveValue[T any](t Reporter, values <-chan T) (value T) {
	t.Helper()
	select {
	case value = <-values:
	case <-time.After(receiveTimeout):
		t.Fatalf("no %T arrived within %v", value, receiveTimeout)
	}
	return value
}
