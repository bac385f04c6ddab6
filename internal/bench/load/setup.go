package load

import (
	"cmp"
	"context"
	"fmt"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/bench/workload"
	"hushmarket.example/hush/internal/client/harness"
)

// stepTimeout bounds one member's join, and its first connection.
const stepTimeout = time.Minute

// SetUp joins the members, makes their contacts and groups, and connects those who are online. All
// start on the background schedule, so that the network is nearly idle until RampUp.
func (g *Generator) SetUp(ctx context.Context) error {
	if err := g.preparePhones(); err != nil {
		return err
	}
	sliceConcurrency := min(connectConcurrency/g.Plan.Slice.Count+1, maxSliceConcurrency)
	g.members = make([]*member, len(g.Plan.Members))
	g.flooders = make([]*flooder, g.Plan.Slice.CountShare(g.Plan.Workload.Flood.Members))
	// The online members stand for ones who connected long ago.
	g.Shared.SkipCatchUp(true)
	defer g.Shared.SkipCatchUp(false)
	for _, step := range []struct {
		description        string
		count, concurrency int
		run                func(ctx context.Context, index int) error
	}{
		{"join a member", len(g.members), sliceConcurrency, g.joinMember},
		{"make a contact", len(g.Plan.Contacts), runtime.GOMAXPROCS(0), g.introduceContact},
		{"make a group", len(g.Plan.Groups), runtime.GOMAXPROCS(0), g.introduceGroup},
		{"connect a member", len(g.members), sliceConcurrency, g.connectMember},
		{"connect a flooding member", len(g.flooders), sliceConcurrency, g.connectFlooder},
	} {
		group, stepContext := errgroup.WithContext(ctx)
		group.SetLimit(step.concurrency)
		for index := 0; index < step.count && stepContext.Err() == nil; index++ {
			group.Go(func() error {
				ctx, cancel := context.WithTimeout(stepContext, stepTimeout)
				defer cancel()
				return step.run(ctx, index)
			})
		}
		if err := cmp.Or(group.Wait(), ctx.Err()); err != nil {
			return fmt.Errorf("%s: %w", step.description, err)
		}
	}
	return nil
}

// RampUp moves the foreground and flooding members to their schedules, at an even rate until end.
func (g *Generator) RampUp(ctx context.Context, end time.Time) error {
	var steps []func()
	for _, member := range g.members {
		if member.presence == workload.PresenceForeground {
			steps = append(steps, member.enterForeground)
		}
	}
	for _, flooder := range g.flooders {
		steps = append(steps, func() { flooder.session.Boost(floodBoost) })
	}
	interval := time.Until(end) / time.Duration(len(steps))
	for index, step := range steps {
		if err := notify.Sleep(ctx, time.Until(end)-interval*time.Duration(len(steps)-index)); err != nil {
			return err
		}
		step()
	}
	return nil
}

// conversationKey names a group, or a pair of members in ascending order.
type conversationKey struct{ group, firstMember, secondMember int }

func buildConversationKey(group, sender, recipient int) conversationKey {
	if group != workload.NoGroup {
		return conversationKey{group: group}
	}
	return conversationKey{group, min(sender, recipient), max(sender, recipient)}
}

func (g *Generator) storeConversationID(key conversationKey, conversationID string) {
	g.conversationIDs.Store(key, conversationID)
	g.conversationKeys.Store(conversationID, key)
}

func (g *Generator) findConversationID(group, sender, recipient int) string {
	conversationID, _ := g.conversationIDs.Load(buildConversationKey(group, sender, recipient))
	return conversationID.(string)
}

func (g *Generator) introduceContact(_ context.Context, index int) error {
	pair := g.Plan.Contacts[index]
	conversationID, err := harness.Introduce(g.members[pair[0]].client, g.members[pair[1]].client)
	g.storeConversationID(buildConversationKey(workload.NoGroup, pair[0], pair[1]), conversationID)
	g.introducedCount.Add(1)
	return err
}

func (g *Generator) introduceGroup(_ context.Context, index int) error {
	var clients []*client.Client
	for _, member := range g.Plan.Groups[index] {
		clients = append(clients, g.members[member].client)
	}
	conversationID, err := harness.IntroduceGroup(fmt.Sprintf("group %d", g.Plan.Slice.ComputeNumber(index)), clients[0], clients[1:])
	g.storeConversationID(conversationKey{group: index}, conversationID)
	return err
}

func (g *Generator) connectMember(ctx context.Context, index int) error {
	member := g.members[index]
	if member.presence == workload.PresenceOffline || member.presence == workload.PresencePhone {
		return nil
	}
	member.client.SetBackground(true)
	member.startRun()
	if member.recordedTypes != nil {
		member.startConnection(member.restartRepeatedly)
	}
	return member.waitUntilOnline(ctx)
}
