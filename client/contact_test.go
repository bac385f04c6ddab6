package client

import (
	"bytes"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

func TestRequestDeliversEarlyMessagesOnAccept(t *testing.T) {
	s := newSimulation(t)
	alice, bob := s.addMember("Alice"), s.addMember("Bob")
	code := testutil.RequireValue(alice.CreateLink(LinkOptions{})).Code
	conversation := testutil.RequireValue(bob.AddContact("  "+strings.ToUpper(code[:70])+"\r\n"+code[70:]+"\n", " Ali ", "from 4B"))
	expectEqual(t, "state", conversation.State, ConversationPending)
	first := bob.sendText(conversation.ID, "first")
	s.runUntilIdle()
	expectEqual(t, "message state", bob.getState(first), MessageDelivered)
	s.skipTime(50 * time.Hour)
	bob.sendText(conversation.ID, "two days later")
	s.runUntilIdle()

	expectEqual(t, "conversation count", len(testutil.RequireValue(alice.ListConversations())), 0)
	s.expectTexts(alice, conversation.ID)
	request := testutil.RequireValue(alice.ListRequests())[0]
	expectEqual(t, "request", [3]string{request.Name, request.Note, request.Member}, [3]string{"Bob", "from 4B", bob.GetProfile().Member})
	expectError(t, getError(alice.Send(conversation.ID, "too early")), ErrNotAllowed)
	testutil.RequireValue(alice.AcceptRequest(request.ID, "Roberto"))
	s.runUntilIdle()

	s.expectTexts(alice, alice.findConversation("ROBERTO ").ID, "first", "two days later")
	conversation = bob.findConversation("ali")
	expectEqual(t, "state", conversation.State, ConversationActive)
	expectEqual(t, "display name", conversation.DisplayName, "Alice")
	s.expectReportable(bob, conversation.ID)
	expectEqual(t, "ID after adding again", testutil.RequireValue(bob.AddContact(code, "", "")).ID, conversation.ID)
	expectError(t, getError(alice.AddContact(code, "", "")), ErrInvalidArgument)
	expectError(t, getError(newSimulation(t).addMember("Stranger").AddContact(code, "", "")), ErrInvalidArgument)
}

func TestLinkUseLimits(t *testing.T) {
	for _, test := range []struct {
		isSingleUse, isRevoked bool
		expectedCount          int
	}{{false, false, 20}, {true, false, 1}, {false, true, 0}} {
		s := newSimulation(t)
		owner := s.addMember("Owner")
		link := testutil.RequireValue(owner.CreateLink(LinkOptions{IsSingleUse: test.isSingleUse}))
		if test.isRevoked {
			testutil.PanicOnError(owner.RevokeLink(link.ID))
		}
		for i := range 20 {
			testutil.RequireValue(s.addMember(fmt.Sprint("Requester ", i)).AddContact(link.Code, "", strings.Repeat("n", 60*i)))
		}
		s.runUntilIdle()
		s.restartMember(owner)
		expectEqual(t, fmt.Sprintf("request count of %+v", test), len(testutil.RequireValue(owner.ListRequests())), test.expectedCount)
		expectEqual(t, "link exists", len(testutil.RequireValue(owner.ListLinks())) == 1, !test.isSingleUse && !test.isRevoked)
	}
}

func TestMutualAddConverges(t *testing.T) {
	s := newSimulation(t)
	alice, bob := s.addMember("Alice"), s.addMember("Bob")
	id := testutil.RequireValue(alice.AddContact(testutil.RequireValue(bob.CreateLink(LinkOptions{})).Code, "", "")).ID
	testutil.RequireValue(bob.AddContact(testutil.RequireValue(alice.CreateLink(LinkOptions{})).Code, "", ""))
	for i, m := range []*member{alice, bob, alice} {
		m.sendText(id, fmt.Sprint(i))
		s.runUntilIdle()
	}
	for _, m := range s.members {
		s.expectTexts(m, id, "0", "1", "2")
		expectEqual(t, "request count", len(testutil.RequireValue(m.ListRequests())), 0)
	}
	getBaseKey := func(m *member) [32]byte {
		return m.conversations.Table.ByID[schema.ParseID(id)].Contact.Sessions[0].BaseKey
	}
	expectEqual(t, "sending session", getBaseKey(alice), getBaseKey(bob))
}

func TestDeletedContactCanBeAddedAgain(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	bob.sendText(id, "before")
	s.runUntilIdle()
	testutil.PanicOnError(bob.DeleteConversation(id))
	s.restartMember(bob)
	expectError(t, getError(bob.FindConversation(id)), ErrNotFound)
	s.connectContacts(alice, bob)
	bob.sendText(id, "after")
	s.runUntilIdle()
	alice.sendText(id, "answer")
	s.runUntilIdle()
	s.expectTexts(alice, id, "before", "after", "answer")
	s.expectTexts(bob, id, "after", "answer")
	expectEqual(t, "notice count", len(testutil.RequireValue(bob.ListNotices())), 0)
}

// checkReadsEqualWrites returns the texts that it has sent.
func checkReadsEqualWrites(t *testing.T, s *simulation, alice, bob *member, id string, addedSize int) (texts []string) {
	for _, test := range []struct{ size, expectedRecordCount int }{{1, 1}, {413 - addedSize, 1}, {422 - addedSize, 2}, {MaxTextSize, 17}} {
		clear(alice.operationCount)
		clear(bob.operationCount)
		texts = append(texts, strings.Repeat("\xff\x00\r\n ", MaxTextSize)[:test.size])
		alice.sendText(id, texts[len(texts)-1])
		expectEqual(t, "round count", s.runUntilIdle(), (test.expectedRecordCount+1)/2+1)
		s.runRounds(20)
		expectEqual(t, "write count", alice.operationCount[onion.OperationWrite], test.expectedRecordCount)
		expectEqual(t, "read count", bob.operationCount[onion.OperationRead], (test.expectedRecordCount+1)/2) // A page has a round's writes.
	}
	return texts
}

// Until Bob answers, each of Alice's messages has 18 more bytes.
func TestReadsEqualWritesDuringTheHandshake(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	s.expectTexts(bob, id, checkReadsEqualWrites(t, s, alice, bob, id, 18)...)
}

func TestReadsEqualWrites(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	texts := []string{bob.sendText(id, "ends the handshake").Text}
	s.runUntilIdle()
	texts = append(texts, checkReadsEqualWrites(t, s, alice, bob, id, 0)...)
	s.expectTexts(bob, id, texts...)
	expectEqual(t, "stored fragment count",
		len(bob.env.DB.ListKeys(schema.TableFragments.BuildKey()))+len(bob.env.DB.ListKeys(schema.TableHeads.BuildKey())), 0)
	expectError(t, getError(alice.Send(id, strings.Repeat("x", MaxTextSize+1))), ErrLimitExceeded)
	expectError(t, getError(alice.Send(id, "")), ErrInvalidArgument)
}

func TestBlocking(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	groupID := s.createGroup(alice, bob)
	bob.sendText(id, "threat")
	s.runUntilIdle()
	testutil.PanicOnError(alice.SetBlocked(strings.ToUpper(bob.GetProfile().Member), true))
	s.restartMember(alice)
	clear(alice.operationCount)
	bob.sendText(id, "ignored")
	s.runUntilIdle()
	expectEqual(t, "read count", alice.operationCount[onion.OperationRead], 0)
	bob.sendText(groupID, "ignored")
	s.runUntilIdle()
	s.expectTexts(alice, id, "threat")
	s.expectTexts(alice, groupID)

	testutil.PanicOnError(alice.DeleteConversation(id))
	testutil.PanicOnError(bob.DeleteConversation(id))
	s.connectContacts(alice, bob)
	expectError(t, getError(alice.FindConversation(id)), ErrNotFound)

	testutil.PanicOnError(alice.SetBlocked(bob.GetProfile().Member, false))
	bob.sendText(groupID, "visible")
	s.runUntilIdle()
	s.expectTexts(alice, groupID, "visible")
}

func TestSafetyNumbers(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	number := testutil.RequireValue(alice.GetSafetyNumber(id))
	expectEqual(t, "Bob's number", testutil.RequireValue(bob.GetSafetyNumber(id)), number)
	expectEqual(t, "length", len(number), 60+11)
	expectEqual(t, "equal for another contact",
		testutil.RequireValue(alice.GetSafetyNumber(s.connectContacts(alice, s.addMember("Bob")))) == number, false)
}

func TestReplacedNameStaysReportable(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	testutil.PanicOnError(bob.SetDisplayName("An insult"))
	s.runUntilIdle()
	testutil.PanicOnError(bob.SetDisplayName("Innocent"))
	s.runUntilIdle()
	expectEqual(t, "display name", alice.findConversation(id).DisplayName, "Innocent")
	expectEqual(t, "earlier name", testutil.RequireValue(alice.ListNames(id))[1].Text, "An insult")
	s.expectTexts(alice, id)
}

func TestAbsencePastRetention(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	groupID := s.createGroup(alice, bob)
	alice.getGroup(groupID).NextAnnouncementRound = math.MaxUint64 // A renewed announcement would confirm Bob's version.
	bob.isOffline = true
	alice.sendText(id, "too old")
	s.runUntilIdle()
	s.skipTime(4 * 24 * time.Hour)
	alice.sendText(id, "29 days old")
	s.runUntilIdle()
	s.skipTime(29 * 24 * time.Hour)
	s.runRound()
	expectEqual(t, "Alice's deduplication entries", len(alice.env.DB.ListKeys(schema.TableReceived.BuildKey())), 0)
	clear(bob.operationCount)
	bob.isOffline = false
	s.runUntilIdle()
	s.expectTexts(bob, id, "29 days old")
	expectEqual(t, "Alice's notice count", len(testutil.RequireValue(alice.ListNotices())), 0)
	expectEqual(t, "Bob's write count", bob.operationCount[onion.OperationWrite], 2) // A version check and a ContactState.
	// Alice also marks her answer.
	expectEqual(t, "Alice's deduplication entries after those writes", len(alice.env.DB.ListKeys(schema.TableReceived.BuildKey())), 3)
	notice := testutil.RequireValue(bob.ListNotices())[0]
	expectEqual(t, "notice", notice.Kind, NoticeMissedMessages)
	testutil.PanicOnError(bob.DismissNotice(notice.ID))
	expectEqual(t, "notice count", len(testutil.RequireValue(bob.ListNotices())), 0)

	expectEqual(t, "MayBeStale", bob.findConversation(groupID).MayBeStale, true)
	s.joinGroup(groupID, alice, bob)
	alice.sendText(groupID, "welcome back")
	s.runUntilIdle()
	s.expectTexts(bob, groupID, "welcome back")
	expectEqual(t, "member count", alice.findConversation(groupID).MemberCount, 2)
}

func TestRestoreRepairsSessions(t *testing.T) {
	t.Parallel()
	s, alice, bob, id := newContactPair(t)
	carol := s.addMember("Carol")
	groupID := s.createGroup(alice, bob, carol)
	alice.sendText(id, "evidence")
	s.runUntilIdle()
	var backup bytes.Buffer
	testutil.PanicOnError(bob.WriteBackup(&backup, "contrase\u00f1a"))
	expectEqual(t, "backup holds plaintext", bytes.Contains(backup.Bytes(), []byte("evidence")), false)
	for _, m := range []*member{bob, alice, bob, alice} {
		m.sendText(id, "after the backup")
		s.runUntilIdle()
	}
	testutil.PanicOnError(alice.RemoveGroupMember(groupID, carol.GetProfile().Member))
	alice.sendText(groupID, "under the new key")
	s.runUntilIdle()

	options := s.buildOptions(bob)
	options.Directory, options.Passphrase = t.TempDir(), "store"
	expectError(t, getError(Restore(options, bytes.NewReader(backup.Bytes()), "wrong")), ErrWrongPassphrase)
	if getError(Restore(options, bytes.NewReader(backup.Bytes()[:backup.Len()-1]), "contrase\u00f1a")) == nil {
		t.Fatal("Restore accepted a truncated backup")
	}
	bob.Client = testutil.RequireValue(Restore(options, &backup, "contrasen\u0303a"))
	defer bob.Close()
	s.runUntilIdle()
	expectEqual(t, "notice", testutil.RequireValue(bob.ListNotices())[0].Kind, NoticeRestored)
	alice.sendText(id, "to the restored profile")
	s.runUntilIdle()
	bob.sendText(id, "from the restored profile")
	s.runUntilIdle()
	s.expectTexts(bob, id, "evidence", "after the backup", "after the backup", "after the backup", "after the backup",
		"to the restored profile", "from the restored profile")
	expectEqual(t, "Alice's last text", alice.listTexts(id)[6], "from the restored profile")
	s.expectTexts(bob, groupID, "under the new key")
}
