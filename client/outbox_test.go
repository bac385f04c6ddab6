package client

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"hushmarket.example/hush/client/internal/store"
	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/testutil"
)

func (s *simulation) injectFault(target *member, injected fault) {
	s.chooseFault = func(m *member) fault {
		if m == target {
			return injected
		}
		return faultNone
	}
}

func TestOnlyEvidenceFailsAMessage(t *testing.T) {
	for _, test := range []struct {
		injected                      fault
		expectedDuring, expectedAfter MessageState
	}{
		{faultRefused, MessageQueued, MessageDelivered},
		{faultAborted, MessageRetrying, MessageDelivered},
		{faultRepliesLost, MessageRetrying, MessageDelivered},
		{faultTrailersCorrupted, MessageFailed, MessageFailed},
	} {
		s, alice, bob, id := newContactPair(t)
		message := alice.sendText(id, "text")
		s.injectFault(alice, test.injected)
		s.runRounds(100)
		expectEqual(t, fmt.Sprint("state during fault ", test.injected), alice.getState(message), test.expectedDuring)
		s.chooseFault = nil
		s.skipTime(48 * time.Hour)
		s.runUntilIdle()
		expectEqual(t, fmt.Sprint("state after fault ", test.injected), alice.getState(message), test.expectedAfter)
		if test.expectedAfter == MessageFailed {
			s.expectTexts(bob, id)
			testutil.RequireValue(alice.RetryMessage(message.ID))
			s.runUntilIdle()
		}
		s.expectTexts(alice, id, "text")
		s.expectTexts(bob, id, "text")
	}
}

func TestFirstRetryCostsOneRound(t *testing.T) {
	s, alice, _, id := newContactPair(t)
	for _, injected := range slices.Repeat([]fault{faultRefused, faultAborted}, 8) {
		alice.sendText(id, "text")
		s.injectFault(alice, injected)
		s.runRound()
		s.chooseFault = nil
		expectEqual(t, "further round count", s.runUntilIdle(), 2)
	}
}

func TestRequestSurvivesCorruptTrailers(t *testing.T) {
	s := newSimulation(t)
	alice, bob := s.addMember("Alice"), s.addMember("Bob")
	testutil.RequireValue(bob.AddContact(testutil.RequireValue(alice.CreateLink(LinkOptions{IsSingleUse: true})).Code,
		"", strings.Repeat("note", 300)))
	s.injectFault(bob, faultTrailersCorrupted)
	s.runRounds(30)
	expectEqual(t, "request count", len(testutil.RequireValue(alice.ListRequests())), 0)
	s.chooseFault = nil
	s.runUntilIdle()
	expectEqual(t, "request count", len(testutil.RequireValue(alice.ListRequests())), 1)
}

func TestLateMessageDoesNotBlockAndIsOrdered(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	alice.sendText(id, "late")
	lateSeed := alice.outbox.Entries[0].Seed
	alice.sendText(id, "second")
	alice.sendText(id, "third")
	s.alterSlot = func(_ *member, slot *session.Slot) {
		if slot.Seed == lateSeed {
			*slot = session.Slot{}
		}
	}
	s.runRounds(4)
	s.expectTexts(bob, id, "second", "third")
	s.alterSlot = nil
	s.runUntilIdle()
	s.expectTexts(bob, id, "late", "second", "third")
}

func TestFloodDoesNotDelayOtherContacts(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	flooder := s.addMember("Flooder")
	floodedID := s.connectContacts(bob, flooder)
	flooder.slotCount = 16
	for range 6 {
		flooder.sendText(floodedID, strings.Repeat("x", MaxTextSize))
	}
	bob.sendText(floodedID, strings.Repeat("y", MaxTextSize))
	s.runRounds(5)
	alice.sendText(id, "urgent")
	s.runRounds(3)
	s.expectTexts(bob, id, "urgent")
}

func TestOutboxIsBounded(t *testing.T) {
	t.Parallel()
	_, alice, _, id := newContactPair(t)
	for range MaxOutboxSize {
		alice.sendText(id, "text")
	}
	expectError(t, getError(alice.Send(id, "text")), ErrLimitExceeded)
}

// TestExactlyOnceUnderFaults crosses the boundary of a day and of a ten-minute period.
func TestExactlyOnceUnderFaults(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		s := newSimulation(t)
		s.round = s.network.CountRounds(24*time.Hour) - rapid.Uint64Range(1, 20).Draw(t, "roundsBeforeMidnight")
		alice, bob := s.addMember("Alice"), s.addMember("Bob")
		ids := []string{testutil.RequireValue(introduce(alice.Client, bob.Client)), testutil.RequireValue(introduceGroup("Group",
			alice.Client, []*Client{bob.Client}))}
		s.chooseFault = func(*member) fault { return fault(rapid.IntRange(0, int(faultTrailersCorrupted)).Draw(t, "fault")) }
		storedCounts := map[string]int{}
		for _, m := range s.members {
			m.buildTrailer = func(slot session.Slot) []byte {
				storedCounts[string(slot.Seed[:])]++
				expectEqual(t, "reportable copies of one message", storedCounts[string(slot.Seed[:])], 1)
				return s.chain.BuildTrailer(m.getPrivateKey(), s.round, slot.Seed, slot.Content)
			}
		}
		for step := range 24 {
			switch m := s.members[rapid.IntRange(0, 1).Draw(t, "member")]; rapid.IntRange(0, 6).Draw(t, "action") {
			case 1, 2:
				m.sendText(rapid.SampledFrom(ids).Draw(t, "conversation"),
					fmt.Sprint(step, strings.Repeat(" ", rapid.IntRange(0, 3).Draw(t, "size")*400)))
			case 3:
				s.restartMember(m)
			case 4:
				s.restartMember(m)
				m.isOffline = !m.isOffline
			case 5:
				testutil.PanicOnError(alice.SetGroupAdmin(ids[1], bob.GetProfile().Member, step%2 == 0))
			}
			s.runRound()
		}
		s.chooseFault, alice.isOffline, bob.isOffline = nil, false, false
		s.runUntilIdle()
		for _, id := range ids {
			listDelivered := func(m *member, direction Direction) (delivered []string) {
				for _, message := range testutil.RequireValue(m.ListMessages(id, Page{})) {
					if expectEqual(t, "state is final", message.State.IsFinal(), true); message.Direction == direction &&
						message.State == MessageDelivered {
						delivered = append(delivered, fmt.Sprintf("%s %d %x %q", message.ID, message.Round, message.Tag, message.Text))
					}
				}
				return delivered
			}
			for i, sender := range s.members {
				expectEqual(t, "received messages", fmt.Sprint(listDelivered(s.members[1-i], Incoming)), fmt.Sprint(listDelivered(sender, Outgoing)))
			}
		}
	})
}

var errInjectedCrash = errors.New("injected crash")

// crashingStore fails one commit that has writes, before or after they become durable.
type crashingStore struct {
	store.Store
	remainingCommits *int
	isDurable        bool
	hasWrites        bool
}

func (s *crashingStore) Put(key, value []byte) { s.hasWrites = true; s.Store.Put(key, value) }
func (s *crashingStore) Delete(key []byte) {
	s.hasWrites = s.hasWrites || s.Get(key) != nil
	s.Store.Delete(key)
}

func (s *crashingStore) Commit() error {
	if !s.hasWrites {
		return nil
	}
	s.hasWrites = false
	if *s.remainingCommits--; *s.remainingCommits != 0 {
		return s.Store.Commit()
	}
	if s.isDurable {
		testutil.PanicOnError(s.Store.Commit())
	}
	return errInjectedCrash
}

func TestCrashAtEveryTransaction(t *testing.T) {
	t.Parallel()
	for _, isDurable := range []bool{false, true} {
		t.Run(fmt.Sprint("isDurable=", isDurable), func(t *testing.T) {
			t.Parallel()
			commitNumber := 1
			for runCrashScenario(t, commitNumber, isDurable) {
				commitNumber++
			}
			if t.Logf("crashed at each of %d transactions", commitNumber-1); commitNumber < 40 {
				t.Fatalf("the scenario has %d transactions, expected at least 40", commitNumber-1)
			}
		})
	}
}

// runCrashScenario reports whether the scenario reached the commit with commitNumber.
func runCrashScenario(t *testing.T, commitNumber int, isDurable bool) (hasCrashed bool) {
	s, remainingCommits := newSimulation(t), 0
	alice := s.addMemberWithStore("Alice", &crashingStore{Store: store.NewMemory(), remainingCommits: &remainingCommits, isDurable: isDurable})
	bob := s.addMemberWithStore("Bob", &crashingStore{Store: store.NewMemory(), remainingCommits: &remainingCommits, isDurable: isDurable})
	groupID := testutil.RequireValue(alice.CreateGroup("Tenants")).ID
	contactLink, groupLink := testutil.RequireValue(alice.CreateLink(LinkOptions{IsSingleUse: true})),
		testutil.RequireValue(alice.CreateLink(LinkOptions{GroupID: groupID}))
	remainingCommits = commitNumber
	restartCrashed := func() {
		for _, m := range s.members {
			if m.env.DB.Err() != nil {
				expectError(t, m.env.DB.Err(), errInjectedCrash)
				s.restartMember(m)
				hasCrashed = true
			}
		}
	}
	// A user repeats an action only if the crash lost it.
	performAction := func(action func() error) {
		if err := action(); err != nil {
			if restartCrashed(); !isDurable {
				testutil.PanicOnError(action())
			}
		}
	}
	isIdle := func() bool { restartCrashed(); return s.isIdle() }

	performAction(func() error { return getError(bob.AddContact(contactLink.Code, "Alice", "")) })
	id, longText := bob.findConversation("Alice").ID, strings.Repeat("long ", 200)
	performAction(func() error { return getError(bob.Send(id, longText)) })
	performAction(func() error { return getError(bob.JoinGroup(groupLink.Code, "", "")) })
	s.runUntil(isIdle)
	for _, request := range testutil.RequireValue(alice.ListRequests()) {
		performAction(func() error { return getError(alice.AcceptRequest(request.ID, "")) })
	}
	s.runUntil(isIdle)
	performAction(func() error { return getError(alice.Send(id, "answer")) })
	performAction(func() error { return getError(bob.Send(groupID, "post")) })
	performAction(func() error {
		return getError(alice.SubmitReport(testutil.RequireValue(alice.ListMessages(id, Page{}))[0].ID, ""))
	})
	s.runUntil(isIdle)

	for _, m := range s.members {
		description := fmt.Sprintf("%s's state after a crash at commit %d", m.env.Profile.Name, commitNumber)
		expectEqual(t, description,
			fmt.Sprint(m.listTexts(id), m.listTexts(groupID), m.findConversation(id).UnreadCount, len(testutil.RequireValue(m.ListNotices()))),
			fmt.Sprint([]string{longText, "answer"}, []string{"post"}, 1, 0))
		for _, message := range testutil.RequireValue(m.ListMessages(id, Page{})) {
			expectEqual(t, description, message.State, MessageDelivered)
		}
	}
	expectEqual(t, "report count", len(s.intake), 1)
	return hasCrashed
}
