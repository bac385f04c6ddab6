package client

import (
	"testing"

	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/testutil"
)

// newUpgradedSimulation returns a reader whose profile has just been upgraded, and an impostor who claims victim's member key.
func newUpgradedSimulation(t *testing.T) (s *simulation, reader, victim, impostor *member) {
	s = newSimulation(t)
	reader, victim, impostor = s.addMember("Reader"), s.addMember("Victim"), s.addMember("Victim")
	s.runRounds(10)
	reader.env.Profile.FirstProofRound = s.round
	s.claimMemberKey(impostor, victim)
	impostor.env.Profile.FirstProofRound = 1000 // The impostor cannot verify the reader's MACs.
	return s, reader, victim, impostor
}

// backdateWrites runs write while reader is offline. The mailbox then states that its records precede reader's upgrade.
func (s *simulation) backdateWrites(reader *member, write func()) {
	reader.isOffline = true
	firstRound := s.round + 1
	write()
	s.runRounds(20)
	for _, records := range s.mailboxes {
		for index := range records {
			if records[index].Round >= firstRound {
				records[index].Round = reader.env.Profile.FirstProofRound - 1
			}
		}
	}
	reader.isOffline = false
	s.runRounds(20)
}

func TestBackdatedControlMessageProvesNoKey(t *testing.T) {
	s, reader, _, impostor := newUpgradedSimulation(t)
	id := testutil.RequireValue(reader.AddContact(impostor.createContactLink().Code, "", "")).ID
	s.runUntilIdle()
	s.backdateWrites(reader, func() {
		testutil.PanicOnError(impostor.env.DB.Run(func() error {
			conversation := impostor.conversations.Table.ByID[schema.ParseID(id)]
			impostor.contacts.Sync.ActivateContact(conversation, s.round)
			impostor.contacts.Sync.SendTimer(conversation)
			return nil
		}))
	})
	text := impostor.sendText(id, "forged")
	s.runUntilIdle()
	expectEqual(t, "state of the forged text", impostor.getState(text), MessageDelivered)
	s.expectTexts(reader, id)
}

func TestBackdatedWelcomeProvesNoKey(t *testing.T) {
	s, reader, _, impostor := newUpgradedSimulation(t)
	id := testutil.RequireValue(impostor.CreateGroup("Tenants")).ID
	testutil.RequireValue(reader.JoinGroup(testutil.RequireValue(impostor.CreateLink(LinkOptions{GroupID: id})).Code, "", ""))
	s.runUntilIdle()
	conversation := impostor.conversations.Table.ByID[schema.ParseID(id)]
	impostor.trustRequesters()
	s.backdateWrites(reader, func() {
		// Without a name, the welcome has no trailer that would cover its round.
		conversation.DisplayName, impostor.env.Profile.Restoration = "", new(schema.Restoration)
		testutil.RequireValue(impostor.AcceptRequest(s.getOnlyRequest(impostor).ID, ""))
	})
	impostor.env.Profile.Restoration = nil
	post := impostor.sendText(id, "forged")
	s.runUntilIdle()
	expectEqual(t, "state of the forged post", impostor.getState(post), MessageDelivered)
	s.expectTexts(reader, id)
}

func TestUnauthenticatedRequestCannotReplaceAMember(t *testing.T) {
	s := newSimulation(t)
	admin, victim, impostor := s.addMember("Admin"), s.addMember("Victim"), s.addMember("Impostor")
	id := s.createGroup(admin, victim)
	admin.env.Profile.FirstProofRound = 1000
	s.claimMemberKey(impostor, victim)
	testutil.RequireValue(impostor.JoinGroup(testutil.RequireValue(admin.CreateLink(LinkOptions{GroupID: id})).Code, "", "new laptop"))
	s.runUntilIdle()
	expectEqual(t, "the victim's name", admin.findGroupMember(id, victim).DisplayName, "Victim")
	expectError(t, getError(admin.AcceptRequest(s.getOnlyRequest(admin).ID, "")), ErrNotAllowed)
	s.runUntilIdle()
	expectEqual(t, "the victim's state", victim.findConversation(id).State, ConversationActive)
}
