package client

import (
	"testing"

	"hushmarket.example/hush/internal/testutil"
)

func TestForwardSendsOnlyTheVersionThatWasShown(t *testing.T) {
	photo := generatePhoto(1)
	for name, file := range map[string]PreparedFile{"text": {}, "document": {Name: "lease.pdf", Data: []byte("lease")}, "photo": photo} {
		t.Run(name, func(t *testing.T) {
			s, alice, bob, id := newFilePair(t)
			targetID := s.createGroup(bob)
			var sent Message
			if file.Data == nil {
				sent = s.sendDelivered(alice, id, "at seven")
			} else {
				sent = s.runUntilReceived(bob, alice.sendFile(id, file, "at seven"))
				testutil.RequireValue(bob.WaitFile(s.newWaitContext(100), sent.ID))
			}
			forward := Forward{MessageID: sent.ID, ConversationID: targetID, Preview: file.Preview, Placeholder: file.Placeholder}
			for _, text := range []string{"threat", "at eight"} {
				alice.editText(sent, text)
				s.runUntilIdle()
				expectError(t, getError(bob.ForwardMessage(forward)), ErrMessageChanged)
				forward.EditID = bob.getMessage(sent).EditID
			}
			forwarded := testutil.RequireValue(bob.ForwardMessage(forward))
			expectEqual(t, "the forwarded message has a file", forwarded.Attachment != nil, file.Data != nil)
			alice.deleteForEveryone(sent)
			s.runUntilIdle()
			expectError(t, getError(bob.ForwardMessage(forward)), ErrNotAllowed)
			s.expectTexts(bob, targetID, "at eight")
		})
	}
}

func TestOnlyATextIsForwarded(t *testing.T) {
	s, alice, bob, _, poll := newPollGroup(t)
	reaction := bob.sendReaction(poll, "🔪")
	s.runUntilIdle()
	for _, message := range []Message{poll, reaction} {
		expectError(t, getError(alice.ForwardMessage(Forward{MessageID: message.ID, ConversationID: poll.ConversationID})), ErrNotAllowed)
	}
}
