package client

import (
	"testing"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/testutil"
)

// sendRelease1Post delivers an unpaired post with "text", and discards its envelope.
func (s *simulation) sendRelease1Post(author *member, groupID string) (post Message) {
	testutil.PanicOnError(author.updateConversation(groupID, func(conversation *conversationRecord) error {
		content := franking.Content{Kind: franking.KindText, Text: "text"}
		payload := newContentPayload(content)
		entry, id := author.composer.sendPayload(conversation, payload)
		message := &messageRecord{ID: id, Sequence: payload.Sequence, Author: author.profile.MemberKey, Content: content, State: MessageQueued}
		author.messages.insertText(conversation, message)
		entry.MessageID, post = id, author.messages.presentMessage(message)
		return nil
	}))
	s.runUntilIdle()
	author.discardEnvelope(post)
	return post
}

func TestLostPostOfRelease1IsWrittenAgain(t *testing.T) {
	runWithEachLoss(t, func(t *testing.T, loseRecords func(*simulation, uint64)) {
		s, id := newGroupWithAdmins(t, 1, "Author", "Reader", "Deleter", "Absent once", "Absent twice")
		author, deleter, absent := s.members[0], s.members[2], s.members[3:]
		s.runRounds(4)
		backupRound := s.round
		absent[0].isOffline, absent[1].isOffline = true, true
		testutil.PanicOnError(deleter.DeleteMessage(s.sendRelease1Post(author, id).ID))
		for _, returning := range absent {
			loseRecords(s, backupRound)
			returning.isOffline = false
			s.runRounds(40)
			s.runUntilIdle()
			s.expectTexts(returning, id, "text")
		}
		for _, m := range s.members {
			s.expectTexts(m, id, map[bool][]string{false: {"text"}}[m == deleter]...)
		}
	})
}

func TestLostPostOfRelease1IsHiddenFromALaterMember(t *testing.T) {
	s, id := newGroupWithAdmins(t, 1, "Author", "Reader")
	author, reader, joiner, backupRound := s.members[0], s.members[1], s.addMember("Joiner"), s.round
	post := s.sendRelease1Post(author, id)
	s.joinGroup(id, author, joiner)
	s.acceptLoss(backupRound, 0)
	s.runRounds(40)
	expectEqual(t, "HasReplacement", author.messages.findMessage(parseIdentifier(post.ID)).HasReplacement, true)
	s.expectTexts(reader, id, "text")
	s.expectTexts(joiner, id)
}
