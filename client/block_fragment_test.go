package client

import (
	"bytes"
	"strings"
	"testing"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/testutil"
)

func TestBlockedMembersLongPostLeavesNoPlaintext(t *testing.T) {
	s, id := newGroupWithAdmins(t, 1, "Author", "Reader")
	author, reader := s.members[0], s.members[1]
	reader.setMemberBlocked(author, true)
	s.runRounds(10)
	author.sendText(id, strings.Repeat("secret ", 400))
	s.runUntilIdle()
	for _, item := range reader.takeBackup() {
		if bytes.Contains(item.Value, []byte("secret secret")) {
			t.Errorf("table %d of the backup holds the blocked member's text", item.Key[0])
		}
	}
}

func TestPlaintextFragmentOfAnEarlierReleaseIsFound(t *testing.T) {
	s, id := newGroupWithAdmins(t, 1, "Reader")
	m := s.members[0]
	r := m.readers.Table.FindReader(schema.ParseID(id), m.getGroup(id).State.Key)
	fragments := channel.Split(bytes.Repeat([]byte("text"), 200), s.network.OnionLayout.RecordBodySize, false)
	head, expected := fragments[0], fragments[1]
	testutil.PanicOnError(m.env.DB.Run(func() error {
		database.PutTransient(&m.env.DB, r.BuildFragmentKey(schema.TableFragments, head, head.Next), s.round, expected)
		fragment, _ := m.receive.Assembler.FindFragment(r, head, head.Next)
		expectEqual(t, "digest", fragment.ComputeDigest(), head.Next)
		envelope := &schema.ReceivedEnvelope{ID: schema.GenerateID(), Head: schema.Head{Fragment: head}, Digests: []channel.Digest{head.Next}}
		m.receive.Assembler.TrackPostFragments(r, envelope)
		m.messages.ErasePostFragments(&schema.Message{ID: envelope.ID, ConversationID: r.OwnerID})
		fragment, _ = m.receive.Assembler.FindFragment(r, head, head.Next)
		expectEqual(t, "fragment after the post's deletion", fragment, nil)
		return nil
	}))
}
