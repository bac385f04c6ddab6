package client

import (
	"fmt"
	"slices"
	"testing"

	"hushmarket.example/hush/client/internal/component/messages"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/client/internal/update"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/testutil"
)

func TestEditsWithoutATargetAreBounded(t *testing.T) {
	runInChatAndGroup(t, func(t *testing.T, s *simulation, alice, bob *member, id string) {
		const editSize = 4000
		const maxCount = messages.MaxOrphanedActionSize / editSize
		bob.slotCount, alice.slotCount = 16, 16
		text := s.sendDelivered(bob, id, "first")
		bob.editText(text, "second")
		for index := range maxCount + 10 {
			testutil.PanicOnError(bob.updateConversation(id, func(conversation *schema.Conversation) error {
				edit := schema.Message{
					Content: franking.Content{Kind: franking.KindEdit, Text: fmt.Sprintf("%*d", editSize, index)},
					Target:  update.Reference{Author: bob.env.Profile.MemberKey, ID: schema.GenerateID()},
				}
				bob.composer.SendPayload(conversation, edit.BuildPayload())
				return nil
			}))
			s.runUntilIdle()
		}
		storedCount := len(slices.Collect(alice.messages.ScanActions(alice.conversations.Table.ByID[schema.ParseID(id)])))
		if storedCount > maxCount || storedCount < maxCount/2 {
			t.Errorf("the reader stores %d edits, expected %d to %d", storedCount, maxCount/2, maxCount)
		}
		s.expectTexts(alice, id, "second")
	})
}
