package transport

import (
	"bytes"

	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
)

// BulkMessage is a message that encodes itself without copying its payload. Pass one to a stream's
// SendMsg or RecvMsg in place of a protobuf message.
type BulkMessage interface {
	// MarshalBuffers may return references to memory that is never modified afterwards.
	MarshalBuffers() mem.BufferSlice
	// UnmarshalOwned may retain encoded.
	UnmarshalOwned(encoded []byte) error
}

// bulkCodec is the protobuf codec, with a path for BulkMessage.
type bulkCodec struct{ encoding.CodecV2 }

func newCodec() bulkCodec { return bulkCodec{encoding.GetCodecV2(proto.Name)} }

func (c bulkCodec) Marshal(message any) (mem.BufferSlice, error) {
	if bulk, isBulk := message.(BulkMessage); isBulk {
		return bulk.MarshalBuffers(), nil
	}
	return c.CodecV2.Marshal(message)
}

func (c bulkCodec) Unmarshal(encoded mem.BufferSlice, message any) error {
	if bulk, isBulk := message.(BulkMessage); isBulk {
		buffers := make([][]byte, len(encoded))
		for index, buffer := range encoded {
			buffers[index] = buffer.ReadOnlyData()
		}
		return bulk.UnmarshalOwned(bytes.Join(buffers, nil)) // Unlike Materialize, Join does not zero the memory first.
	}
	return c.CodecV2.Unmarshal(encoded, message)
}
