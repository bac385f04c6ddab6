// Package apicall defines the arguments, results and errors of a page's calls, whichever transport carries them.
package apicall

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
)

// maxArgumentsSize holds the longest message with every byte escaped, and 1,000 case IDs.
const maxArgumentsSize = 256 << 10

// CodeInternal is the code of an error that has no other.
const CodeInternal = "internal"

// Error is a failed call. The page selects its own text, in the user's language, by Code.
type Error struct {
	Code    string `json:"code"`
	Message string `json:"message"`
}

func (e *Error) Error() string { return e.Message }

// NewError returns cause with a code.
func NewError(code string, cause error) error { return &Error{Code: code, Message: cause.Error()} }

// ConvertError returns the Error in err's chain, or else one with CodeInternal.
func ConvertError(err error) *Error {
	if refusal, isRefusal := errors.AsType[*Error](err); isRefusal {
		return refusal
	}
	return &Error{Code: CodeInternal, Message: err.Error()}
}

// ReadArguments reads a body of bounded size, and passes it to decode.
func ReadArguments(body io.Reader, decode func([]byte) error) error {
	encoded, err := io.ReadAll(io.LimitReader(body, maxArgumentsSize+1))
	if err != nil {
		return err
	}
	if len(encoded) > maxArgumentsSize {
		return NewError("limit_exceeded", fmt.Errorf("the arguments exceed %d bytes", maxArgumentsSize))
	}
	if err := decode(encoded); err != nil {
		return NewError("invalid_argument", err)
	}
	return nil
}

// ReadLeadingArguments decodes the JSON at the start of body into arguments, and returns the bytes that follow it.
func ReadLeadingArguments(body io.Reader, arguments any) (rest io.Reader, err error) {
	decoder := json.NewDecoder(io.LimitReader(body, maxArgumentsSize))
	if err := decoder.Decode(arguments); err != nil {
		return nil, NewError("invalid_argument", err)
	}
	return io.MultiReader(decoder.Buffered(), body), nil
}

// EncodeResult returns a []byte result as it is, and any other as JSON.
func EncodeResult(result any) (encoded []byte, contentType string, err error) {
	if contents, isBinary := result.([]byte); isBinary {
		return contents, "application/octet-stream", nil
	}
	encoded, err = json.Marshal(result)
	return encoded, "application/json", err
}
