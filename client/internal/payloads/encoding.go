package payloads

import (
	"bytes"
	"compress/flate"
	"errors"
	"fmt"
	"io"

	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// A long text is compressed, because each record costs its sender a slot. The compressor's input is that one text, so the
// number of records depends on nothing else that is secret, and on nothing that another member chooses.

const (
	// Compressing fewer than minDeflatedSize bytes saves no record.
	minDeflatedSize = 200
	// maxInflationRatio bounds how much more a record makes its recipient store, and write in a report.
	maxInflationRatio = 4
)

// EncodePayload returns the plaintext of payload.
func EncodePayload(payload *hushpb.Payload) []byte {
	if len(payload.Content) < minDeflatedSize || !IsTextPayload(payload) {
		return hushpb.Marshal(payload)
	}
	var deflated bytes.Buffer
	writer, _ := flate.NewWriter(&deflated, flate.BestCompression) // The level is valid, and a bytes.Buffer never fails.
	_, _ = writer.Write(payload.Content)
	_ = writer.Close()
	// The field's key is one byte longer than that of the content.
	if deflated.Len()+1 >= len(payload.Content) || maxInflationRatio*deflated.Len() < len(payload.Content) {
		return hushpb.Marshal(payload)
	}
	compressed := proto.CloneOf(payload)
	compressed.Content, compressed.DeflatedContent = nil, deflated.Bytes()
	return hushpb.Marshal(compressed)
}

// ParsePayload is the inverse of EncodePayload. Its result has no DeflatedContent.
func ParsePayload(encoded []byte) (*hushpb.Payload, error) {
	payload, err := hushpb.Unmarshal[hushpb.Payload](encoded)
	if err != nil || len(payload.DeflatedContent) == 0 {
		return payload, err
	}
	if len(payload.Content) > 0 {
		return nil, errors.New("the payload has both content and deflated_content")
	}
	maxSize := min(maxInflationRatio*len(payload.DeflatedContent), franking.MaxContentSize)
	content, err := io.ReadAll(io.LimitReader(flate.NewReader(bytes.NewReader(payload.DeflatedContent)), int64(maxSize)+1))
	if err != nil {
		return nil, fmt.Errorf("inflate deflated_content: %w", err)
	}
	if len(content) > maxSize {
		return nil, fmt.Errorf("deflated_content inflates to over %d bytes", maxSize)
	}
	payload.Content, payload.DeflatedContent = content, nil
	return payload, nil
}
