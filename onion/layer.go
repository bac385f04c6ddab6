package onion

import (
	"encoding/binary"
	"slices"

	"hushmarket.example/hush/internal/crypto/hpkebatch"
)

// Domain-separation labels. They carry the format version, which therefore
// costs no bytes on the wire.
const (
	labelLayer    = "hush/v1/onion-layer\x00"
	labelReplyKey = "hush/v1/reply-key\x00"
	labelReply    = "hush/v1/reply\x00"
	labelFiller   = "hush/v1/reply-filler\x00"
)

// layerInfo is what the HPKE info parameter of a layer binds.
type layerInfo struct {
	network         [32]byte
	directoryDigest [32]byte
	position        int
	round           uint64
	class           Class
}

func (l layerInfo) deriveParameters() *hpkebatch.Parameters {
	info := binary.BigEndian.AppendUint64(slices.Concat([]byte(labelLayer), l.network[:], l.directoryDigest[:], []byte{byte(l.position)}), l.round)
	if l.class != ClassWrite {
		info = append(info, byte(l.class))
	}
	return hpkebatch.NewParameters(info, labelReplyKey)
}
