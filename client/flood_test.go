package client

import (
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/component/readers"
	"hushmarket.example/hush/client/internal/component/requests"
	"hushmarket.example/hush/client/internal/component/slots"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

// floodedGroup has an admin, two other honest members who are also contacts, and three flooders.
type floodedGroup struct {
	*simulation
	admin, author, reader *member
	flooders              []*member
	groupID, contactID    string
}

func newFloodedGroup(t tester) *floodedGroup {
	s, groupID := newGroupWithAdmins(t, 1, "Admin", "Author", "Reader", "Flooder 1", "Flooder 2", "Flooder 3")
	s.useDefaultSchedule()
	return &floodedGroup{s, s.members[0], s.members[1], s.members[2], s.members[3:], groupID, s.connectContacts(s.members[1], s.members[2])}
}

// useDefaultSchedule gives the members live reads, and the foreground slots of a real network.
func (s *simulation) useDefaultSchedule() {
	s.enableLiveReads()
	for _, m := range s.members {
		m.slotCount = s.network.Schedule.ForegroundSlots
	}
}

// startTextFlood has each flooder spend all slots of a boost on texts of the greatest size.
func (f *floodedGroup) startTextFlood() {
	for _, m := range f.flooders {
		m.slotCount = f.network.Schedule.SlotLimit
		for index := range 120 {
			m.sendText(f.groupID, fmt.Sprint(index, strings.Repeat("x", MaxTextSize-3)))
		}
	}
}

// floodWriteCount is the number of slots in a round of three boosted members.
const floodWriteCount = 3 * 8

// startGarbageFlood adds writeCount writes without an author to each round.
func (s *simulation) startGarbageFlood(writeCount int, buildWrite func() onion.Operation) {
	s.listForeignWrites = func() (writes []onion.Operation) {
		for range writeCount {
			write := buildWrite()
			write.Kind, write.Body = onion.OperationWrite, make([]byte, s.network.OnionLayout.RecordBodySize)
			rand.Read(write.WriteID[:])
			writes = append(writes, write)
		}
		return writes
	}
}

func (s *simulation) buildPostGarbage(posts *readers.Reader) func() onion.Operation {
	return func() onion.Operation {
		mailbox, hint := s.buildMailbox(posts), posts.Key.DeriveHintKey().ComputeHint(s.round, 0, true)
		return onion.Operation{Address: mailbox.DeriveSecret().BuildPreimage(mailbox.DeriveSalt()), Bucket: onion.BucketGuarded, Hint: hint}
	}
}

func (s *simulation) buildMailbox(r *readers.Reader) channel.Mailbox {
	return r.BuildMailbox(channel.FindPeriod(s.network, s.round, true))
}

func (m *member) findPostReader(groupID string) *readers.Reader {
	return m.readers.Table.FindReader(schema.ParseID(groupID), m.getGroup(groupID).State.Key)
}

func (s *simulation) runFor(duration time.Duration) {
	s.runRounds(int(s.network.CountRounds(duration)))
}

// measureDuration logs the time that condition takes to hold, and fails if that exceeds limit.
func measureDuration(t *testing.T, s *simulation, description string, limit time.Duration, condition func() bool) {
	t.Helper()
	start := s.round
	s.expectWithin(description, limit, condition)
	t.Logf("%s: %v", description, s.network.CloseTime(s.round).Sub(s.network.CloseTime(start)))
}

var groupFloods = map[string]func(*floodedGroup){
	"texts": (*floodedGroup).startTextFlood,
	"garbage": func(f *floodedGroup) {
		f.startGarbageFlood(floodWriteCount, f.buildPostGarbage(f.flooders[0].findPostReader(f.groupID)))
	},
}

func TestRemovalEndsAFlood(t *testing.T) {
	for name, startFlood := range groupFloods {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFloodedGroup(t)
			startFlood(f)
			f.runFor(time.Minute)
			buried := f.author.sendText(f.groupID, "during the flood")
			measureDuration(t, f.simulation, "a post's delivery", 2*time.Second, func() bool {
				return f.author.getState(buried) == MessageDelivered
			})
			if backlogCount := f.reader.GetStatus().PendingReadCount; backlogCount < 2000 {
				t.Fatalf("the backlog has %d records, expected at least 2000", backlogCount)
			}

			for _, m := range f.flooders {
				testutil.PanicOnError(f.admin.RemoveGroupMember(f.groupID, m.GetProfile().Member))
			}
			measureDuration(t, f.simulation, "the removal", 10*time.Second, func() bool {
				return !slices.ContainsFunc(f.members[:3], func(m *member) bool { return m.findConversation(f.groupID).MemberCount != 3 })
			})
			for index := range 10 {
				text := f.author.sendText(f.groupID, fmt.Sprint("after ", index)).Text
				f.expectWithin(text, 1500*time.Millisecond, func() bool { return slices.Contains(f.reader.listTexts(f.groupID), text) })
			}

			f.listForeignWrites = nil
			for _, m := range f.flooders {
				m.isOffline = true
			}
			f.reader.slotCount = catchUpSlotCount
			f.runUntil(func() bool { return f.reader.readpolicy.Policy.HasReadThrough(f.round) })
			texts := f.reader.listTexts(f.groupID)
			if index := slices.Index(texts, buried.Text); index < 0 || index > slices.Index(texts, "after 0") {
				t.Fatalf("the overtaken post has index %d, expected one before its author's later posts", index)
			}
		})
	}
}

func TestLeavingAndDeletingAFloodedGroup(t *testing.T) {
	t.Parallel()
	f := newFloodedGroup(t)
	testutil.PanicOnError(f.admin.SetGroupAdmin(f.groupID, f.author.GetProfile().Member, true))
	f.runUntilIdle()
	f.startTextFlood()
	f.runFor(30 * time.Second)
	for _, m := range []*member{f.reader, f.admin} {
		testutil.PanicOnError(m.LeaveGroup(f.groupID))
		testutil.PanicOnError(m.DeleteConversation(f.groupID))
		expectError(t, getError(m.FindConversation(f.groupID)), ErrNotFound)
		f.restartMember(m)
		measureDuration(t, f.simulation, m.env.Profile.Name+"'s departure", 4*time.Second, func() bool {
			return m.status.isFlushed() && len(m.readers.Table.Broadcast.List) == 0
		})
		expectError(t, getError(m.FindConversation(f.groupID)), ErrNotFound)
		id := schema.ParseID(f.groupID)
		for _, list := range []schema.Table{
			schema.TableHistory, schema.TableNames, schema.TableAuthors, schema.TableHistoryEvents, schema.TableGroupStates,
		} {
			expectEqual(t, fmt.Sprint("key count of table ", list), len(m.env.DB.ListKeys(list.BuildKey(id[:]))), 0)
		}
	}
	for _, m := range f.flooders {
		m.isOffline = true
	}
	f.author.slotCount = catchUpSlotCount
	f.runUntilIdle()
	expectEqual(t, "roster size", len(f.author.getGroup(f.groupID).State.Roster), 4)
}

func TestFloodDelaysNoOtherConversation(t *testing.T) {
	t.Parallel()
	f := newFloodedGroup(t)
	otherID := f.createGroup(f.author, f.reader)
	countRounds := func() (roundCount int) {
		for _, id := range []string{f.contactID, otherID} {
			expectedCount := len(f.reader.listTexts(id)) + 6
			for range 6 {
				f.author.sendText(id, "text")
			}
			roundCount += f.runUntil(func() bool { return len(f.reader.listTexts(id)) == expectedCount })
		}
		return roundCount
	}
	quietCount := countRounds()
	f.startTextFlood()
	f.runFor(20 * time.Second)
	expectEqual(t, "round count with live reads", countRounds(), quietCount)
	f.front = nil
	f.runFor(5 * time.Second)
	floodedCount := countRounds()
	for _, m := range []*member{f.reader, f.author} { // Without the deletion, each would still read the backlog.
		testutil.PanicOnError(m.LeaveGroup(f.groupID))
		testutil.PanicOnError(m.DeleteConversation(f.groupID))
	}
	f.runFor(5 * time.Second)
	expectEqual(t, "round count without live reads", floodedCount, countRounds())
}

func TestOnlyAnAdminCanWriteChanges(t *testing.T) {
	f := newFloodedGroup(t)
	testutil.PanicOnError(f.admin.SetGroupAdmin(f.groupID, f.author.GetProfile().Member, true))
	f.runUntilIdle()
	g := f.author.getGroup(f.groupID)
	earlierSecret, ok := g.State.UnwrapSecret(f.author.env.Profile.MemberKey, g.AuthorSeed)
	expectEqual(t, "an admin has the secret", ok, true)
	testutil.PanicOnError(f.admin.SetGroupAdmin(f.groupID, f.author.GetProfile().Member, false))
	f.runUntilIdle()

	posts, changes := f.buildMailbox(f.author.findPostReader(f.groupID)),
		f.buildMailbox(f.author.readers.Table.FindChangeReader(f.author.conversations.Table.ByID[schema.ParseID(f.groupID)]))
	for _, write := range []onion.Operation{
		{Address: changes.DeriveAddress(), Bucket: onion.BucketBroadcast},
		{Address: changes.DeriveAddress(), Bucket: onion.BucketGuarded},
		{Address: changes.DeriveSecret().BuildPreimage(changes.DeriveSalt()), Bucket: onion.BucketGuarded},
		{Address: earlierSecret.BuildPreimage(changes.DeriveSalt()), Bucket: onion.BucketGuarded},
		{Address: posts.DeriveAddress(), Bucket: onion.BucketNone},
	} {
		f.startGarbageFlood(1, func() onion.Operation { return write })
		f.runRound()
	}
	expectEqual(t, "record count", len(f.mailboxes[changes.DeriveAddress()])+len(f.mailboxes[posts.DeriveAddress()]), 0)
}

// The departure is among the overtaken posts, so the admin must not rely on the member that it promotes.
func TestOvertakenDepartureLeavesAnAdmin(t *testing.T) {
	t.Parallel()
	f := newFloodedGroup(t)
	groupFloods["garbage"](f)
	f.runFor(10 * time.Second)
	testutil.PanicOnError(f.author.LeaveGroup(f.groupID))
	f.runFor(2 * time.Second)
	testutil.PanicOnError(f.admin.SetGroupAdmin(f.groupID, f.author.GetProfile().Member, true))
	f.runFor(3 * time.Second)
	testutil.PanicOnError(f.admin.LeaveGroup(f.groupID))
	testutil.PanicOnError(f.admin.DeleteConversation(f.groupID))
	f.listForeignWrites = nil
	f.runUntilIdle()
	expectEqual(t, "outcome", f.admin.describeOutcome(f.groupID, ChangeLeave), "failed only_admin")
	expectEqual(t, "roster", strings.HasPrefix(f.reader.describeRoster(f.groupID), "Admin* "), true)
	expectEqual(t, "member count", f.admin.findConversation(f.groupID).MemberCount, 5)
}

func TestLinkFloodDelaysNoRequestByMinutes(t *testing.T) {
	for _, name := range []string{"requests", "blocked requests", "garbage", "garbage while offline", "garbage of yesterday"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSimulation(t)
			owner, requester := s.addMember("Owner"), s.addMember("Requester")
			flooders := []*member{s.addMember("Flooder 1"), s.addMember("Flooder 2"), s.addMember("Flooder 3")}
			s.useDefaultSchedule()
			link := testutil.RequireValue(owner.CreateLink(LinkOptions{}))
			requests := owner.readers.Table.FindLinkReader(owner.links.ByID[schema.ParseID(link.ID)])
			if strings.HasPrefix(name, "garbage") {
				// The flooders fill the link's mailbox, and then spend all writes on diluting the reminders.
				flooders = nil
				s.startGarbageFlood(floodWriteCount, func() onion.Operation {
					mailbox := s.buildMailbox(requests)
					if len(s.mailboxes[mailbox.DeriveAddress()]) >= 2000 {
						mailbox.Key = slots.DeriveReminderKey(mailbox.Key)
					}
					return onion.Operation{Address: mailbox.DeriveAddress(), Hint: requests.Key.DeriveHintKey().ComputeHint(s.round, 0, true)}
				})
			}
			for _, m := range flooders {
				testutil.PanicOnError(owner.SetBlocked(m.GetProfile().Member, name == "blocked requests"))
				for m.slotCount = s.network.Schedule.SlotLimit; len(m.outbox.Entries) < 70; {
					testutil.RequireValue(m.AddContact(link.Code, "", strings.Repeat("x", MaxTextSize)))
				}
			}
			owner.isOffline = name == "garbage while offline"
			if s.runFor(time.Minute); name == "garbage of yesterday" {
				s.listForeignWrites = nil
				s.skipTime(24 * time.Hour)
			}
			testutil.RequireValue(requester.AddContact(link.Code, "", strings.Repeat("real ", 100)))
			if owner.isOffline {
				s.runUntil(requester.status.isFlushed)
				s.reconnectMember(owner)
				s.runRounds(10) // This spends the catch-up credit.
				owner.slotCount = s.network.Schedule.ForegroundSlots
			}
			// Sampling is random. The median is under 30 s, and reading in order takes over 400 s.
			measureDuration(t, s, "the request", 3*time.Minute, func() bool {
				return slices.ContainsFunc(testutil.RequireValue(owner.ListRequests()), func(request Request) bool {
					return request.Name == "Requester"
				})
			})
		})
	}
}

func TestOneMemberStoresFewRequests(t *testing.T) {
	s := newSimulation(t)
	owner, flooder := s.addMember("Owner"), s.addMember("Flooder")
	link := testutil.RequireValue(owner.CreateLink(LinkOptions{}))
	for index := range 2 * requests.MaxRequestsPerMember {
		testutil.RequireValue(flooder.AddContact(link.Code, "", fmt.Sprint("note ", index)))
	}
	s.runUntilIdle()
	for _, list := range []schema.Table{schema.TableNames, schema.TableHistoryEvents} {
		expectEqual(t, fmt.Sprint("key count of table ", list), len(owner.env.DB.ListKeys(list.BuildKey())), requests.MaxRequestsPerMember)
	}
}

func TestApprovingManyRequests(t *testing.T) {
	for name, limit := range map[string]time.Duration{"quiet": 9500 * time.Millisecond, "flooded": 40 * time.Second} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSimulation(t)
			admin := s.addMember("Admin")
			groupID := testutil.RequireValue(admin.CreateGroup("Tenants")).ID
			link := testutil.RequireValue(admin.CreateLink(LinkOptions{GroupID: groupID}))
			for index := range 39 {
				testutil.RequireValue(s.addMember(fmt.Sprint("Member ", index)).JoinGroup(link.Code, "", ""))
			}
			s.useDefaultSchedule()
			if s.runUntilIdle(); name == "flooded" {
				mailbox := s.buildMailbox(s.members[1].readers.Table.Broadcast.List[0])
				s.startGarbageFlood(floodWriteCount, func() onion.Operation {
					return onion.Operation{Address: mailbox.DeriveAddress(), Bucket: onion.BucketBroadcast}
				})
			}
			for _, request := range testutil.RequireValue(admin.ListRequests()) {
				testutil.RequireValue(admin.AcceptRequest(request.ID, ""))
			}
			measureDuration(t, s, "the approvals", limit, func() bool {
				return !slices.ContainsFunc(s.members, func(m *member) bool {
					conversation := m.findConversation(groupID)
					return conversation.MemberCount != 40 || conversation.DisplayName != "Tenants"
				})
			})
		})
	}
}
