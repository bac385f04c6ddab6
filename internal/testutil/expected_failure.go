package testutil

import "testing"

// ExpectFailure marks one check as expected to fail because of knownIssue, an entry of docs/known-issues.md.
// checkErr is the result of checking the correct behavior. If it is nil, the test fails with an unexpected pass.
// Every other assertion of the test, such as those of its setup, fails as usual.
func ExpectFailure(t testing.TB, knownIssue string, checkErr error) {
	t.Helper()
	if checkErr == nil {
		t.Errorf("unexpected pass of the known issue %q: assert the behavior directly, and remove the issue from docs/known-issues.md", knownIssue)
		return
	}
	t.Logf("expected failure of the known issue %q: %v", knownIssue, checkErr)
}
