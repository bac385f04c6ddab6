package client

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"hushmarket.example/hush/client/internal/component/messages"
	"hushmarket.example/hush/internal/testutil"
)

func TestSecondAbsenceDuringACatchUpKeepsTheOrderOfPosts(t *testing.T) {
	t.Parallel()
	b := newBackloggedGroup(t, func(*backloggedGroup) {})
	expected := append(b.backlog, b.expectShownAtOnce(b.admin, "first return"))
	b.reader.isOffline = true
	expected = append(expected, b.sendBacklog(b.newcomer, b.id, messages.MaxReorderDistance+1)...)
	expected = append(expected, b.admin.sendText(b.id, "second absence").Text)
	b.runRounds(40)
	b.restartMember(b.reader)
	b.reconnectMember(b.reader)
	b.runRound()
	expected = append(expected, b.admin.sendText(b.id, "second return").Text)
	b.runUntilIdle()
	texts := b.reader.listTexts(b.id)
	expectEqual(t, "index of the newest post", slices.Index(texts, "second return"), len(expected)-1)
	expectEqual(t, "the history is in the order of writing", slices.Equal(texts, expected), true)
}

func TestPostsAroundARenameInTheBacklogKeepTheirSenderNames(t *testing.T) {
	for _, carriesName := range []bool{false, true} {
		t.Run(fmt.Sprint("carriesName=", carriesName), func(t *testing.T) {
			t.Parallel()
			b := newBackloggedGroup(t, func(b *backloggedGroup) {
				for _, name := range []string{"Second", "Third"} {
					testutil.PanicOnError(b.newcomer.SetDisplayName(name))
					b.newcomer.sendText(b.id, "as "+name)
					b.runUntilIdle()
				}
				if carriesName {
					b.skipTime(16 * 24 * time.Hour)
				}
			})
			b.expectShownAtOnce(b.newcomer, "new")
			b.runUntilIdle()
			b.expectHistory(b.reader, b.id, "Author: old 59", "Author renamed Second", "Second: as Second",
				"Second renamed Third", "Third: as Third", "Third: new")
			b.expectReportable(b.reader, b.id)
		})
	}
}

func TestNameOfADeletedNewPostOutlivesARestart(t *testing.T) {
	t.Parallel()
	var author *member
	b := newBackloggedGroup(t, func(b *backloggedGroup) {
		author = b.addMember("Silent")
		b.joinGroup(b.id, b.admin, author)
		b.skipTime(4 * time.Minute)
		b.sendBacklog(b.admin, b.id, 1000)
	})
	b.runUntil(func() bool { return b.reader.getGroup(b.id).HasMember(author.env.Profile.MemberKey) })
	for _, text := range []string{"first", "second"} {
		b.expectShownAtOnce(author, text)
		post := b.reader.findLastMessage(b.id)
		expectEqual(t, "SenderName", post.SenderName, "Silent")
		testutil.PanicOnError(b.reader.DeleteMessage(post.ID))
		b.runRounds(2)
	}
	b.restartMember(b.reader)
	b.reconnectMember(b.reader)
	b.runUntilIdle()
	expectEqual(t, "the last text", b.reader.findLastMessage(b.id).Text, "old 999")
	expectEqual(t, "the member's name", b.reader.findGroupMember(b.id, author).DisplayName, "Silent")
}
