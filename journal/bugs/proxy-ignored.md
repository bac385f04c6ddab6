# Proxy variables were ignored

**Found by** a model that wrote none of the code.

**Symptom.** A member who set `ALL_PROXY` for Tor connected directly.

**Fix.** Every connection of a member goes through `proxydial`. It uses the SOCKS client of golang.org/x/net/proxy, but not its `FromEnvironment`, which connects directly if the URL is invalid or has an unknown scheme. That package has no CONNECT, so `net/http` writes and parses that exchange.

**Cost.** Someone who has the variables for other programs now uses the proxy. An HTTP proxy is skipped for loopback, as in `net/http`, so that local networks keep working.

**Test.** `proxydial.TestTheProxyResolvesTheHostName` and `TestOnlyAnExemptHostIsDialedDirectly`, against mock proxies. Tor itself was not tried.
