package load

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/bench/history"
	"hushmarket.example/hush/internal/bench/workload"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
)

const (
	// requiredIdlePassCount covers a request for a lost message, its answer, and the read of that.
	requiredIdlePassCount = 3
	casePageSize          = 1000
	caseListTimeout       = time.Minute
)

func (m *member) syncClient(ctx context.Context) error {
	start := time.Now()
	err := m.waitForClient(ctx, (*client.Client).Sync)
	if err == nil {
		m.recordCaughtUp("sync", start)
	}
	return err
}

// waitForClient holds no lock while it waits, and so starts again after a restart.
func (m *member) waitForClient(ctx context.Context, wait func(*client.Client, context.Context) error) error {
	for {
		m.clientMutex.RLock()
		current := m.client
		m.clientMutex.RUnlock()
		if err := wait(current, ctx); !errors.Is(err, client.ErrClosed) || notify.Sleep(ctx, pollInterval) != nil {
			return err
		}
	}
}

// syncMembers waits until each member has emptied its outbox, and then has read what was delivered to it.
func syncMembers(ctx context.Context, members []*member) error {
	var group errgroup.Group
	for _, m := range members {
		group.Go(func() error {
			return errors.Join(m.waitForClient(ctx, (*client.Client).Flush), m.syncClient(ctx), m.waitForResponses(ctx))
		})
	}
	return group.Wait()
}

// drainUntilIdle is Drain for members who keep their histories. Actions and rollbacks change which reads are
// due, so it waits until nothing happens any more, and leaves it to the checker whether that is right.
func (g *Generator) drainUntilIdle(ctx context.Context) {
	for _, m := range g.members {
		switch m.presence {
		case workload.PresenceOffline:
			m.startRun()
		case workload.PresenceBackground:
			m.enterForeground()
		}
	}
	for idlePassCount := 0; idlePassCount < requiredIdlePassCount && ctx.Err() == nil; {
		readCount, isSending := g.readCount.Load(), g.unsentCount.Load()+g.transferCount.Load() > 0
		err := syncMembers(ctx, g.members)
		if idlePassCount++; err != nil || isSending || g.readCount.Load() != readCount || g.verdictCount.Load() < g.reportCount.Load() {
			idlePassCount = 0
			_ = notify.Sleep(ctx, pollInterval) // The loop ends with ctx.
		}
	}
	for _, m := range g.members {
		m.recordError("list the histories", m.callClient(m.recordHistories))
	}
}

func (m *member) recordHistories(c *client.Client) error {
	conversations, err := c.ListConversations()
	for _, conversation := range conversations {
		messages, err := c.ListMessages(conversation.ID, client.Page{})
		if err != nil {
			return err
		}
		event := history.Event{Type: history.TypeHistory}
		var views []history.Event
		for _, message := range messages {
			if isTextOrPoll(&message) {
				event.Messages = append(event.Messages, workload.ParseMessageNumber(message.Text))
				views = append(views, buildView(message))
			}
		}
		m.recordEvent(event)
		for _, view := range views {
			m.recordEvent(view)
		}
	}
	return err
}

// recordNotices records and dismisses each notice, so that the next one of its kind is seen as new.
func (m *member) recordNotices(c *client.Client) error {
	notices, err := c.ListNotices()
	for _, notice := range notices {
		event := history.Event{Type: history.TypeNotice, Kind: string(notice.Kind)}
		if key, isKnown := m.generator.conversationKeys.Load(notice.ConversationID); isKnown {
			event.Group, event.Peer = m.generator.describeConversation(key.(conversationKey), m)
		}
		m.recordEvent(event)
		if err := c.DismissNotice(notice.ID); err != nil && !errors.Is(err, client.ErrNotFound) {
			return err
		}
	}
	return err
}

// describeConversation returns the number of a group, or that of viewer's contact.
func (g *Generator) describeConversation(key conversationKey, viewer *member) (group, peer int) {
	switch {
	case key.group != workload.NoGroup:
		return g.Plan.Slice.ComputeNumber(key.group), 0
	case g.members[key.firstMember] == viewer:
		return 0, g.members[key.secondMember].number
	}
	return 0, g.members[key.firstMember].number
}

// RecordCases records moderation's cases about this slice's members. Moderation rebuilds its cases after a
// rollback, so it lists them again while one is missing, until drainContext ends.
func (g *Generator) RecordCases(ctx, drainContext context.Context, console hushrpc.ModerationConsoleV2Client) {
	for {
		cases, err := g.listCases(ctx, console)
		isListed := map[uint64]bool{}
		for _, listed := range cases {
			isListed[listed.Message] = true
		}
		isComplete := err == nil
		for number := range g.reportedMessages.Range {
			isComplete = isComplete && isListed[number.(uint64)]
		}
		switch {
		case !isComplete && notify.Sleep(drainContext, time.Second) == nil:
			continue
		case err != nil:
			g.History.RecordEvent(history.Event{Type: history.TypeError, Detail: fmt.Sprintf("list the cases: %v", err)})
		default:
			for _, event := range append(cases, history.Event{Type: history.TypeCasesListed}) {
				g.History.RecordEvent(event)
			}
		}
		return
	}
}

func (g *Generator) listCases(ctx context.Context, console hushrpc.ModerationConsoleV2Client) (cases []history.Event, err error) {
	ctx, cancel := context.WithTimeout(ctx, caseListTimeout)
	defer cancel()
	isInSlice := map[string]bool{}
	for _, m := range g.members {
		isInSlice[m.fingerprint] = true
	}
	for page := (&hushpb.Page{Size: casePageSize}); ; {
		response, err := console.ListCases(ctx, &hushpb.ListCasesRequest{Page: page})
		if err != nil {
			return nil, err
		}
		for _, listed := range response.Cases {
			if message, text := listed.GetMessage(), string(listed.GetMessage().GetText()); isInSlice[message.GetSender()] {
				cases = append(cases, history.Event{Type: history.TypeCase, Message: workload.ParseMessageNumber(text), Fingerprint: message.Sender, Hash: history.HashText(text), Size: uint64(len(text))})
			}
		}
		if page.Token = response.NextPageToken; len(page.Token) == 0 {
			return cases, nil
		}
	}
}
