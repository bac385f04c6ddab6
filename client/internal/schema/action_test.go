package schema

import (
	"bytes"
	"testing"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

func FuzzParseAction(f *testing.F) {
	author, id := bytes.Repeat([]byte{1}, 32), []byte("targetID")
	f.Add(uint8(franking.KindEdit), "text", author, id, uint32(0))
	f.Add(uint8(franking.KindReaction), "👍", author, id, uint32(0))
	f.Add(uint8(franking.KindVote), "", author, id, uint32(257))
	f.Add(uint8(franking.KindDeletion), "", author[1:], make([]byte, 8), uint32(0))
	f.Fuzz(func(t *testing.T, kind uint8, text string, targetAuthor, targetID []byte, option uint32) {
		action := Message{Author: [32]byte(author), Content: franking.Content{Kind: franking.ContentKind(kind), Text: text}}
		payload := &hushpb.Payload{TargetAuthor: targetAuthor, TargetId: targetID, Option: option}
		if _, err := action.Content.Encode(); err != nil || !action.IsAction() || !action.ParseAction(payload) {
			return
		}
		built := action.BuildPayload()
		if action.Target.IsZero() || !bytes.Equal(built.TargetAuthor, targetAuthor) || !bytes.Equal(built.TargetId, targetID) ||
			built.Option != option {
			t.Fatalf("the accepted action has the payload %v, expected the target and the option of %v", built, payload)
		}
	})
}
