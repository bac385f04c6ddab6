package load

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/bench/history"
	"hushmarket.example/hush/internal/bench/workload"
	"hushmarket.example/hush/internal/client/harness"
	"hushmarket.example/hush/internal/client/session"
)

// member is a simulated member who chats through the public client.
type member struct {
	participant
	options     client.Options
	fingerprint string
	// mayLoseHistory means that the member deletes a chat or restores its profile, and so files no report.
	mayLoseHistory bool
	// isAppOpen is true while a phone runs its client. Its opens and the drain use it, one after the other.
	isAppOpen bool
	// catchUpStart is the time of the last call of Run, until the client has reported the end of its catch-up.
	catchUpStart atomic.Pointer[time.Time]
	// downloadTurns holds a value for each photo that the member is downloading.
	downloadTurns chan struct{}
	// actionMutex is held by the action that involves the member.
	actionMutex sync.Mutex
	// clientMutex is held exclusively during a restart, which replaces client and adds to earlierByteCount.
	clientMutex      sync.RWMutex
	client           *client.Client
	earlierByteCount uint64
	// clientLifetime ends when client is replaced.
	clientLifetime    context.Context
	endClientLifetime context.CancelFunc

	// Only the trace hooks use these fields, and the client serializes those. The maps are keyed by message ID.
	unfinishedMessages map[string]uint64
	reports            map[string]*sampledReport
	stages             stageTracker
}

type sampledReport struct {
	number  uint64
	verdict string
}

func (g *Generator) joinMember(ctx context.Context, index int) (err error) {
	m := &member{
		participant:        participant{generator: g, number: g.Plan.Slice.ComputeNumber(index), presence: g.Plan.Members[index]},
		downloadTurns:      make(chan struct{}, maxPhotoDownloadCount),
		unfinishedMessages: map[string]uint64{},
		reports:            map[string]*sampledReport{},
	}
	m.clientLifetime, m.endClientLifetime = context.WithCancel(g.lifetime)
	m.options = client.Options{Trace: &client.Trace{
		Event: m.handleEvent, Fill: m.handleFill, Receipt: m.handleReceipt, Outcome: m.handleOutcome, Decision: g.recordDecision, Index: m.handleIndex,
		Pages: m.handlePages, LiveRow: m.handleLiveRow, Record: m.handleRecord,
		Attempt: func(attempt client.Attempt) { m.recordAttempt(history.TypeAttempt, attempt) },
		Stored:  func(attempt client.Attempt) { m.recordAttempt(history.TypeStored, attempt) },
	}}
	harness.SetShared(&m.options, g.selectShared(index))
	if m.number <= g.Plan.Workload.RandomFaults.RestartingMembers && m.presence == workload.PresenceForeground {
		m.recordedTypes = make(chan history.Type)
	}
	m.mayLoseHistory = g.Plan.HasAction(index, func(kind workload.ActionKind) bool { return kind.IsRestore() || kind == workload.ActionDeleteChat })
	if m.recordedTypes != nil || g.Plan.HasAction(index, workload.ActionKind.IsRestore) {
		if err := m.createProfileDirectory(); err != nil {
			return err
		}
	}
	if m.client, err = client.Join(ctx, m.options, g.InviteCode, fmt.Sprintf("member %d", m.number)); err != nil {
		return err
	}
	if g.Plan.Workload.Members.IsLowData || m.presence == workload.PresencePhone {
		if err := m.client.SetDataUsage(client.DataLow); err != nil {
			return err
		}
	}
	m.fingerprint = m.client.GetProfile().Member
	m.recordEvent(history.Event{Type: history.TypeMember, Presence: m.presence, Fingerprint: m.fingerprint})
	g.members[index] = m
	g.joinedCount.Add(1)
	return nil
}

func (m *member) countBytes() uint64 {
	m.clientMutex.RLock()
	defer m.clientMutex.RUnlock()
	traffic := m.client.GetTraffic()
	return m.earlierByteCount + traffic.SentBytes + traffic.ReceivedBytes
}

// findSend returns the planned message with the given number.
func (g *Generator) findSend(number uint64) (workload.Send, bool) {
	if index := (number - 1) / uint64(g.Plan.Slice.Count); index < uint64(len(g.Plan.Sends)) {
		return g.Plan.Sends[index], true
	}
	return workload.Send{}, false
}

// startSend does not wait for the client.
func (m *member) startSend(index int, scheduled time.Time) {
	g := m.generator
	send, number := g.Plan.Sends[index], uint64(g.Plan.Slice.ComputeNumber(index))
	text := g.Plan.Workload.BuildText(number, send.Size)
	event := history.Event{Type: history.TypeSend, Message: number, Size: uint64(send.Size), Hash: history.HashText(text)}
	if send.Group != workload.NoGroup {
		event.Group = g.Plan.Slice.ComputeNumber(send.Group)
	}
	for _, recipient := range g.Plan.ListRecipients(send) {
		event.Recipients = append(event.Recipients, g.members[recipient].number)
		g.members[recipient].outstandingCount.Add(1)
	}
	m.outstandingCount.Add(1)
	m.recordEventAt(scheduled, event)
	g.sentCount.Add(1)
	g.unsentCount.Add(1)
	if send.HasPhoto {
		m.startUpload(number, scheduled)
	}

	g.startJob(func() {
		defer g.unsentCount.Add(-1)
		conversationID := g.findConversationID(send.Group, send.Sender, send.Recipient)
		m.queueInOutbox("send", func(c *client.Client) (client.Message, error) {
			if send.IsPoll {
				return c.CreatePoll(conversationID, text, responseOptions[:])
			}
			return c.Send(conversationID, text)
		})
	})
}

// queueInOutbox repeats call while the outbox is full, or an action has closed the conversation. Both are client queueing,
// and so part of a message's latency.
func (m *member) queueInOutbox(operation string, call func(*client.Client) (client.Message, error)) {
	g := m.generator
	for {
		err := m.callClient(func(c *client.Client) error {
			_, err := call(c)
			return err
		})
		isClosed := len(g.Plan.Actions) > 0 && (errors.Is(err, client.ErrNotAllowed) || errors.Is(err, client.ErrNotFound))
		if !isClosed && !errors.Is(err, client.ErrLimitExceeded) {
			m.recordError(operation, err)
			return
		}
		if notify.Sleep(g.lifetime, g.Network.RoundInterval) != nil {
			return
		}
	}
}

func (m *member) boostClient(duration time.Duration) {
	m.clientMutex.RLock()
	defer m.clientMutex.RUnlock()
	m.client.Boost(duration)
}

func (m *member) enterForeground() {
	m.clientMutex.RLock()
	defer m.clientMutex.RUnlock()
	m.client.SetBackground(false)
}

// callClient delays restarts until call returns.
func (m *member) callClient(call func(*client.Client) error) error {
	m.clientMutex.RLock()
	defer m.clientMutex.RUnlock()
	return call(m.client)
}

func (m *member) recordAttempt(eventType history.Type, attempt client.Attempt) {
	number, isKnown := m.unfinishedMessages[attempt.MessageID]
	if !isKnown && m.generator.Plan.Workload.Modifications.IsEnabled() {
		return // It is that of an edit or a response, which has no event of its own.
	}
	m.recordEvent(history.Event{
		Type:          eventType,
		Message:       number,
		Round:         attempt.Round,
		Fragment:      attempt.FragmentIndex,
		FragmentCount: attempt.FragmentCount,
		SlotIndex:     attempt.SlotIndex,
	})
}

func isTextOrPoll(message *client.Message) bool { return message.Kind == "text" || message.Poll != nil }

func (m *member) handleEvent(event client.Event) {
	if event.Message != nil && !isTextOrPoll(event.Message) {
		return
	}
	switch event.Kind {
	case client.EventMessageState:
		m.handleState(event.Message)
	case client.EventMessageReceived:
		m.handleRead(event.Message)
	case client.EventReport:
		m.handleReport(event.Report)
	case client.EventNotices:
		m.generator.startJob(func() { m.recordError("list the notices", m.callClient(m.recordNotices)) })
	case client.EventStatus:
		m.recordStatus(connectionStatus{state: event.Status.State, cause: event.Status.Cause, isOverloaded: event.Status.IsOverloaded, isStalled: event.Status.IsStalled})
		if event.Status.State == session.StateOnline.String() && !event.Status.IsCatchingUp {
			if runStart := m.catchUpStart.Swap(nil); runStart != nil {
				m.recordCaughtUp("status", *runStart)
			}
		}
	}
}

// runClient is current.Run.
func (m *member) runClient(ctx context.Context, current *client.Client) error {
	m.catchUpStart.Store(new(time.Now()))
	return current.Run(ctx)
}

func (m *member) recordCaughtUp(kind string, since time.Time) {
	now := time.Now()
	m.recordEventAt(now, history.Event{Type: history.TypeCaughtUp, Kind: kind, Latency: now.Sub(since)})
}

func (m *member) handleState(message *client.Message) {
	g, number := m.generator, workload.ParseMessageNumber(message.Text)
	m.recordEvent(history.Event{Type: history.TypeState, Message: number, State: string(message.State), Round: message.Round, Tag: hex.EncodeToString(message.Tag)})
	if !message.State.IsFinal() {
		m.unfinishedMessages[message.ID] = number
		return
	}
	if !g.Plan.Workload.Modifications.IsEnabled() { // Otherwise recordAttempt would omit an attempt after the final state.
		delete(m.unfinishedMessages, message.ID)
	}
	send, isPlanned := g.findSend(number)
	if send.EditCount > 0 && message.State == client.MessageDelivered {
		m.startEdits(message.ID, number, send.EditCount)
	}
	if isPlanned && message.State == client.MessageFailed {
		for _, recipient := range g.Plan.ListRecipients(send) {
			g.members[recipient].outstandingCount.Add(-1)
		}
	}
	m.outstandingCount.Add(-1)
	g.startJob(func() { m.deleteMessage(message.ID) })
}

func (m *member) handleRead(message *client.Message) {
	g, number := m.generator, workload.ParseMessageNumber(message.Text)
	m.recordEvent(m.stages.addReadStages(message, g.History.ReadClock(), history.Event{
		Type:        history.TypeRead,
		Message:     number,
		Fingerprint: message.Sender,
		Hash:        history.HashText(message.Text),
		Round:       message.Round,
		Tag:         hex.EncodeToString(message.Tag),
	}))
	send, _ := g.findSend(number)
	send.IsReported = send.IsReported && !m.mayLoseHistory
	if send.IsReported {
		m.reports[message.ID] = &sampledReport{number: m.recordReport(time.Now(), history.ReportSampled, number)}
	}
	if send.HasPhoto {
		m.startDownloads(number, send.IsPhotoDownloaded)
	}
	if send.HasResponses {
		m.startResponses(message.ID, number, send.IsPoll)
	}
	m.outstandingCount.Add(-1)
	g.readCount.Add(1)

	g.startJob(func() {
		defer m.deleteMessage(message.ID)
		m.clientMutex.RLock()
		defer m.clientMutex.RUnlock()
		if send.IsReported {
			_, err := m.client.SubmitReport(message.ID, client.CategoryHarassment)
			m.recordError("submit a report", err)
		} else if len(g.flooders) > 0 && !m.mayLoseHistory && !send.IsPoll && g.evidence.hasCapacity() {
			if encoded, err := m.client.ExportReport(message.ID); err != nil {
				m.recordError("export a report", err)
			} else {
				g.evidence.addEvidence(evidence{number, encoded, time.Now()})
			}
		}
	})
}

// deleteMessage keeps the memory of a long run constant.
func (m *member) deleteMessage(messageID string) {
	if m.generator.Plan.Workload.KeepHistories {
		return
	}
	m.clientMutex.RLock()
	defer m.clientMutex.RUnlock()
	m.recordError("delete a message", m.client.DeleteMessage(messageID))
}

func (m *member) handleReport(status *client.Report) {
	if report := m.reports[status.MessageID]; report != nil && status.Verdict != report.verdict {
		m.recordVerdict(report.number, status.Verdict, 0)
		if report.verdict == "" {
			m.finishReport()
		}
		report.verdict = status.Verdict
	}
}
