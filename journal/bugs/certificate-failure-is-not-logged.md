# A node without a certificate for browsers logged nothing

Found by a model, as an independent tester.

**How it showed.** The ACME service refused the node's account. No browser could connect, and the log had no error.

**Cause.** The ACME client returns its errors only to a handshake, whose errors the member port discards. A renewed file that could not be loaded was ignored too.

**Fix.** Both are logged, at most once a minute. Errors for other host names and for challenges are not, since any peer can cause them. `hush node status` does not show the failure.

**Tests.** `TestRefusalOfTheACMEServiceIsLoggedOnce` and `TestUnreadableRenewalIsLogged` in `internal/net/webpki`.
