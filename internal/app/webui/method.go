package webui

import (
	"encoding/json"
	"net/http"

	"hushmarket.example/hush/internal/app/webui/apicall"
)

// Method answers one call over HTTP. Package apicall defines its results and errors.
type Method func(*http.Request) (any, error)

func (m Method) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	result, err := m(request)
	if err == nil {
		var encoded []byte
		var contentType string
		if encoded, contentType, err = apicall.EncodeResult(result); err == nil {
			writer.Header().Set("Content-Type", contentType)
			_, _ = writer.Write(encoded) // It fails only if the browser has disconnected.
			return
		}
	}
	failure, status := apicall.ConvertError(err), http.StatusUnprocessableEntity
	if failure.Code == apicall.CodeInternal {
		status = http.StatusInternalServerError
	}
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(status)
	_ = json.NewEncoder(writer).Encode(failure)
}
