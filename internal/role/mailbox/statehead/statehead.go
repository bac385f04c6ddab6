// Package statehead stores the head of a mailbox state machine: the small part of its state that every command loads
// and stores whole.
package statehead

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/replica/kv"
)

// formatVersion is the version of the mailbox tier's keys and values. It is the first byte of the stored head.
const formatVersion = 1

var headKey = []byte("H")

// Pointer is a pointer to a head of type H.
type Pointer[H any] interface {
	*H
	proto.Message
}

// Load returns the stored head, which is empty in a new database.
func Load[H any, P Pointer[H]](r *kv.Reader) *H {
	head := new(H)
	if value := r.Get(headKey); len(value) > 0 {
		if value[0] != formatVersion {
			r.SetError(fmt.Errorf("mailbox state has format version %d, expected %d", value[0], formatVersion))
		}
		r.SetError(proto.Unmarshal(value[1:], P(head)))
	}
	return head
}

// Store replaces the stored head.
func Store(w kv.Writer, head proto.Message) {
	w.Set(headKey, append([]byte{formatVersion}, hushpb.Marshal(head)...))
}
