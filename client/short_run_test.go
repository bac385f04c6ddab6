package client

import (
	"fmt"
	"testing"
	"time"

	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

// runWithoutReads is a run of m that ends after the digests, and before the first page.
func (s *simulation) runWithoutReads(m *member) {
	s.runRound()
	s.restartMember(m)
	s.deliverIndexes(m)
	s.restartMember(m)
}

// absenceVariants holds the days on which a member makes a run without reads, during an absence from day 0 to day 33.
var absenceVariants = [][]int{nil, {1}, {25}, {10, 20, 29}, {25, 32}}

// skipAbsence ends on day 33. No other member is online meanwhile.
func (s *simulation) skipAbsence(m *member, runDays []int) {
	s.runOnly()
	previousDay := 0
	for _, day := range runDays {
		s.skipDaysWithExpiry(day - previousDay)
		s.runWithoutReads(m)
		previousDay = day
	}
	s.skipDaysWithExpiry(33 - previousDay)
}

func TestShortRunHidesNoExpiredRemoval(t *testing.T) {
	for _, runDays := range absenceVariants {
		t.Run(fmt.Sprint(runDays), func(t *testing.T) {
			s, id := newGroupWithAdmins(t, 1, "Admin", "Removed", "Returning")
			admin, removed, returning := s.members[0], s.members[1], s.members[2]
			testutil.PanicOnError(admin.RemoveGroupMember(id, removed.GetProfile().Member))
			s.runOnly(admin)
			s.skipAbsence(returning, runDays)
			post := returning.sendText(id, "after the absence")
			returning.isOffline, removed.isOffline = false, false
			s.runRounds(100)
			s.expectTexts(removed, id)
			expectEqual(t, "state", returning.getState(post), MessageQueued)
			expectEqual(t, "notices", returning.formatNotices(), "group_unconfirmed missed_messages")
			s.runOnly(s.members...)
			s.expectTexts(admin, id, post.Text)
			s.expectTexts(removed, id)
		})
	}
}

func TestShortRunHidesNoExpiredRecord(t *testing.T) {
	for _, kind := range []string{"text", "post", "request"} {
		for _, runDays := range absenceVariants {
			t.Run(fmt.Sprint(kind, runDays), func(t *testing.T) {
				s, alice, bob, id := newContactPair(t)
				if kind == "post" {
					id = s.createGroup(alice, bob)
				}
				link := testutil.RequireValue(bob.CreateLink(LinkOptions{}))
				s.runUntilIdle()
				if bob.isOffline = true; kind == "request" {
					testutil.RequireValue(s.addMember("Carol").AddContact(link.Code, "", ""))
				} else {
					alice.sendText(id, "expired")
				}
				s.runUntilIdle()
				s.skipAbsence(bob, runDays)
				s.runOnly(bob)
				s.expectTexts(bob, id)
				expectEqual(t, "notices", bob.formatNotices(), string(NoticeMissedMessages))
				testutil.PanicOnError(bob.DismissNotice(testutil.RequireValue(bob.ListNotices())[0].ID))
				s.skipTime(time.Hour)
				s.runOnly(bob)
				expectEqual(t, "notices after the dismissal", bob.formatNotices(), "")
			})
		}
	}
}

func TestShortRunHidesNoExpiredTimerWithdrawal(t *testing.T) {
	s, alice, bob, id := newTimedPair(t)
	bob.isOffline = true
	s.agreeOnTimer(id, 0, alice)
	s.skipDaysWithExpiry(25) // Alice stays online, and so has no reason to send her state.
	s.runWithoutReads(bob)
	s.skipDaysWithExpiry(8)
	s.runOnly(alice, bob)
	s.expectTimer(bob.sendText(id, "kept"), 0)
}

func TestShortRunCausesNoNoticeIfNothingExpires(t *testing.T) {
	s, alice, bob, _ := newContactPair(t)
	id := s.createGroup(alice, bob)
	s.skipDaysWithExpiry(2) // A digest lists a whole day's mailbox, also for the posts before the absence.
	s.runOnly(alice)
	s.skipDaysWithExpiry(20)
	alice.sendText(id, "day 20")
	s.runUntilIdle()
	s.runWithoutReads(bob)
	s.runOnly()
	s.skipDaysWithExpiry(13)
	post := bob.sendText(id, "day 33")
	s.runOnly(bob)
	s.expectTexts(bob, id, "day 20", post.Text)
	expectEqual(t, "notices", bob.formatNotices(), "")
}

// The text is live when the run starts, and has expired when its page arrives.
func TestRecordThatExpiresDuringACatchUpCausesANotice(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	bob.isOffline = true
	s.exchangeTexts(id, "text ", 1, alice)
	s.skipTime(30*24*time.Hour - time.Minute)
	bob.isOffline, bob.slotCount = false, 0
	s.runRounds(4)
	expectEqual(t, "notices before the expiry", bob.formatNotices(), "")
	s.skipTime(2 * time.Minute)
	bob.slotCount = 2
	s.runUntilIdle()
	s.expectTexts(bob, id)
	expectEqual(t, "notices", bob.formatNotices(), string(NoticeMissedMessages))
}

// The log's entries of day 0 expire unread, and those of day 10 remain.
func TestShortRunOfCopiedFilesHidesNoPartOfTheirAbsence(t *testing.T) {
	s, _, bob, _ := newContactPair(t)
	files := bob.takeBackup()
	s.restartMember(bob)
	carol := s.addMember("Carol")
	id := s.connectContacts(bob, carol)
	bob.isOffline = true
	s.skipDaysWithExpiry(5)
	carol.sendText(id, "day 5")
	s.runUntilIdle()
	s.skipDaysWithExpiry(5)
	s.runOnly(bob, carol)
	s.runRounds(20)
	bob.isOffline = true
	s.skipDaysWithExpiry(15)
	copied := s.openFileCopy(files)
	copied.isOffline = true
	s.runWithoutReads(copied)
	s.skipDaysWithExpiry(8)
	s.runOnly(copied, carol)
	s.expectTexts(copied, id, "day 5")
}

// The short run fetches the post, which waits for the profile log, and so is stored unconsumed.
func TestExpiredPostConfirmsNoVersion(t *testing.T) {
	s, id := newGroupWithAdmins(t, 1, "Admin", "Removed", "Returning")
	admin, removed, returning := s.members[0], s.members[1], s.members[2]
	returning.takeBackup()
	s.runUntilIdle()
	s.runOnly(admin)
	s.sendDelivered(admin, id, "before the removal")
	testutil.PanicOnError(admin.RemoveGroupMember(id, removed.GetProfile().Member))
	s.runOnly(admin)
	s.runOnly()
	s.skipDaysWithExpiry(20)
	var address [onion.AddressSize]byte
	s.alterSlot = func(_ *member, slot *session.Slot) {
		if isRead(slot.Operation) && slot.Operation.Address != address {
			*slot = session.Slot{}
		}
	}
	s.restartMember(returning)
	returning.isOffline, returning.slotCount = false, catchUpSlotCount
	s.runRounds(4) // This run writes a log entry, and reads nothing.
	s.restartMember(returning)
	posts := returning.findPostReader(id)
	address, returning.env.Connection.Status.SyncRound = posts.BuildMailbox(posts.Cursors[0].Period).DeriveAddress(), s.round
	s.runUntil(func() bool { return posts.Cursors[0].PeekRecord() != nil })
	returning.isOffline, s.alterSlot = true, nil
	s.restartMember(returning)
	s.skipDaysWithExpiry(15)
	post := returning.sendText(id, "after the absence")
	returning.isOffline, removed.isOffline = false, false
	s.runRounds(100)
	s.expectTexts(removed, id)
	expectEqual(t, "state", returning.getState(post), MessageQueued)
	expectEqual(t, "MayBeStale", returning.findConversation(id).MayBeStale, true)
}
