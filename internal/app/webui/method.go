package webui

import (
	"encoding/json"
	"errors"
	"io"
	"net/http"
)

// maxArgumentsSize holds the longest message with every byte escaped, and 1,000 case IDs.
const maxArgumentsSize = 256 << 10

// Error is a failed call. The page selects its own text, in the user's language, by Code.
type Error struct {
	Code    string `json:"code"`
	Message string `json:"message"`
}

func (e *Error) Error() string { return e.Message }

// NewError returns cause with a code.
func NewError(code string, cause error) error { return &Error{Code: code, Message: cause.Error()} }

// Method answers one call. A []byte result is sent as it is, and any other as JSON.
type Method func(*http.Request) (any, error)

func (m Method) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	result, err := m(request)
	if contents, isBinary := result.([]byte); isBinary && err == nil {
		writer.Header().Set("Content-Type", "application/octet-stream")
		_, _ = writer.Write(contents) // It fails only if the browser has disconnected.
		return
	}
	writer.Header().Set("Content-Type", "application/json")
	if refusal, isRefusal := errors.AsType[*Error](err); isRefusal {
		writer.WriteHeader(http.StatusUnprocessableEntity)
		result = refusal
	} else if err != nil {
		writer.WriteHeader(http.StatusInternalServerError)
		result = NewError("internal", err)
	}
	_ = json.NewEncoder(writer).Encode(result)
}

// ReadArguments reads a request body of bounded size, and passes it to decode.
func ReadArguments(request *http.Request, decode func([]byte) error) error {
	body, err := io.ReadAll(http.MaxBytesReader(nil, request.Body, maxArgumentsSize))
	if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		return NewError("limit_exceeded", err)
	} else if err != nil {
		return err
	}
	if err := decode(body); err != nil {
		return NewError("invalid_argument", err)
	}
	return nil
}
