package client

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"hushmarket.example/hush/client/internal/payloads"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
)

// describePins returns the description and then the posts, each as its text or its state.
func (m *member) describePins(groupID string) string {
	pins, _ := m.GetGroupPins(groupID) // A member outside the group sees none.
	if pins.Description != nil {
		pins.Posts = append([]Pin{*pins.Description}, pins.Posts...)
	}
	var texts []string
	for _, pin := range pins.Posts {
		if pin.Message == nil {
			texts = append(texts, "("+string(pin.State)+")")
		} else {
			texts = append(texts, strings.TrimSpace(pin.Message.Text))
		}
	}
	return strings.Join(texts, "|")
}

func (s *simulation) expectPins(groupID, expected string, members ...*member) {
	s.t.Helper()
	for _, m := range members {
		expectEqual(s.t, "pins of "+m.GetProfile().Name, m.describePins(groupID), expected)
		s.expectReportable(m, groupID)
	}
}

func (s *simulation) pinNewPost(groupID string, admin, author *member, text string) Message {
	post := author.sendText(groupID, text)
	s.runUntilIdle()
	testutil.PanicOnError(admin.PinMessage(post.ID))
	s.runUntilIdle()
	return post
}

func (m *member) sendPinCopy(groupID, pinID, text string) {
	payload, id := payloads.NewContentPayload(franking.Content{Kind: franking.KindPinnedText, Text: text}), schema.ParseID(pinID)
	payload.Control = &hushpb.Payload_PinId{PinId: id[:]}
	testutil.PanicOnError(m.env.DB.Run(func() error {
		m.composer.SendPayload(m.conversations.Table.ByID[schema.ParseID(groupID)], payload)
		return nil
	}))
}

func TestNewMemberCanReportAPinAgainstItsAuthor(t *testing.T) {
	s := newSimulation(t)
	admin, author, newcomer := s.addMember("Admin"), s.addMember("Author"), s.addMember("Newcomer")
	id := s.createGroup(admin, author)
	testutil.PanicOnError(admin.SetGroupDescription(id, "Building 4"))
	post := s.pinNewPost(id, admin, author, "Monday at 7")
	author.sendText(id, "not pinned")
	s.runUntilIdle()
	testutil.PanicOnError(admin.SetAnnouncementOnly(id, true))
	s.runDays(33) // The post's own evidence expires.

	author.isOffline = true
	s.joinGroup(id, admin, newcomer)
	s.expectPins(id, "Building 4|(waiting)", newcomer)
	s.restartMember(author)
	author.isOffline = false
	s.runUntilIdle()
	s.expectTexts(newcomer, id)
	s.expectPins(id, "Building 4|Monday at 7", newcomer)
	pins := testutil.RequireValue(newcomer.GetGroupPins(id))
	for pin, expected := range map[*Pin]*member{pins.Description: admin, &pins.Posts[0]: author} {
		expectEqual(t, "reported member", testutil.RequireValue(newcomer.PreviewReport(pin.Message.ID)).Sender, expected.GetProfile().Member)
		expectEqual(t, "has the whole reporting window", s.hasWholeReportingTime(newcomer, *pin.Message), true)
	}
	expectEqual(t, "pinned ID", pins.Posts[0].MessageID, post.ID)
	expectEqual(t, "is in the history", pins.Posts[0].IsInHistory, false)

	testutil.PanicOnError(admin.UnpinMessage(id, post.ID))
	testutil.PanicOnError(admin.SetGroupDescription(id, " \n"))
	s.runUntilIdle()
	for _, m := range s.members {
		expectEqual(t, "pins", m.describePins(id), "")
	}
	expectEqual(t, "an unpinned text is reportable", getError(newcomer.PreviewReport(pins.Posts[0].Message.ID)), nil)
}

func TestPinLimitsAndRoles(t *testing.T) {
	s := newSimulation(t)
	first, tenant := s.addMember("First"), s.addMember("Tenant")
	id := s.createGroup(first, tenant)
	second := s.addAdmin(id, first, "Second")
	expectError(t, first.PinMessage(first.sendText(id, "unsent").ID), ErrNotAllowed)
	expectError(t, first.PinMessage(first.sendText(s.connectContacts(first, tenant), "direct").ID), ErrInvalidArgument)
	expectError(t, first.SetGroupDescription(id, strings.Repeat("x", MaxDescriptionSize+1)), ErrLimitExceeded)
	expectError(t, tenant.SetGroupDescription(id, "mine"), ErrNotAllowed)
	var posts []Message
	for index := range MaxPinCount + 1 {
		posts = append(posts, tenant.sendText(id, fmt.Sprint(index)))
	}
	s.runUntilIdle()
	expectError(t, tenant.PinMessage(posts[0].ID), ErrNotAllowed)
	for _, post := range posts[:MaxPinCount] {
		testutil.PanicOnError(first.PinMessage(post.ID))
	}
	expectError(t, first.PinMessage(posts[MaxPinCount].ID), ErrLimitExceeded)
	second.isOffline = true
	testutil.PanicOnError(second.PinMessage(posts[MaxPinCount].ID))
	s.runUntilIdle()
	second.isOffline = false
	s.runUntilIdle()
	expectEqual(t, "outcome", second.describeOutcome(id, ChangePin), "failed too_many_pins")
	s.expectPins(id, "0|1|2|3|4", s.members...)
}

func TestOnlyTheAuthorOfAPinSuppliesItsText(t *testing.T) {
	s := newSimulation(t)
	admin, author, other := s.addMember("Admin"), s.addMember("Author"), s.addMember("Other")
	id := s.createGroup(admin, author, other)
	post := s.pinNewPost(id, admin, author, "genuine")
	unpinned := other.sendText(id, "unpinned")
	other.sendPinCopy(id, post.ID, "forged")
	other.sendPinCopy(id, unpinned.ID, "self-pinned")
	admin.sendPinCopy(id, post.ID, "forged by the admin")
	s.runUntilIdle()
	s.expectPins(id, "genuine", s.members...)

	author.sendPinCopy(id, post.ID, "meant only for new members")
	s.runUntilIdle()
	s.expectPins(id, "meant only for new members", admin, other)
}

func TestDeletionErasesTheCopyOfAPin(t *testing.T) {
	s := newSimulation(t)
	admin, author, newcomer := s.addMember("Admin"), s.addMember("Author"), s.addMember("Newcomer")
	id := s.createGroup(admin, author)
	post := s.pinNewPost(id, admin, author, "my apartment is 4B")
	testutil.PanicOnError(admin.DeleteMessage(post.ID))
	testutil.PanicOnError(author.DeleteMessage(post.ID))
	s.joinGroup(id, admin, newcomer)
	s.expectPins(id, "(unavailable)", admin, author)
	for _, m := range s.members {
		expectEqual(t, "tables with the text", len(m.listTablesWith("apartment is 4B")), 0)
	}
}

func TestUnpinnedTextDoesNotReachANewMember(t *testing.T) {
	s := newSimulation(t)
	admin, author := s.addMember("Admin"), s.addMember("Author")
	id := s.createGroup(admin, author)
	post := s.pinNewPost(id, admin, author, "outdated")
	author.isOffline = true
	s.joinGroup(id, admin, s.addMember("First"))
	testutil.PanicOnError(admin.UnpinMessage(id, post.ID))
	s.joinGroup(id, admin, s.addMember("Second"))
	author.isOffline, author.env.Connection.Status.SyncRound = false, s.round
	s.runUntilIdle()
	expectEqual(t, "the key opens the text", s.canDecrypt(admin.getGroup(id).State.Key, "outdated"), false)
}

func TestPinsSurviveALossAndARival(t *testing.T) {
	s := newSimulation(t)
	first, tenant := s.addMember("First"), s.addMember("Tenant")
	id := s.createGroup(first, tenant)
	second := s.addAdmin(id, first, "Second")
	post := tenant.sendText(id, "notice")
	s.runUntilIdle()
	backupRound := s.round
	testutil.PanicOnError(first.SetGroupDescription(id, "lost"))
	s.runOnly(first, tenant)
	s.restoreServers(backupRound)
	s.runOnly(second)
	testutil.PanicOnError(second.PinMessage(post.ID))
	s.runUntilIdle()
	s.runOnly(s.members...)
	s.runFor(time.Minute)
	s.expectPins(id, "lost|notice", s.members...)
}

func TestCopyOfAPinHasTheTimesOfItsPost(t *testing.T) {
	s := newSimulation(t)
	admin, author, newcomer := s.addMember("Admin"), s.addMember("Author"), s.addMember("Newcomer")
	id := s.createGroup(admin, author)
	testutil.PanicOnError(admin.SetGroupDescription(id, "Building 4"))
	post := s.pinNewPost(id, admin, author, "tomorrow at six")
	s.runDays(11)
	s.joinGroup(id, admin, newcomer)
	expected, actual := testutil.RequireValue(admin.GetGroupPins(id)), testutil.RequireValue(newcomer.GetGroupPins(id))
	expectEqual(t, "the description's time", actual.Description.Message.Time, expected.Description.Message.Time)
	expectEqual(t, "the post's time", actual.Posts[0].Message.Time, admin.getMessage(post).Time)
	expectEqual(t, "EditID", actual.Posts[0].Message.EditID, "")
	expectEqual(t, "has the whole reporting window", s.hasWholeReportingTime(newcomer, *actual.Posts[0].Message), true)

	author.editText(post, "tomorrow at seven")
	s.runRounds(4)
	s.runUntilIdle()
	edited := testutil.RequireValue(newcomer.GetGroupPins(id)).Posts[0].Message
	expectEqual(t, "the edit's time", edited.EditedAt.Sub(admin.getMessage(post).EditedAt).Abs() < 5*time.Second, true)
	s.expectVerifiedReport(newcomer, edited.EditID, author.GetProfile().Member, "tomorrow at seven")
}

func TestNewMemberGetsAndReportsThePhotoOfAPin(t *testing.T) {
	s, admin, author, _ := newFilePair(t)
	id, photo := s.createGroup(admin, author), generatePhoto(1)
	post := author.sendFile(id, photo, "")
	s.expectFile(admin, post, photo)
	testutil.PanicOnError(admin.PinMessage(post.ID))
	testutil.PanicOnError(admin.SetAnnouncementOnly(id, true))
	getPinned := func(m *member) Message { return *testutil.RequireValue(m.GetGroupPins(id)).Posts[0].Message }
	newcomer := s.addMember("Newcomer")
	s.joinGroup(id, admin, newcomer)
	s.expectFile(newcomer, getPinned(newcomer), photo)
	s.expectTexts(newcomer, id)
	expectEqual(t, "a copy has an event of a message", slices.ContainsFunc(newcomer.events, func(event Event) bool {
		return event.Message != nil
	}), false)

	// After the chunks' expiry, a further copy leaves each member its file, and causes no transfer.
	readCounts, slotCount, late := maps.Clone(s.chunkStore.readCounts), s.chunkStore.slotCounts[author], s.addMember("Late")
	s.runDays(33)
	s.joinGroup(id, admin, late)
	s.runUntilState(late, getPinned(late), AttachmentUnavailable)
	for _, m := range []*member{admin, newcomer} {
		s.expectFile(m, getPinned(m), photo)
		expectEqual(t, "the number of reads", s.chunkStore.readCounts[m], readCounts[m])
		expectEqual(t, "the number of stored keys", m.countFileKeys(), 3)
	}
	expectEqual(t, "the number of upload slots", s.chunkStore.slotCounts[author], slotCount)

	copied := getPinned(newcomer)
	testutil.RequireValue(newcomer.SubmitReport(copied.ID, CategoryThreat))
	s.verifyReport(newcomer, copied)
	s.sendCoverUpload(newcomer)
	s.expectCopy(photo.Preview, photo.Data)
	admin.deleteForEveryone(post)
	s.runUntilIdle()
	s.runDays(44)
	expectEqual(t, "the number of stored keys", admin.countFileKeys()+late.countFileKeys(), 0)
}
