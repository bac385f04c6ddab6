// Package webui serves an embedded page and its API on loopback, to one user.
//
// The page's URL carries a secret token in its fragment, and the page sends it as a bearer token.
// A cookie would not do: browsers send it to every port of a host, and so to other local users'
// servers. The token stops cross-site requests and other local users; the Host check stops DNS rebinding.
package webui

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	"embed"
	"errors"
	"fmt"
	"net"
	"net/http"
	"path"
	"strings"
	"time"

	"hushmarket.example/hush/internal/net/connlimit"
)

const (
	contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self' blob:; media-src blob:; " +
		"connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"
	readHeaderTimeout = 10 * time.Second
	// A browser sends the cookies of every other server on loopback.
	maxHeaderSize = 64 << 10
	// maxUnauthenticatedCount bounds the connections that have not presented the token.
	maxUnauthenticatedCount = 256
)

//go:embed assets
var assets embed.FS

// contentTypes replaces package mime, which the Windows registry can override with types that browsers refuse.
var contentTypes = map[string]string{
	".html": "text/html; charset=utf-8", ".js": "text/javascript; charset=utf-8", ".css": "text/css; charset=utf-8", ".svg": "image/svg+xml",
}

// Page names a directory of assets.
type Page string

// The pages.
const (
	MemberPage    Page = "member"
	ModeratorPage Page = "moderator"
)

// Server is a page that listens on loopback.
type Server struct {
	listener net.Listener
	token    string
	page     Page
	api      http.Handler
}

// Listen binds port, or a free port if it is 0. Paths under /api/ go to api, which must bound the
// bodies that it reads, and need the token. All other paths are embedded files, and are public.
func Listen(port int, page Page, api http.Handler) (*Server, error) {
	listener, err := net.Listen("tcp", fmt.Sprintf("127.0.0.1:%d", port))
	if err != nil {
		return nil, fmt.Errorf("%w: choose another port with --port", err)
	}
	return &Server{listener: listener, token: rand.Text(), page: page, api: api}, nil
}

// URL returns the address to open in a browser. It is secret.
func (s *Server) URL() string {
	return fmt.Sprintf("http://%s/#token=%s", s.listener.Addr(), s.token)
}

// Serve answers requests until ctx ends.
func (s *Server) Serve(ctx context.Context) error {
	server := &http.Server{
		Handler: s, ReadHeaderTimeout: readHeaderTimeout, MaxHeaderBytes: maxHeaderSize,
		BaseContext: func(net.Listener) context.Context { return ctx },
	}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	listener := connlimit.LimitListener(s.listener, connlimit.Limits{MaxCount: maxUnauthenticatedCount})
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

func (s *Server) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	header := writer.Header()
	header.Set("Content-Security-Policy", contentSecurityPolicy)
	header.Set("Cross-Origin-Opener-Policy", "same-origin")
	header.Set("Cross-Origin-Resource-Policy", "same-origin")
	header.Set("Referrer-Policy", "no-referrer")
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Cache-Control", "no-store")
	switch {
	case request.Host != s.listener.Addr().String():
		http.Error(writer, "unexpected Host header: open the URL that hush printed", http.StatusMisdirectedRequest)
	case !strings.HasPrefix(request.URL.Path, "/api/"):
		s.serveAsset(writer, request)
	case !s.hasToken(request):
		http.Error(writer, "missing or wrong token: open the URL that hush printed", http.StatusUnauthorized)
	default:
		localAddress, _ := request.Context().Value(http.LocalAddrContextKey).(net.Addr)
		connlimit.MarkAuthenticated(localAddress)
		s.api.ServeHTTP(writer, request)
	}
}

// hasToken also accepts the token as the subprotocol, which is the only header that a page can set on a WebSocket.
func (s *Server) hasToken(request *http.Request) bool {
	return subtle.ConstantTimeCompare([]byte(request.Header.Get("Authorization")), []byte("Bearer "+s.token)) == 1 ||
		subtle.ConstantTimeCompare([]byte(request.Header.Get("Sec-WebSocket-Protocol")), []byte("bearer."+s.token)) == 1
}

func (s *Server) serveAsset(writer http.ResponseWriter, request *http.Request) {
	name := request.URL.Path
	if name == "/" {
		name = fmt.Sprintf("/%s/index.html", s.page)
	}
	contents, err := assets.ReadFile("assets" + name)
	if err != nil {
		http.NotFound(writer, request)
		return
	}
	writer.Header().Set("Content-Type", contentTypes[path.Ext(name)])
	_, _ = writer.Write(contents) // It fails only if the browser has disconnected.
}
