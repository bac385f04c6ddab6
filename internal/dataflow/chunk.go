package dataflow

import (
	"errors"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"hushmarket.example/hush/internal/protocol/hushpb"
)

var errMalformedPart = errors.New("chunk does not match its header or the part's manifest")

// chunk is one frame of a fetch's response: a length-prefixed FetchResponse, then the elements.
type chunk struct {
	// isIsolated implies isOverdue.
	isOverdue, isIsolated bool
	manifest              *hushpb.Manifest
	elements              [][]byte
	// frame ends with flat, the concatenation of elements. Both are nil unless the chunk was parsed or generated.
	frame, flat []byte
}

func (c *chunk) encodeHeader() []byte {
	header := &hushpb.FetchResponse{Overdue: c.isOverdue, Isolated: c.isIsolated, Manifest: c.manifest, Lengths: make([]uint32, len(c.elements))}
	for index, element := range c.elements {
		header.Lengths[index] = uint32(len(element))
	}
	return protowire.AppendBytes(nil, hushpb.Marshal(header))
}

// parseHeader also accepts a frame whose elements are incomplete.
func parseHeader(frame []byte) (header *hushpb.FetchResponse, data []byte, err error) {
	encodedHeader, headerSize := protowire.ConsumeBytes(frame)
	if headerSize < 0 {
		return nil, nil, errMalformedPart
	}
	if header, err = hushpb.Unmarshal[hushpb.FetchResponse](encodedHeader); err != nil || len(header.Lengths) > ChunkSize {
		return nil, nil, errMalformedPart
	}
	return header, frame[headerSize:], nil
}

// parseChunk returns a chunk that aliases frame.
func parseChunk(frame []byte) (*chunk, error) {
	header, data, err := parseHeader(frame)
	if err != nil {
		return nil, err
	}
	parsed := &chunk{isOverdue: header.Overdue, isIsolated: header.Isolated, manifest: header.Manifest, elements: make([][]byte, len(header.Lengths)), frame: frame, flat: data}
	for index, length := range header.Lengths {
		if int64(length) > int64(len(data)) {
			return nil, errMalformedPart
		}
		parsed.elements[index], data = data[:length:length], data[length:]
	}
	if len(data) > 0 {
		return nil, errMalformedPart
	}
	return parsed, nil
}

func (p Part) countElements() int {
	if p.Generator != nil {
		return p.Generator.ElementCount
	}
	return len(p.Elements)
}

// getChunk returns an empty chunk for an index past the end.
func (p Part) getChunk(index int, allocateFrame func(size int) []byte) (*chunk, error) {
	if index < len(p.hashedChunks) {
		return p.hashedChunks[index], nil
	}
	first, end := index*ChunkSize, min((index+1)*ChunkSize, p.countElements())
	if p.Generator == nil || first >= end {
		return &chunk{elements: SliceChunk(p.Elements, index)}, nil
	}
	frame := allocateFrame((end - first) * p.Generator.ElementSize)
	elements := slices.AppendSeq(make([][]byte, 0, end-first), slices.Chunk(frame, p.Generator.ElementSize))
	return &chunk{elements: elements, frame: frame, flat: frame}, p.Generator.WriteElements(first, end, frame)
}

// CountChunks returns the number of chunks in a part of elementCount elements.
func CountChunks(elementCount int) int { return (elementCount + ChunkSize - 1) / ChunkSize }

// SliceChunk returns the elements of chunk index, and none if there is no such chunk.
func SliceChunk[T any](elements []T, index int) []T {
	return elements[min(index*ChunkSize, len(elements)):min((index+1)*ChunkSize, len(elements))]
}
