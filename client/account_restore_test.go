package client

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

func TestRepeatedRestoresDelayNoNewText(t *testing.T) {
	for _, isContactOffline := range []bool{false, true} {
		s, alice, bob, id := newContactPair(t)
		backup := bob.takeBackup()
		texts := s.exchangeTexts(id, strings.Repeat("x", 1000), 16, bob, bob, bob, alice)
		isRecovered := func() bool { return len(bob.resends.ByConversation) == 0 }
		alice.isOffline = isContactOffline
		for range 10 {
			bob = s.replaceProfile(bob, backup)
			s.runUntil(func() bool { return isContactOffline || isRecovered() })
		}
		bob.isOffline, alice.isOffline = true, false
		bob = s.restoreItems(backup)
		texts = append(texts, alice.sendText(id, "new").Text)
		// The log's entries and the 4 earlier texts are about 40 records. The answers to 10 restores are about 300.
		if roundCount := s.runUntil(func() bool { return slices.Contains(bob.listTexts(id), "new") }); roundCount > 50 {
			t.Fatalf("the text took %d rounds, expected at most 50", roundCount)
		}
		s.runUntil(isRecovered)
		s.expectTexts(bob, id, texts...)
		expectEqual(t, "count of contact channels", len(bob.conversations.Table.ByID[schema.ParseID(id)].Contact.ListWatches()), 1)
	}
}

func TestRestoreSettlesADisappearingTextWhoseDeliveryWasNotLogged(t *testing.T) {
	for _, isStored := range []bool{false, true} {
		s, alice, bob, id := newTimedContactPair(t)
		sent := alice.sendText(id, "text")
		testutil.PanicOnError(alice.env.DB.Run(func() error { alice.outbox.MarkTextsInBackup(); return nil }))
		backup := alice.takeBackup()
		s.skipTime(time.Hour)
		s.alterSlot = func(m *member, slot *session.Slot) {
			if m == alice && len(slot.Content) > 0 && !isStored {
				*slot = session.Slot{}
			}
		}
		s.runUntil(func() bool { return alice.getState(sent) != MessageQueued })
		alice.isOffline, s.alterSlot = true, nil
		s.skipTime(time.Hour)
		alice = s.replaceProfile(alice, backup)
		if !isStored {
			expectEqual(t, "state", alice.getState(sent), MessageHeld)
			s.expectTexts(bob, id)
			testutil.RequireValue(alice.RetryMessage(sent.ID))
			s.runUntilIdle()
		}
		expectEqual(t, "state", alice.getState(sent), MessageDelivered)
		s.expectSameHistory(id, alice, bob)
		s.skipTime(time.Hour)
		s.runRounds(2)
		s.expectTexts(alice, id)
	}
}

func TestRestoreSaysThatADisappearingTextMayHaveBeenRead(t *testing.T) {
	s, alice, bob, id := newTimedContactPair(t)
	backup := bob.takeBackup()
	s.exchangeTexts(id, "text ", 1, alice)
	bob.isOffline = true
	testutil.PanicOnError(bob.MarkRead(id, ""))
	s.skipTime(time.Hour)
	expectEqual(t, "notices", s.replaceProfile(bob, backup).formatNotices(), "restored texts_returned")
}

func TestLateRestoreSaysThatItLacksAGroup(t *testing.T) {
	s, alice, bob, _ := newContactPair(t)
	olderBackup := bob.takeBackup()
	id := s.createGroup(alice, bob)
	newerBackup := bob.takeBackup()
	s.skipDaysWithExpiry(9)
	bob.isOffline = true
	s.skipDaysWithExpiry(24)
	bob = s.replaceProfile(bob, olderBackup)
	expectEqual(t, "notices", bob.formatNotices(), "group_not_restored missed_messages restored")
	// The copy without the keys has not ended the membership.
	expectEqual(t, "state in a newer backup", s.replaceProfile(bob, newerBackup).findConversation(id).State, ConversationActive)
}

func TestCheckpointOfALargeGroupOutlivesShortRuns(t *testing.T) {
	s := newSimulation(t)
	admin, bob := s.addMember("Admin"), s.addMember("Bob")
	backup, others := bob.takeBackup(), []*Client{bob.Client}
	for range 150 {
		others = append(others, s.addMember("Other").Client)
	}
	id := testutil.RequireValue(introduceGroup("Group", admin.Client, others))
	s.members = s.members[:2]
	for range 6 { // The checkpoint has about 25 records, and each run 20 slots.
		s.restartMember(bob)
		s.runRounds(10)
	}
	bob.isOffline = true
	bob = s.replaceProfile(bob, backup)
	s.expectTexts(bob, id, s.exchangeTexts(id, "post ", 1, admin)...)
}

// A phone has 1,600 write slots a day, in 22 runs.
func TestLogOfAPhoneUsesFewSlots(t *testing.T) {
	const runCount, slotsPerRun, maxPercent = 22, 73, 5
	s := newSimulation(t)
	phone := s.addMember("Phone")
	var id string
	for index := range 50 {
		id = testutil.RequireValue(introduce(phone.Client, s.addMember("Contact").Client))
		testutil.PanicOnError(phone.SetLocalName(id, fmt.Sprint("contact ", index)))
	}
	s.members = s.members[:1]
	for range 300 {
		sent := phone.sendText(id, "text")
		testutil.RequireValue(phone.CancelMessage(sent.ID))
		testutil.PanicOnError(phone.DeleteMessage(sent.ID))
	}
	phone.takeBackup()
	s.runUntilIdle()
	s.skipTime(12 * time.Hour)
	phone.slotCount = 2 // One for a write, and one for a read.
	clear(phone.operationCount)
	for range runCount {
		s.skipTime(24 * time.Hour / runCount)
		s.restartMember(phone)
		s.runRounds(slotsPerRun)
	}
	writeCount, readCount := phone.operationCount[onion.OperationWrite], phone.operationCount[onion.OperationRead]
	t.Logf("%d writes and %d reads", writeCount, readCount)
	if limit := maxPercent * runCount * slotsPerRun / 100; writeCount <= runCount || writeCount > limit || readCount > limit {
		t.Fatalf("the log took %d writes and %d reads, expected a refresh and at most %d of each", writeCount, readCount, limit)
	}
}

func TestRestoreShowsWhereTheLostProfileChangedTheTimer(t *testing.T) {
	s, alice, bob, id := newTimedContactPair(t)
	backup := bob.takeBackup()
	for _, timer := range []time.Duration{0, time.Minute, 0} {
		testutil.PanicOnError(bob.SetTimer(id, timer))
		s.runUntilIdle()
	}
	s.exchangeTexts(id, "kept ", 1, alice)
	expected := strings.Join(bob.describeHistory(id), "\n")
	expectEqual(t, "history", strings.Join(s.replaceProfile(bob, backup).describeHistory(id), "\n"), expected)
}

// The servers' loss makes Alice write an earlier request for history again, after her current one.
func TestRetransmittedRequestDisplacesNoAnswer(t *testing.T) {
	const a, b = 0, 1
	for range 5 {
		testutil.RequireNoError(t, checkModelWorld(newModelWorld(true), []modelAction{
			{"post", b, a, 4}, {"send", a, b, 0}, {"copyProfile", a, b, 1}, {"send", b, a, 0}, {kind: "settleAll"},
			{"restoreFiles", b, a, 0}, {"send", a, b, 4}, {kind: "rollBackServers"}, {"crash", a, b, 1}, {"send", b, a, 1},
		}))
	}
}
