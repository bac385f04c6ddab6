//go:build !js

package memberapi

import (
	"net/http"
	"strings"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"

	"hushmarket.example/hush/internal/app/webui"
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
	socket, err := websocket.Accept(writer, request, &websocket.AcceptOptions{Subprotocols: request.Header.Values("Sec-WebSocket-Protocol")})
	if err != nil {
		return // Accept has sent the error.
	}
	defer socket.Close(websocket.StatusGoingAway, "")
	ctx := socket.CloseRead(request.Context())
	a.FollowEvents(ctx, func(batch EventBatch) error { return wsjson.Write(ctx, socket, batch) })
}
