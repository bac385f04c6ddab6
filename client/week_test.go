package client

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

// The catch-up after a week has 512 pages, in waves of 40. Each further page takes 2 s on low.
func TestWeekOfBacklogFitsItsCatchUp(t *testing.T) {
	if testing.Short() {
		t.Skip("it sends 1,200 texts")
	}
	t.Parallel()
	const messageCount, contactCount, groupCount, stepCount, postShare = 1200, 8, 5, 21, 0.7
	s := newSimulation(t)
	reader := s.addMember("Reader")
	var authors []*member
	var chatIDs []string
	for index := range contactCount {
		authors = append(authors, s.addMember(fmt.Sprint("Author ", index)))
		chatIDs = append(chatIDs, s.connectContacts(authors[index], reader))
	}
	for _, author := range authors[:groupCount] {
		chatIDs = append(chatIDs, s.createGroup(author, reader))
	}
	reader.isOffline = true
	random, backlogs := rand.New(rand.NewPCG(1, 0)), map[string][]string{}
	for step, number := 1, 0; step <= stepCount; step++ {
		for ; number < messageCount*step/stepCount; number++ {
			chat := random.IntN(contactCount)
			if random.Float64() < postShare {
				chat = contactCount + random.IntN(groupCount)
			}
			id := chatIDs[chat]
			backlogs[id] = append(backlogs[id], authors[chat%contactCount].sendText(id, fmt.Sprint(number)).Text)
		}
		s.runUntilIdle()
		s.skipTime(7 * 24 * time.Hour / stepCount)
	}
	s.returnOnLowData(reader, 0, 40)
	s.runRound()
	for id, backlog := range backlogs {
		expectEqual(t, "the first wave has the chat's newest text", slices.Contains(reader.listTexts(id), backlog[len(backlog)-1]), true)
	}
	s.runUntil(func() bool { return reader.countReceivedTexts() == messageCount })
	if readCount := reader.operationCount[onion.OperationRead]; readCount > 512 {
		t.Errorf("the backlog took %d pages, expected at most 512", readCount)
	}
	for id, backlog := range backlogs {
		s.expectTexts(reader, id, backlog...)
	}
}

func (m *member) countReceivedTexts() (count int) {
	for _, conversation := range testutil.RequireValue(m.ListConversations()) {
		count += conversation.UnreadCount
	}
	return count
}
