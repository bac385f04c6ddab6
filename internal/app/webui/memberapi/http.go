//go:build !js

package memberapi

import (
	"context"
	"encoding/json"
	"net/http"
	"strings"

	"hushmarket.example/hush/internal/app/webui"
	"hushmarket.example/hush/internal/net/wstunnel"
)

// ServeHTTP makes API the handler for webui.Listen. Each method is "POST /api/NAME", and the events are a WebSocket.
func (a *API) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	switch name := strings.TrimPrefix(request.URL.Path, "/api/"); {
	case name == EventStreamName:
		a.streamEvents(writer, request)
	case a.methods[name] == nil:
		http.NotFound(writer, request)
	case request.Method != http.MethodPost:
		http.Error(writer, "expected POST", http.StatusMethodNotAllowed)
	default:
		callMethod := func(*http.Request) (any, error) { return a.CallMethod(request.Context(), name, request.Body) }
		webui.Method(callMethod).ServeHTTP(writer, request)
	}
}

func (a *API) streamEvents(writer http.ResponseWriter, request *http.Request) {
	if a.member.Load() == nil {
		http.Error(writer, errNotOpen.Error(), http.StatusConflict)
		return
	}
	socket, err := wstunnel.UpgradeRequest(writer, request)
	if err != nil {
		return
	}
	ctx, cancel := context.WithCancel(request.Context())
	defer cancel()
	context.AfterFunc(ctx, func() { socket.Close() }) // It also ends a write to a page that does not read.
	go func() {
		defer cancel()
		_, _ = socket.Read(make([]byte, 1)) // The page sends only a close frame.
	}()
	encoder := json.NewEncoder(socket) // It writes once for each value.
	a.FollowEvents(ctx, func(batch EventBatch) error { return encoder.Encode(batch) })
}
