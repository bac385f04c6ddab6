package reportwire

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

const (
	// MaxAttachmentsSize has room for a token, and for a directory with the default number of onion keys.
	MaxAttachmentsSize = 6 << 10
	// The attachments follow the report and their size (2 bytes). Padding therefore reads as none.
	attachmentsHeaderSize = 2

	labelFrankingKeys = "hush/v1/franking-keys\x00"
)

// ComputeKeysID identifies a directory's franking keys. Unlike its serial, which moderation could
// vary between members, the ID follows from any report that is valid under them.
func ComputeKeysID(keys *directory.Directory) uint64 {
	hashed := []byte(labelFrankingKeys)
	for _, key := range keys.FrankingKeys {
		hashed = append(hashed, key[:]...)
	}
	digest := sha256.Sum256(hashed)
	return binary.BigEndian.Uint64(digest[:]) | 1 // 0 means none.
}

func frameAttachments(encoded []byte) []byte {
	if len(encoded) == 0 {
		return nil
	}
	return slices.Concat(binary.BigEndian.AppendUint16(nil, uint16(len(encoded))), encoded)
}

// parseAttachments returns nil for absent or malformed attachments. The report is decided without them.
func parseAttachments(framed []byte) *hushpb.ReportAttachments {
	if len(framed) < attachmentsHeaderSize {
		return nil
	}
	size, rest := int(binary.BigEndian.Uint16(framed)), framed[attachmentsHeaderSize:]
	if size == 0 || size > len(rest) {
		return nil
	}
	attachments, err := hushpb.Unmarshal[hushpb.ReportAttachments](rest[:size])
	if err != nil {
		return nil
	}
	return attachments
}
