package client

import (
	"bytes"
	"testing"

	"hushmarket.example/hush/internal/testutil"
)

func TestDraftLifecycle(t *testing.T) {
	s, alice, _, conversationID := newContactPair(t)
	expectDraftCount := func(expected int) {
		t.Helper()
		expectEqual(t, "draft count", len(testutil.RequireValue(alice.ListDrafts())), expected)
	}
	draft := Draft{ConversationID: conversationID, Text: "Half a thought"}
	testutil.PanicOnError(alice.SaveDraft(draft, ""))
	s.restartMember(alice)
	expectEqual(t, "draft after a restart", testutil.RequireValue(alice.ListDrafts())[0], draft)

	other := Draft{ConversationID: conversationID, Text: "Another tab"}
	expectError(t, alice.SaveDraft(other, ""), ErrDraftChanged)
	testutil.RequireValue(alice.SendDraft(other, ""))
	expectDraftCount(1)

	var backup bytes.Buffer
	testutil.PanicOnError(alice.WriteBackup(&backup, "passphrase"))
	for _, item := range testutil.RequireValue(readBackup(&backup, "passphrase")) {
		expectEqual(t, "the backup has the draft", bytes.Contains(item.Value, []byte(draft.Text)), false)
	}

	testutil.RequireValue(alice.SendDraft(Draft{ConversationID: conversationID, Text: "A whole thought"}, draft.Text))
	expectDraftCount(0)
	testutil.PanicOnError(alice.SaveDraft(draft, ""))
	testutil.PanicOnError(alice.DeleteConversation(conversationID))
	expectDraftCount(0)
}
