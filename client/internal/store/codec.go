package store

import (
	"fmt"
	"reflect"
	"sync"

	"github.com/fxamacker/cbor/v2"
)

// Values other than Records are CBOR. Strings are byte strings, because text need not be valid UTF-8.
var (
	encoding, _ = cbor.EncOptions{String: cbor.StringToByteString, FieldName: cbor.FieldNameToTextString}.EncMode()
	decoding, _ = cbor.DecOptions{ByteStringToString: cbor.ByteStringToStringAllowed}.DecMode()
)

var coderPool = sync.Pool{New: func() any { return new(Coder) }}

// Encode returns the encoding of the exported fields that value points to. It panics if they cannot be encoded.
func Encode(value any) []byte {
	if record, ok := value.(Record); ok {
		coder := coderPool.Get().(*Coder)
		defer coderPool.Put(coder)
		coder.data = coder.data[:0]
		record.CodeFields(coder)
		return append(make([]byte, 0, len(coder.data)), coder.data...)
	}
	if reflect.TypeOf(value).Kind() != reflect.Pointer {
		panic(fmt.Sprintf("store: Encode of %T, expected a pointer", value)) // Decode might treat it as a Record.
	}
	encoded, err := encoding.Marshal(value)
	if err != nil {
		panic(err)
	}
	return encoded
}

// Decode is the inverse of Encode. The result does not alias encoded.
func Decode(encoded []byte, value any) error {
	record, ok := value.(Record)
	if !ok {
		return decoding.Unmarshal(encoded, value)
	}
	coder := &Coder{data: encoded, isDecoding: true}
	if record.CodeFields(coder); coder.isMalformed || len(coder.data) > 0 {
		return fmt.Errorf("malformed %T of %d bytes", value, len(encoded))
	}
	return nil
}
