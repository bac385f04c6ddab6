package browsertest

import (
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
)

// gatedAPI delays or fails the calls of one method.
type gatedAPI struct {
	http.Handler
	method string
	// gate blocks the method while it is locked.
	gate sync.RWMutex
	// dropsResponses makes a call take effect, and hides its result from the page.
	dropsResponses atomic.Bool
	callCount      atomic.Int32
}

func (a *gatedAPI) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if request.URL.Path != "/api/"+a.method {
		a.Handler.ServeHTTP(writer, request)
		return
	}
	dropsResponse := a.dropsResponses.Load()
	a.callCount.Add(1)
	a.gate.RLock()
	defer a.gate.RUnlock()
	if dropsResponse {
		http.Error(writer, "the test dropped the response", http.StatusUnprocessableEntity)
		writer = httptest.NewRecorder()
	}
	a.Handler.ServeHTTP(writer, request)
}
