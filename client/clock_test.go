package client

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"hushmarket.example/hush/client/internal/clock"
	"hushmarket.example/hush/client/internal/component/messages"
	"hushmarket.example/hush/client/internal/networktime"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/testutil"
)

// simulatedDevice holds the faults of a member's clocks.
type simulatedDevice struct {
	wallError, sleepDuration time.Duration
	// sampleRound is the first round in which the session knows the entry's time.
	sampleRound uint64
	// sleepRound is 0, or the round in which the monotonic clock has stopped.
	sleepRound uint64
	// bootID is 0 on a device without a boot clock.
	bootID uint64
}

// buildTimeSources starts a process of m, which learns the entry's time with its first round.
func (s *simulation) buildTimeSources(m *member) clock.Sources {
	m.device.sampleRound = s.round + 1
	getTrueTime := func() time.Time { return s.network.CloseTime(s.round) }
	return clock.Sources{
		GetLocalTime: func() time.Time { return getTrueTime().Add(m.device.wallError) },
		GetMonotonicTime: func() time.Duration {
			return time.Duration(cmp.Or(m.device.sleepRound, s.round))*s.network.RoundInterval - m.device.sleepDuration
		},
		GetBootTime: func() networktime.BootReading {
			return networktime.BootReading{ID: m.device.bootID, UptimeMs: getTrueTime().UnixMilli()}
		},
		GetEntryTime: func() (time.Time, bool) { return getTrueTime(), !m.isOffline && s.round >= m.device.sampleRound },
	}
}

func (s *simulation) setClockError(m *member, wallError time.Duration) {
	m.device.wallError, m.device.sampleRound = wallError, s.round+1
}

// suspendMember runs whileAsleep with the monotonic clock of m stopped. m is offline afterwards.
func (s *simulation) suspendMember(m *member, whileAsleep func()) {
	m.isOffline, m.device.sleepRound = true, s.round
	whileAsleep()
	s.wakeMember(m)
}

func (s *simulation) wakeMember(m *member) {
	m.device.sleepDuration += time.Duration(s.round-m.device.sleepRound) * s.network.RoundInterval
	m.device.sleepRound, m.device.sampleRound = 0, s.round+1
}

// forEachClockFault calls test with functions that take a member offline for the duration of whileAway, with a wrong time afterwards.
func forEachClockFault(t *testing.T, test func(t *testing.T, leave func(s *simulation, m *member, whileAway func()))) {
	t.Run("sleep", func(t *testing.T) { test(t, (*simulation).suspendMember) })
	for _, wallError := range []time.Duration{2 * time.Hour, 20 * time.Second, -20 * time.Second, -10_000 * time.Hour} {
		for _, isMeasured := range []bool{false, true} {
			t.Run(wallError.String()+map[bool]string{true: " measured"}[isMeasured], func(t *testing.T) {
				test(t, func(s *simulation, m *member, whileAway func()) {
					if isMeasured {
						s.setClockError(m, wallError)
						s.runRounds(2)
					}
					s.suspendMember(m, whileAway)
					s.setClockError(m, wallError)
					s.restartMember(m)
				})
			})
		}
	}
}

func TestUnblockingWithoutTheNetworksTimeEndsTheBlockExactly(t *testing.T) {
	forEachClockFault(t, func(t *testing.T, leave func(*simulation, *member, func())) {
		s, alice, bob, id := newContactPair(t)
		alice.setMemberBlocked(bob, true)
		s.runUntilIdle()
		leave(s, alice, func() {
			s.skipTime(time.Hour)
			s.exchangeTexts(id, "during ", 1, bob)
			s.runRounds(4)
		})
		alice.setMemberBlocked(bob, false)
		s.runRounds(4)
		texts := s.exchangeTexts(id, "after ", 1, bob)
		s.skipTime(time.Minute)
		s.restartMember(alice)
		alice.isOffline = false
		s.runUntilIdle()
		s.expectTexts(alice, id, texts...)
	})
}

func TestRevocationWithoutTheNetworksTimeKeepsExactlyTheEarlierRequests(t *testing.T) {
	forEachClockFault(t, func(t *testing.T, leave func(*simulation, *member, func())) {
		s := newSimulation(t)
		owner := s.addMember("Owner")
		link := owner.createContactLink()
		s.runUntilIdle()
		leave(s, owner, func() {
			s.skipTime(time.Hour)
			testutil.RequireValue(s.addMember("Early").AddContact(link.Code, "", ""))
			s.runRounds(10)
		})
		testutil.PanicOnError(owner.RevokeLink(link.ID))
		s.runRounds(4)
		testutil.RequireValue(s.addMember("Late").AddContact(link.Code, "", ""))
		s.runRounds(10)
		owner.isOffline = false
		s.runUntilIdle()
		expectEqual(t, "requester", s.getOnlyRequest(owner).Name, "Early")
	})
}

// newTimedText returns a text of Bob with a timer of an hour, which Alice has not read.
func newTimedText(t *testing.T) (s *simulation, alice *member, text Message) {
	s, alice, bob, id := newContactPair(t)
	for _, m := range []*member{alice, bob} {
		testutil.PanicOnError(m.SetTimer(id, time.Hour))
		s.runUntilIdle()
	}
	text = bob.sendText(id, "timed")
	s.runUntilIdle()
	return s, alice, text
}

func TestStoredTimesAreCorrectedOnConnecting(t *testing.T) {
	forEachClockFault(t, func(t *testing.T, leave func(*simulation, *member, func())) {
		s, alice, text := newTimedText(t)
		leave(s, alice, func() { s.skipTime(time.Hour) })
		trueTime := s.network.CloseTime(s.round)
		testutil.PanicOnError(alice.MarkRead(text.ConversationID, ""))
		own, link := alice.sendText(text.ConversationID, "own"), alice.createContactLink()
		report := testutil.RequireValue(alice.SubmitReport(text.ID, ""))
		s.skipTime(time.Minute)
		alice.isOffline = false
		s.runRounds(2)
		s.setClockError(alice, 0)
		s.runRounds(2)
		for _, listed := range testutil.RequireValue(alice.ListLinks()) {
			if listed.ID == link.ID {
				link = listed
			}
		}
		for field, actual := range map[string]time.Time{
			"start of the timer": testutil.RequireValue(alice.GetMessage(text.ID)).ExpiresAt.Add(-time.Hour),
			"time of the text":   testutil.RequireValue(alice.GetMessage(own.ID)).Time,
			"time of the chat":   alice.findConversation(text.ConversationID).UpdatedAt,
			"time of the link":   link.CreatedAt,
			"time of the report": testutil.RequireValue(alice.GetReport(report.ID)).CreatedAt,
		} {
			expectEqual(t, "error of the "+field, actual.Sub(trueTime).Round(time.Second), 0)
		}
	})
}

func TestForwardStepDestroysNoTextOrEvidence(t *testing.T) {
	for _, isOffline := range []bool{false, true} {
		s, alice, text := newTimedText(t)
		testutil.PanicOnError(alice.MarkRead(text.ConversationID, ""))
		s.setClockError(alice, 5*time.Hour)
		s.expectTexts(alice, text.ConversationID)
		if s.restartMember(alice); isOffline {
			alice.isOffline = true
			s.setClockError(alice, 0)
		}
		s.runRounds(2)
		s.expectTexts(alice, text.ConversationID, "timed")
		s.skipTime(time.Hour)
		s.expectTexts(alice, text.ConversationID)
	}
}

func TestTextThatExpiresDuringASleepIsHiddenAndThenErased(t *testing.T) {
	for _, isOffline := range []bool{false, true} {
		s, alice, text := newTimedText(t)
		testutil.PanicOnError(alice.MarkRead(text.ConversationID, ""))
		s.suspendMember(alice, func() { s.skipTime(2 * time.Hour) })
		s.expectTexts(alice, text.ConversationID)
		countStoredTexts := func() int { return len(alice.env.DB.ListKeys(schema.TableExpiredTexts.BuildKey())) }
		expectEqual(t, "stored texts on waking", countStoredTexts(), 1)
		if alice.isOffline = isOffline; isOffline {
			s.skipTime(messages.ExpiredTextRetention)
		}
		s.runRound()
		s.expectTexts(alice, text.ConversationID)
		expectEqual(t, "stored texts", countStoredTexts(), 0)
	}
}

func TestUpgradeKeepsATimerThatASlowClockStarted(t *testing.T) {
	const wallError = -5 * time.Hour
	s, alice, text := newTimedText(t)
	s.skipTime(24 * time.Hour)
	testutil.PanicOnError(alice.MarkRead(text.ConversationID, ""))
	expected := testutil.RequireValue(alice.GetMessage(text.ID)).ExpiresAt
	testutil.PanicOnError(alice.env.DB.Run(func() error {
		alice.messages.MoveExpiries(0, func(message *schema.Message) int64 { return message.ExpiryMs + wallError.Milliseconds() })
		alice.env.Clock.ClockLagRounds, alice.env.Clock.HasClockLag = int64(s.network.CountRounds(-wallError)), true
		alice.env.Clock.SaveProgress()
		return nil
	}))
	alice.backend.Delete(clock.TimeKey)
	testutil.PanicOnError(alice.backend.Commit())
	s.setClockError(alice, wallError)
	s.restartMember(alice)
	s.runRounds(2)
	expectEqual(t, "ExpiresAt", testutil.RequireValue(alice.GetMessage(text.ID)).ExpiresAt, expected)
}

// The sender's client observes the same as one that wrote the text before the block, and whose clock was set back afterwards.
func TestTextOfAClockThatWasResetOfflineIsNotShownAfterABlock(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	bob.isOffline = true
	alice.setMemberBlocked(bob, true)
	s.runRounds(10)
	s.setClockError(bob, -time.Hour)
	s.restartMember(bob)
	bob.sendText(id, "during the block")
	s.runRounds(10)
	alice.setMemberBlocked(bob, false)
	bob.isOffline = false
	s.runUntilIdle()
	s.expectTexts(alice, id)
}

func TestOneTextUnderAFastClockDoesNotOutrankARestoredProfile(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	backup := bob.takeBackup()
	s.setClockError(bob, 5*time.Hour)
	s.restartMember(bob)
	texts := s.exchangeTexts(id, "fast ", 1, bob)
	s.setClockError(bob, 0)
	for _, name := range []string{"Old name", "New name", "Newest name"} {
		testutil.PanicOnError(bob.SetDisplayName(name))
		texts = append(texts, s.exchangeTexts(id, name, 1, bob)...)
		expectEqual(t, "DisplayName", alice.findConversation(id).DisplayName, name)
		s.expectTexts(alice, id, texts...)
		bob = s.replaceProfile(bob, backup)
	}
}

// The estimate after such a step is earlier than the unblocking, and the sender cannot know that until it connects.
func TestTextAfterABlockIsShownAlthoughItsSendersClockWasSetBack(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	alice.setMemberBlocked(bob, true)
	s.runRounds(4)
	s.suspendMember(bob, func() {
		s.skipTime(2 * time.Hour)
		alice.setMemberBlocked(bob, false)
		s.runRounds(10)
	})
	s.setClockError(bob, -time.Hour)
	s.restartMember(bob)
	first := bob.sendText(id, "first")
	testutil.RequireValue(bob.SendReply(id, "reply", first.ID))
	s.runRounds(10)
	bob.isOffline = false
	s.runRound()
	texts := append([]string{"first", "reply"}, s.exchangeTexts(id, "later ", 1, bob)...)
	for _, m := range []*member{alice, bob} {
		s.expectTexts(m, id, texts...)
		messages := testutil.RequireValue(m.ListMessages(id, Page{}))
		expectEqual(t, "ReplyTo", messages[1].ReplyTo, testutil.RequireValue(bob.GetMessage(first.ID)).ID)
	}
}

func TestRestoredProfileWithASlowClockKeepsItsOrder(t *testing.T) {
	const a, b = 0, 1
	testutil.RequireNoError(t, checkModelSchedule([]modelAction{
		{"stepClock", b, a, 3}, {"post", b, a, 0}, {"send", b, a, 0}, {kind: "run", parameter: 4},
		{"restoreBackup", b, a, 0}, {"post", b, a, 0}, {"send", b, a, 0},
	}, false))
}

func TestBlockUnderAClockThatIsCorrectedOfflineIsDatedByTheBootClock(t *testing.T) {
	for _, wallError := range []time.Duration{-2 * time.Hour, 72 * time.Hour} {
		s, alice, bob, id := newContactPair(t)
		alice.isOffline, alice.device.bootID = true, 1
		texts := s.exchangeTexts(id, "before ", 1, bob)
		for _, isBlocked := range []bool{true, false} {
			s.runRounds(8)
			s.setClockError(alice, map[bool]time.Duration{true: wallError}[isBlocked])
			s.restartMember(alice)
			alice.setMemberBlocked(bob, isBlocked)
			s.runRounds(8)
			if sent := s.exchangeTexts(id, fmt.Sprint("blocked: ", isBlocked), 1, bob); !isBlocked {
				texts = append(texts, sent...)
			}
		}
		s.restartMember(alice)
		alice.isOffline = false
		s.runUntilIdle()
		s.expectTexts(alice, id, texts...)
	}
}

func TestWhatARestoredProfileQueuesFollowsWhatAFastClockDated(t *testing.T) {
	s, alice, bob, chatID := newContactPair(t)
	groupID := s.createGroup(bob, alice)
	backup := bob.takeBackup()
	for index, name := range []string{"First", "Second"} {
		if bob.isOffline = true; index == 0 {
			s.setClockError(bob, 2*time.Hour)
		} else {
			bob = s.restoreItems(backup)
			bob.isOffline = true
			s.skipTime(time.Second)
			s.restartMember(bob)
		}
		bob.sendText(chatID, name)
		bob.sendText(groupID, name)
		testutil.PanicOnError(bob.SetDisplayName(name))
		testutil.PanicOnError(bob.RenameGroup(groupID, name))
		s.skipTime(time.Second)
		s.restartMember(bob)
		bob.isOffline = false
		s.runUntilIdle()
	}
	for _, id := range []string{chatID, groupID} {
		s.expectTexts(alice, id, "First", "Second")
		expectEqual(t, "DisplayName", alice.findConversation(id).DisplayName, "Second")
	}
}

// checkTextOrderAfterAFastClock opens older files of a profile, which get fileID. The original files have "original".
func checkTextOrderAfterAFastClock(t *testing.T, fileID string) error {
	s, alice, bob, _ := newContactPair(t)
	testutil.PanicOnError(bob.env.DB.Run(func() error { return bob.recovery.OpenFiles("original", true) }))
	id, files := s.createGroup(alice, bob), bob.takeBackup()
	s.restartMember(bob)
	s.setClockError(bob, 5*time.Hour)
	texts := s.exchangeTexts(id, "fast ", 1, bob)
	bob.isOffline = true
	copied := s.openFileCopy(files)
	testutil.PanicOnError(copied.env.DB.Run(func() error { return copied.recovery.OpenFiles(fileID, false) }))
	return alice.compareTexts(id, append(texts, s.exchangeTexts(id, "copied ", 1, copied)...)...)
}

func TestTextOfCopiedFilesFollowsThoseOfAFastClock(t *testing.T) {
	testutil.RequireNoError(t, checkTextOrderAfterAFastClock(t, "copy"))
}

// A snapshot equals the files that it replaces. Only the profile log differs, and waiting for it would delay every run's first text.
func TestTextOfASnapshotFollowsThoseOfAFastClock(t *testing.T) {
	const issue = "a text that a snapshot of the file system sends before it reads the log precedes those of a fast clock"
	testutil.ExpectFailure(t, issue, checkTextOrderAfterAFastClock(t, "original"))
}
