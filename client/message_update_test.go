package client

import (
	"bytes"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"hushmarket.example/hush/client/internal/payloads"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/client/internal/update"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/testutil"
)

// listTablesWith returns the first byte of each key whose value contains text.
func (m *member) listTablesWith(text string) (tables []byte) {
	for _, item := range m.copyItems() {
		if bytes.Contains(item.Value, []byte(text)) {
			tables = append(tables, item.Key[0])
		}
	}
	return tables
}

func TestDeletionAndExpiryEraseTheUpdate(t *testing.T) {
	s, alice, bob, contactID := newContactPair(t)
	groupID := s.createGroup(alice, bob)
	s.agreeOnTimer(contactID, time.Minute, alice, bob)
	post := alice.sendText(groupID, "secret post")
	alice.sendText(contactID, "secret text")
	s.runUntilIdle()
	expectEqual(t, "the updates hold both texts", bytes.Count(bob.listTablesWith("secret"), schema.TableUpdates.BuildKey()), 2)
	testutil.PanicOnError(bob.DeleteMessage(post.ID))
	testutil.PanicOnError(bob.MarkRead(contactID, ""))
	s.skipTime(time.Hour)
	s.runRounds(2)
	expectEqual(t, "tables with a text", string(bob.listTablesWith("secret")), "")
	for _, id := range []string{groupID, contactID} {
		expectEqual(t, "count of text updates",
			len(bob.env.OpenLog(schema.ParseID(id)).List(update.KindText, alice.env.Profile.MemberKey)), 0)
	}
}

func TestContentOfAnUnknownKindIsStoredAndNotShown(t *testing.T) {
	s, alice, bob, contactID := newContactPair(t)
	extension := protowire.AppendBytes(protowire.AppendTag(nil, 500, protowire.BytesType), []byte("target"))
	for _, id := range []string{contactID, s.createGroup(alice, bob)} {
		for _, isBlocked := range []bool{true, false} {
			bob.setMemberBlocked(alice, isBlocked)
			s.runRounds(4)
			payload := payloads.NewContentPayload(franking.Content{Kind: franking.KindText, Text: "reaction"})
			payload.Content[1] = 200
			payload.ProtoReflect().SetUnknown(extension)
			testutil.PanicOnError(alice.updateConversation(id, func(conversation *schema.Conversation) error {
				alice.composer.SendPayload(conversation, payload)
				return nil
			}))
			s.runUntilIdle()
		}
		s.expectTexts(bob, id, s.exchangeTexts(id, "text ", 1, alice)...)
		stored := bob.env.OpenLog(schema.ParseID(id)).List(update.KindUnknown, alice.env.Profile.MemberKey)
		expectEqual(t, "count of unknown updates", len(stored), 1)
		expectEqual(t, "Extension", string(stored[0].Extension), string(extension))
	}
}
