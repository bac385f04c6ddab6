package client

import (
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"hushmarket.example/hush/client/internal/component/messages"
	"hushmarket.example/hush/client/internal/projection"
	"hushmarket.example/hush/client/internal/projection/projectiontest"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/client/internal/update"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/testutil"
)

// insertReading passes a drawn post to the function that takes its kind, unless it is a text that the history has.
func (m *member) insertReading(conversation *schema.Conversation, u update.Update) {
	message := &schema.Message{
		ID: u.Reference.ID, Author: u.Reference.Author, Sequence: u.Sequence, State: MessageDelivered, IsDated: true,
		Round: u.HeadRound, OriginalRound: u.OriginalRound, CompletionRound: u.StoredRound,
		Content: franking.Content{Kind: franking.KindText, Text: projection.GetName(u)},
	}
	switch u.Kind {
	case update.KindText:
		if m.messages.FindMessage(message.ID) == nil {
			m.messages.InsertText(conversation, message)
		} else {
			m.messages.MergeText(conversation, message)
		}
	case update.KindName:
		message.Content.Kind = franking.KindDisplayName
		m.messages.InsertName(conversation, message)
	case update.KindGroupName, update.KindRepeatedGroupName:
		message.Content.Kind = franking.KindGroupName
		m.messages.InsertGroupName(conversation, message, messages.GroupNameOrder{
			Round: u.OriginalRound, IsRepeated: u.Kind == update.KindRepeatedGroupName,
		})
	}
}

func TestListingsEqualTheProjectionInAnyOrderOfReading(t *testing.T) {
	m := newSimulation(t).addMember("Reader")
	rapid.Check(t, func(t *rapid.T) {
		id, readings := testutil.RequireValue(m.CreateGroup("Created")).ID, projectiontest.DrawReadings(t)
		for index := range readings { // A profile has one row for each ID.
			copy(readings[index].Reference.ID[2:], id)
		}
		policy := projection.Policy{Erased: projectiontest.DrawPolicy(t, readings).Erased}
		for _, u := range projectiontest.DrawSchedule(t, readings) {
			testutil.PanicOnError(m.updateConversation(id, func(conversation *schema.Conversation) error {
				m.insertReading(conversation, u)
				return nil
			}))
			if policy.Erased[u.Reference] {
				_ = m.DeleteMessage(schema.ID(u.Reference.ID).String()) // A repetition finds no message.
			}
		}
		expected := projection.Project(readings, policy)
		var lines, expectedLines []string
		for _, message := range testutil.RequireValue(m.ListMessages(id, Page{})) {
			lines = append(lines, message.ID+" "+message.SenderName)
		}
		for _, message := range expected.Messages {
			expectedLines = append(expectedLines, schema.ID(message.Reference.ID).String()+" "+message.AuthorName)
		}
		if !slices.Equal(lines, expectedLines) {
			t.Fatalf("the history is %q, expected %q", lines, expectedLines)
		}
		for author, name := range expected.Names {
			expectEqual(t, fmt.Sprint("name of author ", author[0]), m.conversations.Authors.LoadAuthor(schema.ParseID(id), author).Name, name)
		}
		if expected.GroupName.Kind != 0 {
			expectEqual(t, "DisplayName", m.findConversation(id).DisplayName, projection.GetName(expected.GroupName))
		}
		expectEqual(t, "UnreadCount", m.findConversation(id).UnreadCount, len(lines))
		testutil.PanicOnError(m.MarkRead(id, ""))
		expectEqual(t, "count of unread keys", len(m.env.DB.ListKeys(schema.TableUnread.BuildKey())), 0)
	})
}
