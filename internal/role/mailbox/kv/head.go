package kv

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/protocol/hushpb"
)

// formatVersion is the version of the mailbox tier's keys and values. It is the first byte of the stored head.
const formatVersion = 1

var headKey = []byte("H")

// Head is a pointer to the small part of a state machine's state, which every command loads and stores whole.
type Head[H any] interface {
	*H
	proto.Message
}

// LoadHead returns the stored head, which is empty in a new database.
func LoadHead[H any, P Head[H]](r *Reader) *H {
	head := new(H)
	if value := r.Get(headKey); len(value) > 0 {
		if value[0] != formatVersion {
			r.SetError(fmt.Errorf("mailbox state has format version %d, expected %d", value[0], formatVersion))
		}
		r.SetError(proto.Unmarshal(value[1:], P(head)))
	}
	return head
}

// StoreHead replaces the stored head.
func (w Writer) StoreHead(head proto.Message) {
	w.Set(headKey, append([]byte{formatVersion}, hushpb.Marshal(head)...))
}
