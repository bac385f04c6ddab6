package client

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/component/readers"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

// returnOnLowData brings m online after absence, with slotCount slots in each round, and delivers its digests.
func (s *simulation) returnOnLowData(m *member, absence time.Duration, slotCount int) {
	testutil.PanicOnError(m.SetDataUsage(DataLow))
	s.skipTime(absence)
	s.runRound()
	s.reconnectMember(m)
	m.slotCount = slotCount
	clear(m.operationCount)
	s.runRound()
}

// recordReadAddresses makes addresses collect those of m's reads.
func (s *simulation) recordReadAddresses(m *member) (addresses map[[onion.AddressSize]byte]bool) {
	addresses = map[[onion.AddressSize]byte]bool{}
	s.alterSlot = func(sender *member, slot *session.Slot) {
		if sender == m && isRead(slot.Operation) {
			addresses[slot.Operation.Address] = true
		}
	}
	return addresses
}

func (m *member) countReceivedEvents(conversationID string) (count int) {
	for _, event := range m.events {
		if event.Kind == EventMessageReceived && event.ConversationID == conversationID {
			count++
		}
	}
	return count
}

func TestReturningMemberReadsOnlyWrittenGroups(t *testing.T) {
	s := newSimulation(t)
	admin, reader := s.addMember("Admin"), s.addMember("Reader")
	var groupID string
	for range 5 {
		groupID = s.createGroup(admin, reader)
	}
	s.skipTime(48 * time.Hour)
	s.runUntilIdle()
	reader.isOffline = true
	admin.sendText(groupID, "post")
	s.runUntilIdle()
	addresses := s.recordReadAddresses(reader)
	s.returnOnLowData(reader, 48*time.Hour, 20)
	s.runUntilIdle()
	s.expectTexts(reader, groupID, "post")
	expectEqual(t, "the number of mailboxes that were read", len(addresses), 1)
}

// An exit that planted a group's address in one bucket's digest would learn whether the group has a member there.
func TestGroupAddressInABucketDigestCausesNoRead(t *testing.T) {
	s, _, bob, _, groupID := newSingleSlotPair(t)
	s.skipTime(24 * time.Hour)
	s.runUntilIdle()
	bob.isOffline = true
	posts := bob.readers.Table.FindReader(schema.ParseID(groupID), bob.getGroup(groupID).State.Key)
	address := posts.BuildMailbox(channel.FindPeriod(s.network, s.round, true)).DeriveAddress()
	s.listForeignWrites = func() []onion.Operation {
		return []onion.Operation{{Kind: onion.OperationWrite, Address: address, Body: make([]byte, s.network.OnionLayout.RecordBodySize)}}
	}
	s.runRound()
	s.listForeignWrites = nil
	s.returnOnLowData(bob, time.Hour, 20)
	s.runUntilIdle()
	expectEqual(t, "read count", bob.operationCount[onion.OperationRead], 0)
}

func TestMemberWhoIsBehindSeesTheNewestTextsFirstAndIsTold(t *testing.T) {
	s, alice, bob, contactID, groupID := newSingleSlotPair(t)
	bob.isOffline = true
	backlogs := map[string][]string{}
	for _, id := range []string{contactID, groupID} {
		backlogs[id] = s.sendBacklog(alice, id, 30)
		backlogs[id] = append(backlogs[id], alice.sendText(id, strings.Repeat("long", 150)).Text)
		s.runUntilIdle()
	}
	s.returnOnLowData(bob, time.Hour, 1)
	s.runRounds(2)
	for id, backlog := range backlogs {
		s.expectTexts(bob, id, backlog[len(backlog)-2:]...)
		expectEqual(t, "Conversation.IsBehind", bob.findConversation(id).IsBehind, true)
	}
	expectEqual(t, "Status.IsBehind", bob.GetStatus().IsBehind, true)
	s.runUntilIdle()
	for id, backlog := range backlogs {
		s.expectTexts(bob, id, backlog...)
		s.expectReportable(bob, id)
		expectEqual(t, "the number of events", bob.countReceivedEvents(id), len(backlog))
		expectEqual(t, "Conversation.IsBehind at the end", bob.findConversation(id).IsBehind, false)
	}
	expectEqual(t, "Status.IsBehind at the end", bob.GetStatus().IsBehind, false)
}

func TestSuspensionAfterEveryPageRepeatsNoRead(t *testing.T) {
	s, alice, bob, contactID, groupID := newSingleSlotPair(t)
	bob.isOffline = true
	backlogs := map[string][]string{contactID: s.sendBacklog(alice, contactID, 30), groupID: s.sendBacklog(alice, groupID, 30)}
	testutil.PanicOnError(alice.SetDisplayName("Renamed")) // It waits for its turn.
	s.runUntilIdle()
	s.returnOnLowData(bob, time.Hour, 1)
	s.runUntil(func() bool {
		s.restartMember(bob)
		return len(bob.readers.Table.Pending) == 0
	})
	for id, backlog := range backlogs {
		s.expectTexts(bob, id, backlog...)
		expectEqual(t, "the number of events", bob.countReceivedEvents(id), len(backlog))
	}
	expectEqual(t, "the contact's name", bob.findConversation(contactID).DisplayName, "Renamed")
	if readCount := bob.operationCount[onion.OperationRead]; readCount > 23 {
		t.Errorf("the member sent %d reads, expected 11 for each backlog and 1 for the group's changes", readCount)
	}
	expectEqual(t, "the number of buffered records", len(bob.env.DB.ListKeys(schema.TableBufferedRecords.BuildKey())), 0)
}

func TestBacklogBeyondTheSkippedKeysLosesNoText(t *testing.T) {
	if testing.Short() {
		t.Skip("it sends 2,100 texts")
	}
	t.Parallel()
	s, alice, bob, id := newContactPair(t)
	bob.isOffline = true
	backlog := s.sendBacklog(alice, id, 2100)
	s.returnOnLowData(bob, time.Hour, 40)
	s.runUntilIdle()
	s.expectTexts(bob, id, backlog...)
	expectEqual(t, "the number of writes, which would be resend requests", bob.operationCount[onion.OperationWrite], 0)
}

func TestPostsOfANewVersionNeedNoProbeOfItsQuietDays(t *testing.T) {
	s := newSimulation(t)
	admin, reader, removed := s.addMember("Admin"), s.addMember("Reader"), s.addMember("Removed")
	id := s.createGroup(admin, reader, removed)
	s.skipTime(24 * time.Hour)
	s.runUntilIdle()
	reader.isOffline = true
	testutil.PanicOnError(admin.RemoveGroupMember(id, removed.GetProfile().Member))
	s.runUntilIdle()
	s.skipTime(48 * time.Hour)
	admin.sendText(id, "post")
	s.runUntilIdle()
	addresses := s.recordReadAddresses(reader)
	s.returnOnLowData(reader, time.Hour, 20)
	s.runUntilIdle()
	s.expectTexts(reader, id, "post")
	for address := range addresses {
		expectEqual(t, "a mailbox that was read has records", len(s.mailboxes[address]) > 0, true)
	}
}

func TestRestoreReadsOnlyTheLinksThatHaveRequests(t *testing.T) {
	s := newSimulation(t)
	owner, requester := s.addMember("Owner"), s.addMember("Requester")
	backup := owner.takeBackup()
	s.skipTime(time.Hour)
	var link Link
	for index := range 50 {
		link = testutil.RequireValue(owner.CreateLink(LinkOptions{Label: fmt.Sprint(index)}))
	}
	s.runUntilIdle()
	owner.isOffline = true
	testutil.RequireValue(requester.AddContact(link.Code, "", ""))
	s.runUntilIdle()
	s.skipTime(72 * time.Hour)
	restored := s.replaceProfile(owner, backup)
	s.runUntilIdle()
	testutil.PanicOnError(restored.ConfirmRestore())
	s.runUntilIdle()
	expectEqual(t, "request count", len(testutil.RequireValue(restored.ListRequests())), 1)
	if readCount := restored.operationCount[onion.OperationRead]; readCount > 40 {
		t.Errorf("the restored profile sent %d reads, expected fewer than its 50 links", readCount)
	}
	expectEqual(t, "some link is pending", slices.ContainsFunc(restored.readers.Table.Pending, func(r *readers.Reader) bool {
		return r.Kind == schema.ChannelLink
	}), false)
}

func TestWaveIsShownInShortTransactions(t *testing.T) {
	s, alice, bob, _, groupID := newSingleSlotPair(t)
	bob.isOffline = true
	s.sendBacklog(alice, groupID, 200)
	s.returnOnLowData(bob, time.Hour, 40)
	var longestCount, previousCount int
	bob.trace.Record = func(uint64, bool, []Event) {
		if publishedCount := bob.countReceivedEvents(groupID); publishedCount > previousCount {
			longestCount, previousCount = max(longestCount, publishedCount-previousCount), publishedCount
		}
	}
	s.runRound()
	if shownCount := len(bob.listTexts(groupID)); shownCount < 100 || longestCount == 0 || longestCount > 24 {
		t.Fatalf("%d texts were shown, up to %d in a transaction, expected at least 100, and from 1 to 24", shownCount, longestCount)
	}
}

func TestChangeInTheBacklogDoesNotDelayTheNewestPosts(t *testing.T) {
	s := newSimulation(t)
	admin, reader, removed := s.addMember("Admin"), s.addMember("Reader"), s.addMember("Removed")
	id := s.createGroup(admin, reader, removed)
	reader.isOffline = true
	backlog := s.sendBacklog(admin, id, 150)
	testutil.PanicOnError(admin.RemoveGroupMember(id, removed.GetProfile().Member))
	s.runUntilIdle()
	newest := admin.sendText(id, "newest").Text
	s.runUntilIdle()
	s.returnOnLowData(reader, time.Hour, 1)
	s.runRounds(12)
	texts := reader.listTexts(id)
	expectEqual(t, "the newest post is shown", slices.Contains(texts, newest), true)
	expectEqual(t, "the last post before the change is shown", slices.Contains(texts, backlog[len(backlog)-1]), true)
	s.runUntilIdle()
	s.expectTexts(reader, id, append(backlog, newest)...)
}

func TestNewestPostFollowsThreeRemovalsWithoutTheirBacklogs(t *testing.T) {
	s := newSimulation(t)
	admin, reader := s.addMember("Admin"), s.addMember("Reader")
	others := []*member{s.addMember("First"), s.addMember("Second"), s.addMember("Third")}
	id := s.createGroup(admin, append(others, reader)...)
	reader.isOffline = true
	for _, removed := range others {
		s.sendBacklog(admin, id, 15)
		testutil.PanicOnError(admin.RemoveGroupMember(id, removed.GetProfile().Member))
		s.runUntilIdle()
	}
	admin.sendText(id, "newest")
	s.runUntilIdle()
	s.returnOnLowData(reader, time.Hour, 1)
	if pageCount := s.runUntil(func() bool { return slices.Contains(reader.listTexts(id), "newest") }); pageCount > 10 {
		t.Errorf("the newest post took %d pages, expected at most 10", pageCount)
	}
	s.runUntilIdle()
	expectEqual(t, "the number of posts", len(reader.listTexts(id)), 3*15+1)
}
