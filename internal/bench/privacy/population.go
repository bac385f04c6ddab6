package privacy

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/client/harness"
	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/deploy/localcluster"
	"hushmarket.example/hush/internal/protocol/textcode"
)

const (
	// In each round, an online member of a pair or a group sends with messageProbability, or with
	// replyProbability if it has just read its partner's message. longMessageShare of them have several fragments.
	messageProbability = 0.1
	replyProbability   = 0.5
	longMessageShare   = 0.1
	// messageText is the text of every message, so that a scanner can search for it.
	messageText = "confidential message text; "

	maxConcurrency = 256
	pollInterval   = 50 * time.Millisecond
)

// member is a real client, and what only it knows.
type member struct {
	*client.Client
	key            [32]byte
	bucketValue    uint32
	conversationID string
	isInGroup      bool
	hasUnanswered  atomic.Bool
	// realRounds holds the rounds in which a slot was not cover. Read it only while disconnected.
	realRounds map[uint64]bool

	// cancelRun is nil while the member is disconnected.
	cancelRun context.CancelFunc
	running   sync.WaitGroup
}

func (m *member) setOnline(ctx context.Context, isOnline bool) {
	if isOnline && m.cancelRun == nil {
		m.running.Wait()
		ctx, m.cancelRun = context.WithCancel(ctx)
		m.running.Go(func() { _ = m.Run(ctx) }) // A failed client fails its next call too.
	} else if !isOnline && m.cancelRun != nil {
		m.cancelRun()
		m.cancelRun = nil
	}
}

// loadIdentity takes the member key and the bucket value from the header of a contact link.
func (m *member) loadIdentity() error {
	const linkVersion, keyOffset = 1, 4
	link, err := m.CreateLink(client.LinkOptions{})
	if err != nil {
		return err
	}
	payload, err := textcode.Decode(textcode.ContactLink, linkVersion, link.Code)
	if err != nil {
		return err
	}
	m.key, m.bucketValue = [32]byte(payload[keyOffset:]), binary.BigEndian.Uint32(payload[keyOffset+len(m.key):])
	return m.RevokeLink(link.ID)
}

// population runs the members of a schedule.
type population struct {
	plan    *schedule
	shared  *session.Shared
	tap     frontTap
	members []*member
	// backgroundMember is outside the schedule. It stays on the background schedule, to measure its traffic.
	backgroundMember *member
	indexByKey       map[[32]byte]int
	// readCount counts messages, and the others count records.
	readCount, recordCount, liveRecordCount atomic.Int64
}

// joinPopulation returns a population that must be closed, also with an error.
func joinPopulation(ctx context.Context, cluster *localcluster.Cluster, plan *schedule) (*population, error) {
	p := &population{plan: plan, shared: session.NewShared(), members: make([]*member, len(plan.sessions)), indexByKey: map[[32]byte]int{}}
	p.tap.startTime, p.tap.logs = time.Now(), map[[32]byte]*queryLog{}
	p.shared.SetFrontTap(&p.tap)
	inviteCode, err := cluster.CreateInvite(ctx, uint64(len(p.members)+1))
	if err != nil {
		return p, err
	}
	if err := runSteps(ctx, len(p.members)+1, func(ctx context.Context, index int) (err error) {
		if index == len(p.members) {
			p.backgroundMember, err = p.joinMember(ctx, inviteCode, p.shared)
		} else {
			p.members[index], err = p.joinMember(ctx, inviteCode, p.shared)
		}
		return err
	}); err != nil {
		return p, fmt.Errorf("join a member: %w", err)
	}
	for index, joined := range p.members {
		p.indexByKey[joined.key], p.tap.logs[joined.key] = index, &queryLog{byRound: map[uint64]*recordedQuery{}}
	}
	for _, pair := range plan.pairs {
		first, second := p.members[pair[0]], p.members[pair[1]]
		if first.conversationID, err = harness.Introduce(first.Client, second.Client); err != nil {
			return p, err
		}
		second.conversationID = first.conversationID
	}
	for _, group := range plan.groups {
		var clients []*client.Client
		for _, index := range group {
			clients = append(clients, p.members[index].Client)
		}
		conversationID, err := harness.IntroduceGroup("Group", clients[0], clients[1:])
		if err != nil {
			return p, err
		}
		for _, index := range group {
			p.members[index].conversationID, p.members[index].isInGroup = conversationID, true
		}
	}
	return p, nil
}

func (p *population) joinMember(ctx context.Context, inviteCode string, shared *session.Shared) (joined *member, err error) {
	joined = &member{realRounds: map[uint64]bool{}}
	trace := &client.Trace{
		Outcome: func(round uint64, kind string) { joined.realRounds[round] = kind != session.OutcomeRefused.String() },
		Event: func(event client.Event) {
			if event.Kind == client.EventMessageReceived {
				joined.hasUnanswered.Store(true)
				p.readCount.Add(1)
			}
		},
		Record: func(_ uint64, isLive bool, _ []client.Event) {
			if p.recordCount.Add(1); isLive {
				p.liveRecordCount.Add(1)
			}
		},
	}
	options := client.Options{Trace: trace}
	harness.SetShared(&options, shared)
	if joined.Client, err = client.Join(ctx, options, inviteCode, "Member"); err != nil {
		return nil, err
	}
	return joined, joined.loadIdentity()
}

// connectInitialMembers omits the catch-up burst, because these members stand for ones who connected earlier.
func (p *population) connectInitialMembers(ctx context.Context) error {
	p.shared.SkipCatchUp(true)
	defer p.shared.SkipCatchUp(false)
	p.backgroundMember.SetBackground(true)
	p.backgroundMember.setOnline(ctx, true)
	return runSteps(ctx, len(p.members), func(stepContext context.Context, index int) error {
		if !p.plan.isOnline(index, 0) {
			return nil
		}
		p.members[index].setOnline(ctx, true)
		return waitUntil(stepContext, func() bool { return p.members[index].GetStatus().State == session.StateOnline.String() })
	})
}

// advanceMembers makes the connections, disconnections and messages of one round.
func (p *population) advanceMembers(ctx context.Context, random *rand.Rand, roundIndex int) (sentCount int, err error) {
	for index, current := range p.members {
		isOnline := p.plan.isOnline(index, roundIndex)
		if current.setOnline(ctx, isOnline); !isOnline || current.conversationID == "" {
			continue
		}
		probability, text := messageProbability, messageText
		if current.hasUnanswered.Swap(false) && !current.isInGroup {
			probability = replyProbability
		}
		if random.Float64() >= probability {
			continue
		}
		if random.Float64() < longMessageShare {
			text = strings.Repeat(text, 40)
		}
		if _, err := current.Send(current.conversationID, text); err != nil {
			return 0, err
		}
		sentCount++
	}
	return sentCount, nil
}

func (p *population) disconnectAll() {
	for _, current := range p.members {
		current.setOnline(context.Background(), false)
	}
	for _, current := range p.members {
		current.running.Wait()
	}
}

func (p *population) close() {
	for _, current := range append(p.members, p.backgroundMember) {
		if current != nil {
			current.Close()
		}
	}
}

// runSteps calls run concurrently for each index below count, each under stepTimeout.
func runSteps(ctx context.Context, count int, run func(ctx context.Context, index int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrency)
	for index := range count {
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			ctx, cancel := context.WithTimeout(ctx, stepTimeout)
			defer cancel()
			return run(ctx, index)
		})
	}
	return group.Wait()
}

func waitUntil(ctx context.Context, condition func() bool) error {
	for !condition() {
		if err := notify.Sleep(ctx, pollInterval); err != nil {
			return err
		}
	}
	return nil
}
