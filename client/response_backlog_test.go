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

// votingGroup has a poll, a reader on low, and voters who have never posted. Those are offline except while they write.
type votingGroup struct {
	*simulation
	admin, reader *member
	voters        []*member
	poll          Message
}

func newVotingGroup(t tester, voterCount int) *votingGroup {
	s := newSimulation(t)
	g := &votingGroup{simulation: s, admin: s.addMember("Admin"), reader: s.addMember("Reader")}
	others := []*Client{g.reader.Client}
	for index := range voterCount {
		g.voters = append(g.voters, s.addMember(fmt.Sprint("Voter ", index)))
		others = append(others, g.voters[index].Client)
	}
	g.poll = g.admin.createPoll(testutil.RequireValue(introduceGroup("Building", g.admin.Client, others)))
	s.runUntilIdle()
	s.members = s.members[:2]
	s.useLowDataFrames(g.reader)
	return g
}

// writeAll has each voter call enqueue, and stores the results within a few rounds.
func (g *votingGroup) writeAll(enqueue func(*member) Message) {
	for _, voter := range g.voters {
		enqueue(voter)
	}
	g.members = append(g.members[:2:2], g.voters...)
	g.runUntil(func() bool {
		return !slices.ContainsFunc(g.voters, func(voter *member) bool { return voter.GetStatus().UnsentTextCount > 0 })
	})
	g.members = g.members[:2]
}

// countRoundsToRead posts textCount texts at once, in an odd round, and returns the rounds until the reader has all of them.
func (g *votingGroup) countRoundsToRead(textCount int, afterPosting func()) int {
	g.runUntil(func() bool { return g.round%2 == 1 })
	prefix := fmt.Sprintf("notice %d:", g.round)
	for index := range textCount {
		g.admin.sendText(g.poll.ConversationID, fmt.Sprint(prefix, index))
	}
	afterPosting()
	return g.runUntil(func() bool { return g.reader.countMatches(prefix) == textCount })
}

// countRoundsToCatchUp returns the rounds from the reader's return until it has the 12 texts that preceded the call of write.
func (g *votingGroup) countRoundsToCatchUp(write func()) int {
	g.reader.isOffline = true
	return g.countRoundsToRead(12, func() {
		g.runRounds(10)
		write()
		g.runUntil(func() bool { return g.round%2 == 1 })
		g.returnOnLowData(g.reader, time.Hour, 1)
	})
}

func (g *votingGroup) voteAll(option int) {
	g.writeAll(func(voter *member) Message { return voter.castVote(g.poll, option) })
}

func TestVotesDelayNoTextAndTheirTotalSaysThatItIsIncomplete(t *testing.T) {
	g := newVotingGroup(t, 60)
	expectedOnline, expectedReturn := g.countRoundsToRead(3, func() {}), g.countRoundsToCatchUp(func() {})
	g.runUntilIdle()
	posts := g.buildMailbox(g.reader.findPostReader(g.poll.ConversationID)).DeriveAddress()
	postCount := len(g.mailboxes[posts])
	g.voteAll(1)
	expectEqual(t, "count of records among the posts", len(g.mailboxes[posts]), postCount)
	expectEqual(t, "rounds to read during the votes", g.countRoundsToRead(3, func() {}), expectedOnline)
	expectEqual(t, "LacksResponses", g.reader.getMessage(g.poll).LacksResponses, true)
	expectEqual(t, "IsBehind", g.reader.GetStatus().IsBehind || g.reader.findConversation(g.poll.ConversationID).IsBehind, false)
	g.runUntilIdle()
	g.expectTotals(g.poll, "Yes=60 No=0", g.admin, g.reader)

	expectEqual(t, "rounds to catch up behind the votes", g.countRoundsToCatchUp(func() { g.voteAll(2) }), expectedReturn)
	g.runRounds(6)
	g.restartMember(g.reader)
	expectEqual(t, "LacksResponses after a restart", g.reader.getMessage(g.poll).LacksResponses, true)
	g.runUntilIdle()
	g.expectTotals(g.poll, "Yes=0 No=60", g.admin, g.reader)
	isNamed := func(response Response) bool {
		return strings.HasPrefix(response.SenderName, "Voter ") && response.Option == 2
	}
	expectEqual(t, "count of named votes", len(slices.DeleteFunc(testutil.RequireValue(g.reader.ListResponses(g.poll.ID)),
		func(response Response) bool { return !isNamed(response) })), 60)
}

// The exit must not see a read that depends on the member's set of groups, or on where its previous run ended.
func TestResponsesAreReadOnlyIfListedAndNeverFromTheCursor(t *testing.T) {
	g := newVotingGroup(t, 20)
	key := schema.DeriveResponseKey(g.reader.getGroup(g.poll.ConversationID).State.Key)
	address := g.buildMailbox(g.reader.readers.Table.FindReader(schema.ParseID(g.poll.ConversationID), key)).DeriveAddress()
	addresses := g.recordReadAddresses(g.reader)
	g.countRoundsToCatchUp(func() {})
	g.runUntilIdle()
	expectEqual(t, "an unwritten mailbox was read", addresses[address], false)

	g.voteAll(1)
	g.runUntilIdle()
	g.reader.hasLowDataFrames = false
	var reads []onion.Operation
	g.alterSlot = func(m *member, slot *session.Slot) {
		if m == g.reader && slot.Operation.Address == address {
			reads = append(reads, slot.Operation)
		}
	}
	g.countRoundsToCatchUp(func() { g.voteAll(2) })
	g.runUntilIdle()
	expectEqual(t, "kind of the first read", reads[0].Kind, onion.OperationReadNewest)
	for _, read := range reads[1:] {
		expectEqual(t, "distance of a page from the end, modulo its size", (40-read.StartIndex)%3, 0)
	}
}

// BenchmarkVotes reports simulated seconds on low, with 998 members who answer a poll at once by votes, or by posts.
func BenchmarkVotes(b *testing.B) {
	for _, answer := range []string{"none", "vote", "post"} {
		b.Run(answer, func(b *testing.B) {
			g := newVotingGroup(b, MaxGroupSize-2)
			write := map[string]func(){"none": func() {}, "vote": func() { g.voteAll(1) }, "post": func() {
				g.writeAll(func(voter *member) Message { return voter.sendText(g.poll.ConversationID, "Yes") })
			}}[answer]
			reportRounds := func(roundCount int, unit string) {
				b.ReportMetric(g.network.CloseTime(uint64(roundCount)).Sub(g.network.CloseTime(0)).Seconds(), unit)
			}
			for b.Loop() {
				write()
				firstRound := g.round
				reportRounds(g.countRoundsToRead(3, func() {}), "s/new-texts")
				g.runUntilIdle()
				reportRounds(int(g.round-firstRound), "s/total")
				reportRounds(g.countRoundsToCatchUp(write), "s/earlier-texts")
			}
		})
	}
}
