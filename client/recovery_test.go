package client

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"hushmarket.example/hush/client/internal/account"
	"hushmarket.example/hush/client/internal/authentication"
	"hushmarket.example/hush/client/internal/component/accountsync"
	"hushmarket.example/hush/client/internal/component/resender"
	"hushmarket.example/hush/client/internal/payloads"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/client/internal/store"
	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

// copyItems returns the content of a backup, or of a copy of the profile's files.
func (m *member) copyItems() (items []backupItem) {
	for key, value := range m.backend.Scan(store.Span{Start: []byte{0}, End: []byte{0xff}}) {
		items = append(items, backupItem{Key: key, Value: value})
	}
	return items
}

// takeBackup is WriteBackup without the encryption, which takes a second.
func (m *member) takeBackup() []backupItem {
	testutil.PanicOnError(m.env.DB.Run(m.accountsync.Log.EnableProfileLog))
	return m.copyItems()
}

func (s *simulation) addCopy(backend store.Store, initialize func(*Client, *session.Shared) error) *member {
	m := &member{backend: backend, slotCount: 2, operationCount: map[onion.OperationKind]int{}}
	m.Client = testutil.RequireValue(newClient(s.buildOptions(m), backend, initialize))
	s.members = append(s.members, m)
	return m
}

func (s *simulation) restoreItems(items []backupItem) *member {
	return s.addCopy(store.NewMemory(), func(c *Client, shared *session.Shared) error {
		return c.env.DB.Run(func() error { return c.importBackup(items, shared) })
	})
}

func (s *simulation) openFileCopy(items []backupItem) *member {
	backend := store.NewMemory()
	for _, item := range items {
		backend.Put(item.Key, item.Value)
	}
	testutil.PanicOnError(backend.Commit())
	return s.addCopy(backend, loadClient)
}

func (m *member) formatNotices() string {
	var kinds []string
	for _, notice := range testutil.RequireValue(m.ListNotices()) {
		kinds = append(kinds, string(notice.Kind))
	}
	slices.Sort(kinds)
	return strings.Join(kinds, " ")
}

func (m *member) formatGaps(conversationID string) string {
	var kinds []string
	for _, gap := range testutil.RequireValue(m.ListGaps(conversationID)) {
		kinds = append(kinds, string(gap.Kind))
	}
	return strings.Join(kinds, " ")
}

// exchangeTexts sends count texts, from each of the members in turn.
func (s *simulation) exchangeTexts(conversationID, prefix string, count int, members ...*member) (texts []string) {
	for i := range count {
		texts = append(texts, members[i%len(members)].sendText(conversationID, fmt.Sprint(prefix, i)).Text)
		s.runUntilIdle()
	}
	return texts
}

// expectSameHistory compares the IDs, rounds and tags of two members' texts.
func (s *simulation) expectSameHistory(conversationID string, a, b *member) {
	s.t.Helper()
	format := func(m *member) (formatted string) {
		for _, message := range testutil.RequireValue(m.ListMessages(conversationID, Page{})) {
			formatted += fmt.Sprintf("%s %d %x %s %.20q\n", message.ID, message.Round, message.Tag, message.ReplyTo, message.Text)
		}
		return formatted
	}
	expectEqual(s.t, "history", format(a), format(b))
	s.expectReportable(a, conversationID)
	s.expectReportable(b, conversationID)
}

func TestFileCopyLosesNoLaterMessage(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	files := bob.copyItems()
	expected := s.exchangeTexts(id, "lost profile ", 6, bob, alice)
	for range 2 { // The second rollback is within the interval between session resets.
		bob.isOffline = true
		bob = s.openFileCopy(files)
		expected = append(expected, s.exchangeTexts(id, "copy ", 6, bob)...)
		s.expectTexts(alice, id, expected...)
	}
	for _, sent := range testutil.RequireValue(bob.ListMessages(id, Page{})) {
		if received := testutil.RequireValue(alice.GetMessage(sent.ID)); received.Round != sent.Round || !bytes.Equal(received.Tag, sent.Tag) {
			t.Fatalf("%q has two tags, of rounds %d and %d", sent.Text, sent.Round, received.Round)
		}
	}
	expectEqual(t, "Alice's notices and gaps", alice.formatNotices()+alice.formatGaps(id), "")
}

func TestFileCopyNoticesThatItIsOutdated(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	files := bob.takeBackup()
	s.restartMember(bob)
	s.exchangeTexts(id, "text ", 6, bob, alice)
	testutil.PanicOnError(bob.SetDisplayName("Pseudonym"))
	s.runUntilIdle()
	s.restartMember(bob)
	s.runUntilIdle()
	expectEqual(t, "notices after restarts", bob.formatNotices(), "")

	bob.isOffline = true
	bob = s.openFileCopy(files)
	s.runRounds(2)
	s.runUntilIdle()
	expectEqual(t, "notices, gaps and name", fmt.Sprint(bob.formatNotices(), ",", bob.formatGaps(id), ",", bob.GetProfile().Name),
		"outdated,restored,Pseudonym")
	s.expectSameHistory(id, bob, alice)
}

func TestGapsOfUnreadableTexts(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	files := bob.copyItems()
	s.exchangeTexts(id, "text ", 4, bob, alice)
	bob.isOffline, alice.isOffline = true, true
	bob = s.openFileCopy(files)
	deleted := bob.sendText(id, "deleted")
	bob.sendText(id, "kept")
	s.runUntilIdle()
	testutil.PanicOnError(bob.DeleteMessage(deleted.ID))
	bob.isOffline, alice.isOffline = true, false
	s.runUntil(func() bool { return alice.formatNotices() != "" })
	expectEqual(t, "state without an answer", alice.formatNotices()+","+alice.formatGaps(id), "awaiting_resend,awaiting_resend")
	s.restartMember(alice)
	bob.isOffline = false
	s.runRounds(2)
	s.runUntilIdle()
	expectEqual(t, "state after the answer", alice.formatNotices()+","+alice.formatGaps(id), "undecryptable,lost")
	s.expectTexts(alice, id, "text 0", "text 1", "text 2", "text 3", "kept")
}

func TestRestoreRecoversMessagesContactsAndGroups(t *testing.T) {
	s, alice, bob, aliceID := newContactPair(t)
	carol, dave := s.addMember("Carol"), s.addMember("Dave")
	backup := bob.takeBackup()
	s.exchangeTexts(aliceID, strings.Repeat("long ", 300), 20, bob, bob, alice)
	carolID, daveID := s.connectContacts(bob, carol), s.connectContacts(dave, bob)
	testutil.PanicOnError(bob.SetLocalName(carolID, "steward"))
	s.exchangeTexts(carolID, "carol ", 4, carol, bob)
	joinedID, createdID := s.createGroup(alice, bob), s.createGroup(bob, carol)
	s.skipTime(50 * time.Hour)
	s.exchangeTexts(daveID, "dave ", 4, bob, dave)
	posts := s.exchangeTexts(joinedID, "post ", 2, bob, alice)
	s.exchangeTexts(createdID, "post ", 2, bob, carol)
	bob.isOffline = true
	s.exchangeTexts(carolID, "to the lost profile ", 1, carol)

	bob = s.restoreItems(backup)
	expectEqual(t, "gaps before going online", bob.formatGaps(aliceID), "restored")
	s.runUntilIdle()
	for id, contact := range map[string]*member{aliceID: alice, carolID: carol, daveID: dave} {
		s.exchangeTexts(id, "after ", 2, contact, bob)
		s.expectSameHistory(id, bob, contact)
		expectEqual(t, "name, state and gaps", fmt.Sprint(bob.findConversation(id).DisplayName, " ", bob.findConversation(id).State,
			" ", bob.formatGaps(id)), contact.env.Profile.Name+" active restored")
		expectEqual(t, "contact's notices", contact.formatNotices(), "")
	}
	expectEqual(t, "local name", bob.findConversation("steward").ID, carolID)
	for _, id := range []string{joinedID, createdID} {
		s.expectTexts(bob, id, posts...)
	}
	s.exchangeTexts(createdID, "after ", 1, bob)
	s.expectTexts(carol, createdID, append(posts, "after 0")...)
	expectEqual(t, "notices", bob.formatNotices(), "restored")
	expectEqual(t, "requests", len(testutil.RequireValue(bob.ListRequests())), 0)
}

func TestRestoreKeepsBlocksRevocationsAnswersAndName(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	early, late, open, afterRevocation, carol := s.addMember("Early"), s.addMember("Late"), s.addMember("Open"),
		s.addMember("Revoked"), s.addMember("Carol")
	groupID := s.createGroup(carol, bob)
	link := testutil.RequireValue(bob.CreateLink(LinkOptions{}))
	testutil.RequireValue(early.AddContact(link.Code, "", ""))
	s.runUntilIdle()
	backup := bob.takeBackup()
	testutil.RequireValue(late.AddContact(link.Code, "", ""))
	s.runUntilIdle()
	for _, request := range testutil.RequireValue(bob.ListRequests()) {
		testutil.PanicOnError(bob.DeclineRequest(request.ID))
	}
	testutil.RequireValue(open.AddContact(testutil.RequireValue(bob.CreateLink(LinkOptions{IsSingleUse: true})).Code, "", ""))
	s.joinGroup(groupID, carol, early)
	testutil.PanicOnError(bob.RevokeLink(link.ID))
	testutil.PanicOnError(bob.SetBlocked(alice.GetProfile().Member, true))
	testutil.PanicOnError(bob.SetDisplayName("Pseudonym"))
	s.runUntilIdle()
	alice.sendText(id, "blocked")
	testutil.RequireValue(afterRevocation.AddContact(link.Code, "", ""))
	s.runUntilIdle()

	bob.isOffline = true
	bob = s.restoreItems(backup)
	testutil.PanicOnError(bob.ConfirmRestore()) // Even an early confirmation waits for the log.
	s.runUntilIdle()
	s.runRounds(2)
	s.expectTexts(bob, id)
	requests := testutil.RequireValue(bob.ListRequests())
	if len(requests) != 1 || requests[0].Name != "Open" {
		t.Fatalf("the requests are %+v, expected only that of Open", requests)
	}
	expectEqual(t, "links, blocks and name",
		fmt.Sprint(len(bob.links.ByID), len(testutil.RequireValue(bob.ListBlocked())), bob.GetProfile().Name), "0 1Pseudonym")
	expectEqual(t, "name in the group", testutil.RequireValue(carol.ListGroupMembers(groupID))[1].DisplayName, "Pseudonym")
}

func TestRestoreHoldsWhatTheLogLacks(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	carol := s.addMember("Carol")
	groupID := s.createGroup(alice, bob)
	link := testutil.RequireValue(bob.CreateLink(LinkOptions{}))
	sent, posted := bob.sendText(id, "sent"), bob.sendText(groupID, "posted")
	backup := bob.copyItems() // The lost profile writes no log, like a program from before it.
	testutil.PanicOnError(bob.SetDisplayName("Pseudonym"))
	testutil.RequireValue(carol.AddContact(link.Code, "", ""))
	s.joinGroup(groupID, alice, carol)

	bob.isOffline = true
	bob = s.restoreItems(backup)
	expectEqual(t, "states", fmt.Sprint(bob.getState(sent), " ", bob.getState(posted)), "held held")
	s.runUntilIdle()
	expectEqual(t, "states", fmt.Sprint(bob.getState(sent), " ", bob.getState(posted)), "delivered delivered")
	s.expectSameHistory(id, bob, alice)
	s.exchangeTexts(groupID, "after ", 1, bob)
	expectEqual(t, "names", alice.findConversation(id).DisplayName+testutil.RequireValue(alice.ListGroupMembers(groupID))[1].DisplayName,
		"PseudonymPseudonym")
	expectEqual(t, "requests of a paused link", len(testutil.RequireValue(bob.ListRequests())), 0)
	testutil.PanicOnError(bob.ConfirmRestore())
	s.runUntilIdle()
	expectEqual(t, "requests after the confirmation", len(testutil.RequireValue(bob.ListRequests())), 1)
	expectError(t, bob.ConfirmRestore(), ErrNotAllowed)
}

func TestHeldMessageIsSentOnlyOnRequest(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	retried, discarded := bob.sendText(id, "retried"), bob.sendText(id, "discarded")
	bob.isOffline = true
	bob = s.restoreItems(bob.takeBackup())
	testutil.PanicOnError(bob.ConfirmRestore())
	s.runUntilIdle()
	s.expectTexts(alice, id)
	testutil.PanicOnError(bob.DeleteMessage(discarded.ID))
	expectEqual(t, "ID", testutil.RequireValue(bob.RetryMessage(retried.ID)).ID, retried.ID)
	s.runUntilIdle()
	s.expectTexts(alice, id, "retried")
	s.expectSameHistory(id, bob, alice)
	expectEqual(t, "held entries", len(bob.env.DB.ListKeys(schema.TableHeld.BuildKey())), 0)
}

func TestBackupOlderThanRetentionRecoversContacts(t *testing.T) {
	s, alice, bob, aliceID := newContactPair(t)
	groupID := s.createGroup(alice, bob)
	backup, carol := bob.takeBackup(), s.addMember("Carol")
	carolID := s.connectContacts(carol, bob)
	firstKey := bob.env.Profile.LogKey
	for range 4 {
		s.skipTime(10 * 24 * time.Hour)
		s.runRounds(12) // It writes a checkpoint, and reads that.
		s.runUntilIdle()
	}
	if bob.env.Profile.LogKey.Day < 38 || bob.env.Profile.LogKey.Key == firstKey.Key {
		t.Fatalf("the log key is that of day %d after 40 days", bob.env.Profile.LogKey.Day)
	}
	for address, records := range s.mailboxes {
		if bob.env.Clock.IsExpired(records[0].Round) {
			delete(s.mailboxes, address)
		}
	}
	bob.isOffline = true
	s.exchangeTexts(carolID, "text ", 1, carol)
	bob = s.restoreItems(backup)
	s.runUntilIdle()
	s.expectTexts(bob, carolID, "text 0")
	expectEqual(t, "gaps", bob.formatGaps(aliceID)+","+bob.formatGaps(groupID), "restored,restored")
}

func TestTwoRunningCopiesBothSaySo(t *testing.T) {
	s, alice, old, id := newContactPair(t)
	groupID := s.createGroup(alice, old)
	backup := old.takeBackup()
	s.runUntilIdle()
	restored := s.restoreItems(backup)
	s.runUntilIdle()
	s.runRounds(10)
	expectEqual(t, "notices", old.formatNotices()+","+restored.formatNotices(), "other_copy,other_copy restored")

	var expected []string
	for i, m := range []*member{old, restored, old, restored} {
		s.exchangeTexts(id, fmt.Sprint("from a copy ", i), 1, m)
		expected = append(expected, s.exchangeTexts(id, fmt.Sprint("from Alice ", i), 1, alice)...)
	}
	s.exchangeTexts(groupID, "post ", 2, old, restored)
	expectEqual(t, "Alice's texts", len(alice.listTexts(id)), 8)
	for i, m := range []*member{old, restored} {
		received := slices.DeleteFunc(m.listTexts(id), func(text string) bool { return strings.HasPrefix(text, "from a copy") })
		expectEqual(t, "received texts", fmt.Sprint(received), fmt.Sprint(expected))
		posts := testutil.RequireValue(m.ListMessages(groupID, Page{}))
		expectEqual(t, "posts from the other copy", [2]bool{posts[0].IsFromOtherCopy, posts[1].IsFromOtherCopy}, [2]bool{i == 1, i == 0})
	}
	countWrites := func() (count int) {
		for _, m := range s.members {
			count += m.operationCount[onion.OperationWrite]
		}
		return count
	}
	writeCount := countWrites()
	s.runRounds(500)
	expectEqual(t, "writes while idle", countWrites()-writeCount, 0)
}

// A contact chooses what it returns, and under which ID.
func TestContactCannotForgeOrSuppressThroughAnAnswer(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	carol := s.addMember("Carol")
	groupID := s.createGroup(carol, alice, bob)
	genuine := bob.messages.FindMessage(schema.ParseID(bob.sendText(id, "genuine").ID))
	s.runUntilIdle()
	testutil.PanicOnError(bob.DeleteMessage(genuine.ID.String()))
	post := carol.sendText(groupID, "post")

	forged, renamed := *genuine, *genuine
	forged.ID, forged.Content.Text, renamed.ID = schema.GenerateID(), "forged", schema.ParseID(post.ID)
	testutil.PanicOnError(bob.updateContact(id, func(conversation *schema.Conversation) error {
		for _, message := range []*schema.Message{&forged, &renamed} {
			bob.resender.ApplyReturnedText(conversation, new(resender.AnswerBuilder).BuildText(message, genuine.Seed))
		}
		return nil
	}))
	s.runUntilIdle()
	s.expectTexts(bob, id, "genuine")
	s.expectTexts(bob, groupID, "post")
}

// FuzzResend delivers arbitrary requests, answers and log entries.
func FuzzResend(f *testing.F) {
	id, key := make([]byte, 8), bytes.Repeat([]byte{9}, 32)
	text := &hushpb.ResentText{Id: id, Payload: &hushpb.Payload{Seed: key}}
	f.Add(hushpb.Marshal(&hushpb.ResendRequest{SealingKey: key, EnvelopeIds: [][]byte{id, nil}, LastRound: 1 << 63}))
	f.Add(hushpb.Marshal(&hushpb.ResendAnswer{
		Texts: []*hushpb.ResentText{text, {}}, ReturnedTexts: []*hushpb.ResentText{text, {}}, LostIds: [][]byte{nil},
		WrittenRounds: []uint64{0, 1 << 63},
	}))
	for kind := range account.KindSequenceLead + 1 {
		f.Add(store.Encode([]account.Register{
			account.NewRegister(account.Key{Kind: kind}, nil, 1<<60), account.NewRegister(account.NewKey(kind, id), schema.Link{}, 1<<60),
			account.NewRegister(account.NewKey(kind, key), true, 1<<60),
		}))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		s, alice, bob, id := newContactPair(t)
		encoded = encoded[:min(len(encoded), authentication.MaxAnswerSize)]
		bob.takeBackup()
		testutil.PanicOnError(bob.updateContact(id, func(conversation *schema.Conversation) error {
			bob.resends.RequestHistory(conversation, 1, s.round)
			var registers []account.Register
			_ = store.Decode(encoded, &registers)
			for _, register := range registers {
				bob.env.Account.Merge(account.Record{Register: register, LoggedRound: 1, IsForeign: true, IsUnapplied: true})
			}
			bob.accountsync.Applier.ApplyForeignRegisters(1)
			bob.recovery.ReceiveLogEntry(&schema.ReceivedEnvelope{Data: encoded})
			return nil
		}))
		testutil.PanicOnError(alice.updateContact(id, func(conversation *schema.Conversation) error {
			answer := authentication.AppendContactMAC(&alice.env.Profile, conversation.Contact, encoded)
			alice.resender.EnqueueResendEnvelope(conversation, schema.TypeResendAnswer, testutil.RequireValue(
				payloads.SealToKey(bob.resends.ByConversation[conversation.ID].SealingKey.Public[:], resender.LabelResendAnswer, answer)), nil)
			alice.resender.EnqueueResendEnvelope(conversation, resender.TypeResendRequest, encoded, nil)
			return nil
		}))
		s.runUntilIdle()
		s.restartMember(bob)
		s.expectTexts(bob, id)
	})
}

func TestChangeDuringReplayWins(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	backup := bob.takeBackup()
	testutil.PanicOnError(bob.SetDisplayName("Earlier"))
	s.runUntilIdle()
	bob.isOffline = true
	bob = s.restoreItems(backup)
	s.alterSlot = func(m *member, slot *session.Slot) {
		if m == bob && slot.Operation.Kind == onion.OperationWrite {
			*slot = session.Slot{}
		}
	}
	s.runUntil(func() bool { return bob.env.Account.IsUnapplied(account.Key{Kind: account.KindName}) })
	testutil.PanicOnError(bob.SetDisplayName("Later"))
	s.alterSlot = nil
	s.runUntilIdle()
	expectEqual(t, "names", bob.GetProfile().Name+alice.findConversation(id).DisplayName, "LaterLater")
}

func TestFilesCopiedDuringARunAreNoticed(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	bob.takeBackup()
	s.runUntilIdle()
	files := bob.copyItems()
	s.exchangeTexts(id, "text ", 1, bob)
	s.skipTime(accountsync.LogActivityInterval)
	s.runRounds(4)
	bob.isOffline = true
	bob = s.openFileCopy(files)
	s.runRounds(2)
	s.runUntilIdle()
	expectEqual(t, "notices", bob.formatNotices(), "outdated")
	s.expectSameHistory(id, bob, alice)
}
