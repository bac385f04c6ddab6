// Package hushpb holds the code generated from proto/hush/v1.
package hushpb

import (
	"bytes"
	"fmt"

	"google.golang.org/protobuf/proto"
)

// Marshal encodes message deterministically. It panics if a string field is not valid UTF-8,
// the only way that encoding a proto3 message fails, so unvalidated text belongs in bytes fields.
func Marshal(message proto.Message) []byte {
	encoded, err := proto.MarshalOptions{Deterministic: true}.Marshal(message)
	if err != nil {
		panic(err)
	}
	return encoded
}

// Unmarshal decodes a new message of type M.
func Unmarshal[M any, P interface {
	*M
	proto.Message
}](encoded []byte) (*M, error) {
	message := new(M)
	if err := proto.Unmarshal(encoded, P(message)); err != nil {
		return nil, fmt.Errorf("decode %s: %w", proto.MessageName(P(message)).Name(), err)
	}
	return message, nil
}

// IsExactEncoding reports whether encoded is the output of Marshal for the known fields of message.
func IsExactEncoding(encoded []byte, message proto.Message) bool {
	known := message.ProtoReflect().New().Interface()
	return proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(Marshal(message), known) == nil && bytes.Equal(encoded, Marshal(known))
}
