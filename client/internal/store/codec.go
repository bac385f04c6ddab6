package store

import "github.com/fxamacker/cbor/v2"

// Values are CBOR. Strings are byte strings, because message text need not be valid UTF-8.
var (
	encoding, _ = cbor.EncOptions{String: cbor.StringToByteString, FieldName: cbor.FieldNameToTextString}.EncMode()
	decoding, _ = cbor.DecOptions{ByteStringToString: cbor.ByteStringToStringAllowed}.DecMode()
)

// Encode returns the encoding of value's exported fields. It panics if their types cannot be encoded.
func Encode(value any) []byte {
	encoded, err := encoding.Marshal(value)
	if err != nil {
		panic(err)
	}
	return encoded
}

// Decode is the inverse of Encode. The result does not alias encoded.
func Decode(encoded []byte, value any) error { return decoding.Unmarshal(encoded, value) }
