package kv

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/hushpb"
)

// FormatVersion is the version of the mailbox tier's keys and values.
const FormatVersion = 1

var headKey = []byte("H")

// Head is the small part of a state machine's state, which every command loads and stores whole.
type Head interface {
	proto.Message
	GetFormatVersion() uint32
}

// LoadHead decodes the stored head into head, which stays empty in a new database.
func (r *Reader) LoadHead(head Head) {
	if r.GetMessage(headKey, head) && head.GetFormatVersion() != FormatVersion {
		r.SetError(fmt.Errorf("mailbox state has format version %d, expected %d", head.GetFormatVersion(), FormatVersion))
	}
}

// StoreHead stores head, whose format version the caller has set.
func (w Writer) StoreHead(head Head) {
	w.Set(headKey, hushpb.Marshal(head))
}
