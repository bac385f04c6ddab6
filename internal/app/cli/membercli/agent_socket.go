package membercli

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"time"

	"hushmarket.example/hush/internal/base/durable"
	"hushmarket.example/hush/internal/net/connlimit"
	"hushmarket.example/hush/internal/net/identitytls"
)

// The agent and its callers authenticate each other with mutual TLS. Each side proves that it has read a key file beside
// the socket, which only this user can open, and which the agent replaces at each start. So nothing depends on whether
// a platform enforces the permissions of a socket.
const (
	// socketName carries the version of the agent protocol.
	socketName    = "v2.sock"
	keyFileSuffix = ".key"
	// maxSocketPathLength is below every platform's limit on the path of a Unix socket.
	maxSocketPathLength = 100
)

var unauthenticatedLimits = connlimit.Limits{MaxCount: 256, MaxReadSize: connlimit.MaxHandshakeSize, Timeout: 10 * time.Second}

// listenOnSocket returns a listener whose connections pass no data until their peer has authenticated.
func listenOnSocket(home string) (net.Listener, error) {
	return trySocketPaths(home, listenAtPath)
}

func listenAtPath(path string) (net.Listener, error) {
	// A copied profile may have wider permissions.
	if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), restrictDirectory(filepath.Dir(path))); err != nil {
		return nil, err
	}
	// The caller holds the profile's lock, so an existing socket is stale.
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	seed := make([]byte, ed25519.SeedSize)
	rand.Read(seed)
	config, err := newAgentTLSConfig(seed)
	if err != nil {
		return nil, err
	}
	if err := durable.WriteSecretFile(path+keyFileSuffix, seed); err != nil {
		return nil, err
	}
	listener, err := net.Listen("unix", path)
	if err != nil {
		return nil, err
	}
	return tls.NewListener(connlimit.LimitListener(listener, unauthenticatedLimits), config), nil
}

// dialAgent returns a connection to the authenticated agent of the profile at home.
func dialAgent(ctx context.Context, home string) (net.Conn, error) {
	return trySocketPaths(home, func(path string) (net.Conn, error) { return dialPath(ctx, path) })
}

func dialPath(ctx context.Context, path string) (net.Conn, error) {
	seed, err := os.ReadFile(path + keyFileSuffix)
	if err != nil {
		return nil, err
	}
	config, err := newAgentTLSConfig(seed)
	if err != nil {
		return nil, err
	}
	return (&tls.Dialer{Config: config}).DialContext(ctx, "unix", path)
}

// newAgentTLSConfig returns the configuration of either side, which accepts only a peer that has the same seed.
func newAgentTLSConfig(seed []byte) (*tls.Config, error) {
	if len(seed) != ed25519.SeedSize {
		return nil, fmt.Errorf("the agent's key has %d bytes, expected %d", len(seed), ed25519.SeedSize)
	}
	key := ed25519.NewKeyFromSeed(seed)
	certificate, err := identitytls.IssueCertificate(key, "agent")
	if err != nil {
		return nil, err
	}
	config := identitytls.NewClientTLSConfig(key.Public().(ed25519.PublicKey), "")
	config.Certificates, config.ClientAuth, config.SessionTicketsDisabled = []tls.Certificate{certificate}, tls.RequireAnyClientCert, true
	return config, nil
}

// trySocketPaths returns the result of the first path for which open succeeds. The profile's file system, such as FAT, may lack sockets.
func trySocketPaths[T any](home string, open func(path string) (T, error)) (result T, err error) {
	for _, getPath := range []func(string) (string, error){getSocketPath, getCacheSocketPath} {
		path, attemptErr := getPath(home)
		if attemptErr == nil {
			if result, attemptErr = open(path); attemptErr == nil {
				return result, nil
			}
		}
		err = cmp.Or(err, attemptErr)
	}
	return result, err
}

func getSocketPath(home string) (string, error) {
	if path := filepath.Join(home, "agent", socketName); len(path) <= maxSocketPathLength {
		return path, nil
	}
	return getCacheSocketPath(home)
}

func getCacheSocketPath(home string) (string, error) {
	cacheDirectory, err := os.UserCacheDir()
	digest := sha256.Sum256([]byte(home))
	return filepath.Join(cacheDirectory, "hush", fmt.Sprintf("%x-%s", digest[:8], socketName)), err
}
