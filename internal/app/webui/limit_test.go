package webui

import (
	"net/http"
	"testing"

	"hushmarket.example/hush/internal/testutil"
)

func TestUnauthenticatedConnectionsAreBounded(t *testing.T) {
	server := testutil.RequireValue(Listen(0, MemberPage, http.NotFoundHandler()))
	go func() { _ = server.Serve(t.Context()) }()
	defer testutil.RequireConnectionLimit(t, "tcp", server.listener.Addr().String(), maxUnauthenticatedCount)()
	response, err := http.Get(server.URL())
	testutil.RequireNoError(t, err)
	if response.Body.Close(); response.StatusCode != http.StatusOK {
		t.Errorf("status = %d, expected 200", response.StatusCode)
	}
}
