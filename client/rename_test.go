package client

import (
	"fmt"
	"testing"

	"hushmarket.example/hush/client/internal/component/groupannounce"
	"hushmarket.example/hush/client/internal/component/readpolicy"
	"hushmarket.example/hush/client/internal/payloads"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
)

func TestUnsentRenameOutlivesAChangeOfALargeGroup(t *testing.T) {
	t.Parallel()
	s := newSimulation(t)
	admin, author, removed, joiner := s.addMember("Admin"), s.addMember("Author"), s.addMember("Removed"), s.addMember("Joiner")
	id := testutil.RequireValue(introduceGroup("Large", admin.Client,
		append(s.addOfflineClients(groupannounce.MaxEagerGroupSize), author.Client, removed.Client)))
	author.isOffline = true
	testutil.PanicOnError(author.SetDisplayName("Renamed"))
	testutil.PanicOnError(admin.RemoveGroupMember(id, removed.GetProfile().Member))
	s.runUntilIdle()
	s.skipTime(2 * schema.MaxGroupLag)
	s.restartMember(author)
	s.reconnectMember(author)
	s.runUntilIdle()
	expectEqual(t, "DisplayName", admin.findGroupMember(id, author).DisplayName, "Renamed")

	s.joinGroup(id, admin, joiner)
	expectEqual(t, "DisplayName after a later change, without a post", joiner.findGroupMember(id, author).DisplayName, "")
}

func TestOvertakenPostKeepsTheNameOfItsRound(t *testing.T) {
	for _, renamesInBacklog := range []bool{false, true} {
		t.Run(fmt.Sprint("renamesInBacklog=", renamesInBacklog), func(t *testing.T) {
			t.Parallel()
			s := newSimulation(t)
			admin, author, reader, removed := s.addMember("Admin"), s.addMember("First"), s.addMember("Reader"), s.addMember("Removed")
			id := s.createGroup(admin, author, reader, removed)
			reader.isOffline = true
			s.sendBacklog(admin, id, 10*readpolicy.MaxBacklogCount)
			expectedNames := map[string]string{}
			sendPost := func(name string) {
				testutil.PanicOnError(author.SetDisplayName(name))
				s.runUntilIdle()
				expectedNames[author.sendText(id, "as "+name).ID] = name
				s.runUntilIdle()
			}
			if sendPost("First"); renamesInBacklog {
				sendPost("Second")
				sendPost("First")
			}
			testutil.PanicOnError(admin.RemoveGroupMember(id, removed.GetProfile().Member))
			s.runUntilIdle()
			sendPost("Third")
			sendPost("Fourth")
			reader.isOffline = false
			s.runUntil(func() bool { return reader.findGroupMember(id, author).DisplayName == "Fourth" })
			if count := len(reader.listTexts(id)); count >= 10*readpolicy.MaxBacklogCount {
				t.Fatalf("%d posts were read before the last rename, expected it to overtake the backlog", count)
			}
			s.runUntilIdle()
			for postID, name := range expectedNames {
				expectEqual(t, "SenderName", testutil.RequireValue(reader.GetMessage(postID)).SenderName, name)
			}
			expectEqual(t, "DisplayName", reader.findGroupMember(id, author).DisplayName, "Fourth")
		})
	}
}

func TestCopiesAfterALossKeepTheirSendersName(t *testing.T) {
	runWithEachLoss(t, func(t *testing.T, loseRecords func(*simulation, uint64)) {
		for _, isGroup := range []bool{false, true} {
			for _, names := range [][]string{{"Alice", "Renamed"}, {"Alice", "Second", "Alice"}, {"Alice", "Second", "Alice", "Third"}} {
				s, alice, bob, id := newContactPair(t)
				if isGroup {
					id = s.createGroup(alice, bob)
				}
				s.runRounds(4)
				backupRound, expectedNames := s.round, map[string]string{}
				bob.isOffline = true
				for _, name := range names {
					testutil.PanicOnError(alice.SetDisplayName(name))
					for range readpolicy.MaxBacklogCount {
						expectedNames[alice.sendText(id, "as "+name).ID] = name
					}
					s.runUntilIdle()
				}
				loseRecords(s, backupRound)
				s.runRounds(4)
				expectedNames[alice.sendText(id, "new").ID] = names[len(names)-1]
				bob.isOffline = false
				s.runUntilIdle()
				for messageID, expected := range expectedNames {
					if name := testutil.RequireValue(bob.GetMessage(messageID)).SenderName; name != expected {
						t.Fatalf("isGroup=%t, names=%q: a text has the name %q, expected %q", isGroup, names, name, expected)
					}
				}
			}
		}
	})
}

func TestSequenceNumberSelectsNoNameWithoutALoss(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	conversation := alice.conversations.Table.ByID[schema.ParseID(id)]
	earlySequence := conversation.Sequence + 1
	sendBackdated := func(content franking.Content, sequence uint64) (envelopeID schema.ID) {
		testutil.PanicOnError(alice.env.DB.Run(func() error {
			payload, contact := payloads.NewContentPayload(content), conversation.Contact
			payload.Sequence = sequence
			envelope := alice.composer.EncryptForContact(contact, hushpb.Marshal(payload))
			alice.outbox.EnqueueEnvelope(conversation, contact.GetRoute(), envelope, payload)
			envelopeID = schema.DeriveID(envelope)
			return nil
		}))
		s.runUntilIdle()
		return envelopeID
	}
	first := alice.sendText(id, "first")
	s.runUntilIdle()
	sendBackdated(franking.Content{Kind: franking.KindDisplayName, Text: "Renamed"}, earlySequence+1)
	secondID := sendBackdated(franking.Content{Kind: franking.KindText, Text: "second"}, earlySequence)
	expectEqual(t, "SenderName before the rename", testutil.RequireValue(bob.GetMessage(first.ID)).SenderName, "Alice")
	expectEqual(t, "SenderName after the rename", testutil.RequireValue(bob.GetMessage(secondID.String())).SenderName, "Renamed")
}
