package client

import (
	"fmt"
	"testing"
	"time"

	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/testutil"
)

func TestNewestPostNamesAnAuthorWhoseFirstPostIsInTheBacklog(t *testing.T) {
	s := newSimulation(t)
	admin, reader, author := s.addMember("Admin"), s.addMember("Reader"), s.addMember("Author")
	id := s.createGroup(admin, reader)
	reader.isOffline = true
	s.joinGroup(id, admin, author)
	author.setSessionState(session.StateOnline)
	backlog := s.sendBacklog(author, id, 90)
	s.returnOnLowData(reader, time.Hour, 1)
	s.runUntil(func() bool { return len(reader.listTexts(id)) > 0 })
	newest := reader.findLastMessage(id)
	expectEqual(t, "the first post to be shown", newest.Text, backlog[len(backlog)-1])
	expectEqual(t, "SenderName", newest.SenderName, "Author")
	s.expectReportable(reader, id)
	s.runUntilIdle()
	expectEqual(t, "SenderName after the backlog", reader.findLastMessage(id).SenderName, "Author")
	expectEqual(t, "stored names", len(testutil.RequireValue(reader.ListNames(id))) <= 6, true)
}

func TestNewestPostFollowsManyChangesWithinThreePasses(t *testing.T) {
	s := newSimulation(t)
	admin, reader := s.addMember("Admin"), s.addMember("Reader")
	id := s.createGroup(admin, reader)
	reader.isOffline = true
	for index := range 6 {
		s.joinGroup(id, admin, s.addMember(fmt.Sprint("Joiner ", index)))
	}
	admin.sendText(id, "newest")
	s.runUntilIdle()
	s.returnOnLowData(reader, time.Hour, 40)
	var checkErr error
	if passCount := s.runUntil(func() bool { return len(reader.listTexts(id)) > 0 }); passCount > 3 {
		checkErr = fmt.Errorf("the newest post took %d passes, expected at most 3", passCount)
	}
	testutil.ExpectFailure(t, "each change in a backlog delays the newest posts by a read pass", checkErr)
}
