package webui

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestGuards(t *testing.T) {
	api := http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusNoContent) })
	server, err := Listen(0, MemberPage, api)
	if err != nil {
		t.Fatal(err)
	}
	defer server.listener.Close()
	host := server.listener.Addr().String()
	_, token, _ := strings.Cut(server.URL(), "#token=")
	for _, test := range []struct {
		host, path, token string
		expected          int
	}{
		{host, "/", "", http.StatusOK},
		{host, "/shared/page.js", "", http.StatusOK},
		{host, "/shared", "", http.StatusNotFound},
		{host, "/../webui.go", "", http.StatusNotFound},
		{host, "/api/call", token, http.StatusNoContent},
		{host, "/api/call", "", http.StatusUnauthorized},
		{host, "/api/call", token + "x", http.StatusUnauthorized},
		{host, "//api/call", "", http.StatusNotFound},
		{"rebound.example", "/api/call", token, http.StatusMisdirectedRequest},
	} {
		request, response := httptest.NewRequest(http.MethodGet, "http://"+test.host+test.path, nil), httptest.NewRecorder()
		request.Header.Set("Authorization", "Bearer "+test.token)
		server.ServeHTTP(response, request)
		if response.Code != test.expected || response.Header().Get("Content-Security-Policy") == "" {
			t.Errorf("%+v: got status %d and headers %v", test, response.Code, response.Header())
		}
	}
}

func TestSubprotocolNeedsTheToken(t *testing.T) {
	server := &Server{token: "SECRET"}
	for subprotocol, expected := range map[string]bool{"bearer.SECRET": true, "bearer.SECRETX": false, "bearer.": false, "": false} {
		request := httptest.NewRequest(http.MethodGet, "/api/watchEvents", nil)
		request.Header.Set("Sec-WebSocket-Protocol", subprotocol)
		if actual := server.hasToken(request); actual != expected {
			t.Errorf("subprotocol %q: hasToken is %v, expected %v", subprotocol, actual, expected)
		}
	}
}
