package dataflow

import (
	"errors"

	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"

	"hushmarket.example/hush/internal/hushpb"
)

var errMalformedPart = errors.New("chunk does not match its header or the part's manifest")

// chunk is one message of a Fetch stream: a length-prefixed FetchResponse, then the elements.
// It implements transport.BulkMessage.
type chunk struct {
	isOverdue bool
	manifest  *hushpb.Manifest
	elements  [][]byte
}

func (c *chunk) MarshalBuffers() mem.BufferSlice {
	header := &hushpb.FetchResponse{Overdue: c.isOverdue, Manifest: c.manifest, Lengths: make([]uint32, len(c.elements))}
	buffers := make(mem.BufferSlice, 1, 1+len(c.elements))
	for index, element := range c.elements {
		if header.Lengths[index] = uint32(len(element)); len(element) > 0 {
			buffers = append(buffers, (*mem.SliceBuffer)(&c.elements[index])) // A pointer needs no allocation.
		}
	}
	buffers[0] = mem.SliceBuffer(protowire.AppendBytes(nil, hushpb.Marshal(header)))
	return buffers
}

func (c *chunk) UnmarshalOwned(encoded []byte) error {
	encodedHeader, headerSize := protowire.ConsumeBytes(encoded)
	if headerSize < 0 {
		return errMalformedPart
	}
	header, err := hushpb.Unmarshal[hushpb.FetchResponse](encodedHeader)
	if err != nil || len(header.Lengths) > ChunkSize {
		return errMalformedPart
	}
	*c = chunk{isOverdue: header.Overdue, manifest: header.Manifest, elements: make([][]byte, len(header.Lengths))}
	data := encoded[headerSize:]
	for index, length := range header.Lengths {
		if int64(length) > int64(len(data)) {
			return errMalformedPart
		}
		c.elements[index], data = data[:length:length], data[length:]
	}
	return nil
}
