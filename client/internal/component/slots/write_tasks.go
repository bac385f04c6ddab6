package slots

import (
	"cmp"
	"encoding/binary"
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/component/conversations"
	"hushmarket.example/hush/client/internal/component/groupintents"
	"hushmarket.example/hush/client/internal/component/grouprepair"
	"hushmarket.example/hush/client/internal/component/outbox"
	"hushmarket.example/hush/client/internal/component/readers"
	"hushmarket.example/hush/client/internal/component/readpolicy"
	"hushmarket.example/hush/client/internal/component/sendgate"
	"hushmarket.example/hush/client/internal/component/verifier"
	"hushmarket.example/hush/client/internal/environment"
	"hushmarket.example/hush/client/internal/linkstatus"
	"hushmarket.example/hush/client/internal/payloads"
	"hushmarket.example/hush/client/internal/schedule"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/client/internal/sendpolicy"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/base/random"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/onion"
)

// maxBackoffRounds bounds the random delay of a retry.
const maxBackoffRounds = 8

// maxUnansweredWrites bounds the hints that an entry can draw from one fragment by withholding its replies.
// Their bucket would show in the sizes of the indexes. A query has no hint.
const maxUnansweredWrites = 4

// refusalPauseRounds is the time between the attempts of a flow that a full mailbox shard refuses. Reads get the other slots.
const refusalPauseRounds = 8

// WriteScheduler makes the flows and tasks that write the outbox, and applies their results.
type WriteScheduler struct {
	*environment.Environment
	conversations *conversations.Table
	verifier      *verifier.Verifier
	readPolicy    *readpolicy.Policy
	outbox        *outbox.Outbox
	outcomes      *groupintents.Outcomes
	gate          *sendgate.Gate
	resender      *grouprepair.Retransmitter

	// backlogServedRound is shared by the backlog's flows, so they take one turn together, for the newest transmission.
	backlogServedRound uint64
	// operationRound is that of the last write or query.
	operationRound uint64
}

func (s *WriteScheduler) appendWriteFlows(flows []schedule.Flow) []schedule.Flow {
	s.gate.ApplyVerdicts()
	if len(s.outbox.Entries) == 0 {
		return flows
	}
	type flowKey struct {
		conversationID    schema.ID
		isBulk, isBacklog bool
	}
	queues, isUrgent := map[flowKey]*[]*schema.OutboxEntry{}, s.readPolicy.IsCatchingUp()
	addEntry := func(entry *schema.OutboxEntry, isBacklog bool) {
		key := flowKey{entry.ConversationID, isBacklog || s.isBulkEntry(entry), isBacklog}
		if queues[key] == nil {
			queue, conversation := new([]*schema.OutboxEntry), s.conversations.ByID[entry.ConversationID]
			queues[key] = queue
			flow := schedule.Flow{IsBulk: key.isBulk, IsUrgent: !key.isBulk && (isUrgent || s.Connection.IsBackground),
				ReadyRound: entry.ReadyRound, ServedRound: &conversation.ServedRound, StartTask: func(plan *schedule.Plan) *schedule.Task {
					return s.startNextFragment(plan, conversation, *queue)
				}}
			if isBacklog {
				flow.ReadyRound, flow.ServedRound = 0, &s.backlogServedRound
			}
			flows = append(flows, flow)
		}
		*queues[key] = append(*queues[key], entry)
	}
	ordered, backlog := s.outbox.SplitBacklog()
	for _, entry := range ordered {
		addEntry(entry, false)
	}
	for _, entry := range backlog {
		addEntry(entry, true)
	}
	return flows
}

// isBulkEntry reports whether entry yields to what a member waits for. An admin's announcement follows its snapshot,
// without which the new members cannot read it, unless a text or a change of that admin waits for it.
func (s *WriteScheduler) isBulkEntry(entry *schema.OutboxEntry) bool {
	if entry.Route.Kind == schema.RouteContact {
		return s.conversations.ByID[entry.ConversationID].IsHistoryAnswer(entry)
	}
	if entry.Route.Kind != schema.RouteAnnouncement {
		return slices.Contains([]schema.RouteKind{
			schema.RouteWelcome, schema.RouteSnapshot, schema.RouteCheck, schema.RouteFork, schema.RouteReminder, schema.RouteResponse,
		}, entry.Route.Kind)
	}
	conversation := s.conversations.ByID[entry.ConversationID]
	return s.outbox.HasEntry(conversation, schema.RouteSnapshot) && len(conversation.Group.Intents) == 0 &&
		!slices.ContainsFunc(s.outbox.ListEntries(conversation, schema.RoutePost), (*schema.OutboxEntry).IsGroupText)
}

// startNextFragment returns a write or a query for the first fragment of entries that needs one.
func (s *WriteScheduler) startNextFragment(
	plan *schedule.Plan, conversation *schema.Conversation, entries []*schema.OutboxEntry,
) *schedule.Task {
entries:
	for _, entry := range entries {
		if entry.IsRemoved {
			continue
		}
		if entry.RefusedRound != 0 && plan.Round < entry.RefusedRound+refusalPauseRounds {
			return nil
		}
		for index, fragment := range entry.Fragments {
			if fragment.IsStored || fragment.IsInFlight || plan.Round < fragment.RetryRound || plan.Round <= fragment.AttemptRound {
				continue
			}
			switch verdict := s.gate.DecideSlot(entry, plan.Round); verdict {
			case sendpolicy.Query:
				// MarkUncommittedAttempts must precede the answer.
				indexRound := max(fragment.AttemptRound, fragment.AbsentRound, s.Connection.Status.SyncRound)
				if fragment.AttemptRound != 0 && (len(fragment.UnansweredRounds) == 0 || s.Clock.IndexRound >= indexRound) {
					return s.startQuery(plan, entry, fragment)
				}
			case sendpolicy.Write:
				mailbox := s.FindMailbox(conversation, entry, plan.Round)
				if fragment.AttemptRound != 0 && (mailbox != fragment.Mailbox || hasExhaustedWrites(entry, fragment)) {
					return s.startQuery(plan, entry, fragment)
				}
				if index > 0 || !fragment.IsAbsent() || !s.outbox.DeferHead(entry, plan.Round) {
					fragment.Mailbox = mailbox
					return s.startWrite(plan, entry, index)
				}
			default:
				continue entries
			}
		}
	}
	return nil
}

// hasExhaustedWrites is false after a loss on the servers, when a stored record may lack its hint.
func hasExhaustedWrites(e *schema.OutboxEntry, fragment *schema.OutboxFragment) bool {
	return fragment.UnansweredWriteCount >= maxUnansweredWrites && !e.IsRetransmission && e.LostRounds == schema.RoundRange{}
}

// FindMailbox returns the mailbox to which the route of entry leads in round. The verdict for entry must be sendpolicy.Write.
func (s *WriteScheduler) FindMailbox(conversation *schema.Conversation, entry *schema.OutboxEntry, round uint64) channel.Mailbox {
	destination := entry.Route
	if destination.Kind == schema.RoutePost {
		destination.Key, _ = s.resender.FindPostChannel(conversation, entry, round)
	}
	// A contact who has not yet accepted ignores our hints, and will find daily mailboxes by probing.
	isDaily := destination.Kind != schema.RouteContact || conversation.State == schema.ConversationPending
	mailbox := channel.Mailbox{Key: destination.Key, Period: channel.FindPeriod(s.Network, round, isDaily)}
	// A requester chooses the key of its welcome, and must not direct this admin's write into a guarded channel.
	if conversation.Group != nil && destination.Kind != schema.RouteWelcome {
		mailbox.Guard = conversation.Group.FindGuard(destination.Key)
		mailbox.Guard.IsGuarded = mailbox.Guard.IsGuarded || destination.Kind == schema.RouteAbandoned || destination.Kind == schema.RouteResponse
	}
	if destination.GuardSecret != (onion.GuardSecret{}) {
		mailbox.Guard = channel.Guard{IsGuarded: true, Commitment: destination.GuardSecret.ComputeCommitment()}
	}
	if destination.Kind == schema.RouteLinkStatus {
		mailbox.Period = linkstatus.FindPeriod(s.Network, round)
	}
	return mailbox
}

func (s *WriteScheduler) startOperation(
	plan *schedule.Plan, entry *schema.OutboxEntry, fragment *schema.OutboxFragment, kind onion.OperationKind,
) *schedule.Task {
	s.operationRound = plan.Round
	fragment.IsInFlight = true
	if entry.RefusedRound != 0 {
		entry.RefusedRound = plan.Round
	}
	started := &schedule.Task{HandleResult: func(result *onion.Result) { s.finishOperation(entry, fragment, kind, plan.Round, result) }}
	operation := &started.Slot.Operation
	operation.Kind, operation.Address = kind, fragment.Mailbox.DeriveAddress()
	operation.WriteID, operation.Body = fragment.Mailbox.Seal(fragment.Fragment, fragment.Generation, s.Network.OnionLayout.RecordBodySize)
	return started
}

// startQuery lets a query's receipt stand for a write's once the writes of fragment are exhausted.
func (s *WriteScheduler) startQuery(plan *schedule.Plan, entry *schema.OutboxEntry, fragment *schema.OutboxFragment) *schedule.Task {
	started := s.startOperation(plan, entry, fragment, onion.OperationQuery)
	handleResult, hasReceipt := started.HandleResult, false
	started.HandleReceipt = func() { hasReceipt = true }
	started.HandleResult = func(result *onion.Result) {
		handleResult(result)
		if hasReceipt && !entry.IsRemoved && !fragment.IsStored && entry.AbandonedState == "" && hasExhaustedWrites(entry, fragment) {
			s.outbox.SetMessageState(entry, schema.MessageRetrying)
		}
	}
	return started
}

func (s *WriteScheduler) startWrite(plan *schedule.Plan, entry *schema.OutboxEntry, index int) *schedule.Task {
	fragment := entry.Fragments[index]
	fragment.AttemptRound, fragment.AbsentRound = plan.Round, 0
	if !entry.MessageID.IsZero() {
		fragment.RecordAttempt(plan.Round, s.Clock.IndexRound)
	}
	s.DB.SaveRecord(entry)

	started := s.startOperation(plan, entry, fragment, onion.OperationWrite)
	started.HandleReceipt = func() { s.outbox.CountReceipt(entry, fragment) }
	started.HandleOverdue = func() { s.outbox.MarkRetrying(entry, fragment) }
	if index == 0 {
		started.Slot.Seed, started.Slot.Content = entry.Seed, entry.Content
	}
	operation := &started.Slot.Operation
	switch entry.Route.Kind {
	case schema.RoutePost, schema.RouteChange, schema.RouteSnapshot, schema.RouteAnnouncement, schema.RouteCheck, schema.RouteFork:
		operation.Bucket = onion.BucketBroadcast
	case schema.RouteReminder:
		operation.Bucket = onion.BucketNone
	default:
		operation.Bucket = directory.BucketOf(entry.Route.BucketValue, plan.Keys.BucketBits)
	}
	if entry.Route.IsBroadcast {
		operation.Bucket = onion.BucketBroadcast
	}
	if mailbox := fragment.Mailbox; mailbox.Guard.IsGuarded {
		secret := mailbox.DeriveSecret()
		if g := s.conversations.ByID[entry.ConversationID].Group; entry.Route.GuardSecret != (onion.GuardSecret{}) {
			secret = entry.Route.GuardSecret
		} else if mailbox.Guard.Commitment != (onion.GuardCommitment{}) {
			secret, _ = g.State.UnwrapSecret(s.Profile.MemberKey, g.AuthorSeed) // proposeChange has checked it.
		}
		operation.Address, operation.Bucket = secret.BuildPreimage(mailbox.DeriveSalt()), onion.BucketGuarded
	}
	ordinal := plan.TakeOrdinal(fragment.Mailbox.Key)
	isDaily := fragment.Mailbox.Period == channel.FindPeriod(s.Network, plan.Round, true)
	operation.Hint = fragment.Mailbox.Key.DeriveHintKey().ComputeHint(plan.Round, ordinal, isDaily)

	s.Events.TraceAttempt(entry, fragment, plan.Round, plan.FindNextWriteIndex())
	return started
}

// finishOperation acts only on the mailbox's answer. A refusal, an abort and a timeout all lead to a retry.
func (s *WriteScheduler) finishOperation(
	entry *schema.OutboxEntry, fragment *schema.OutboxFragment, kind onion.OperationKind, round uint64, result *onion.Result,
) {
	fragment.IsInFlight = false
	switch {
	case entry.IsRemoved:
	case result.Kind == onion.ResultStored:
		entry.RefusedRound = 0
		s.acknowledgeFragment(entry, fragment, result)
	case result.Kind == onion.ResultRefused:
		entry.RefusedRound = max(entry.RefusedRound, round)
		s.Events.InvalidateStatus()
		s.outbox.MarkRetrying(entry, fragment)
	case result.Kind == onion.ResultAbsent && kind == onion.OperationQuery:
		if fragment.Mailbox.Period.FirstRound < s.Clock.GetFirstLiveRound(round) { // The record may have expired.
			fragment.MayBeRead = true
		}
		fragment.AttemptRound, fragment.AbsentRound, fragment.UnansweredWriteCount = 0, cmp.Or(fragment.AbsentRound, round), 0
		s.DB.SaveRecord(entry)
		if entry.AbandonedState != "" {
			s.outbox.AbandonEntry(entry, entry.AbandonedState)
		}
	default:
		if kind == onion.OperationWrite {
			fragment.UnansweredWriteCount++
		}
		fragment.RetryRound = round + 1 + random.N(uint64(max(min(fragment.ReceiptCount, maxBackoffRounds), 1)))
		s.outbox.MarkRetrying(entry, fragment)
	}
}

// acknowledgeFragment checks the trailer exactly when the recipient does, so both reach the same result.
func (s *WriteScheduler) acknowledgeFragment(entry *schema.OutboxEntry, fragment *schema.OutboxFragment, result *onion.Result) {
	fragment.UnansweredRounds, fragment.PrunedRounds = nil, nil
	s.DB.SaveRecord(entry)
	if fragment.Fragment.IsHead && len(entry.Content) > 0 {
		if _, ok := s.verifier.VerifyTrailer(result.Round, entry.Seed, entry.Content, result.Trailer, s.Profile.MemberKey); !ok {
			fragment.AttemptRound = 0
			fragment.Generation++
			if !entry.MessageID.IsZero() {
				s.outbox.FinishEntry(entry, schema.MessageFailed)
			}
			return
		}
		entry.StoredRound = result.Round
	}
	fragment.IsStored, fragment.StoredRound = true, result.Round
	s.Events.TraceStored(entry, fragment, result.Round)
	switch {
	case !entry.IsStored():
	case s.outbox.RenewStaleFragments(entry):
		if entry.AbandonedState != "" {
			s.outbox.FinishEntry(entry, entry.AbandonedState)
		}
	case entry.IsGroupTextOrResponse():
		s.outcomes.SettlePosts(s.conversations.ByID[entry.ConversationID])
	default:
		s.outbox.FinishEntry(entry, schema.MessageDelivered)
		if entry.Route.Kind == schema.RouteRequest {
			s.SendReminders(entry, result.RecordCount)
		}
	}
}

// SendReminders takes a request whose last acknowledgement gave recordCount.
func (s *WriteScheduler) SendReminders(request *schema.OutboxEntry, recordCount uint64) {
	conversation := s.conversations.ByID[request.ConversationID]
	if channel.CountStoredRecords(recordCount) <= readers.CrowdedRecordCount || len(request.SealingKey) == 0 {
		return
	}
	s.outbox.RemoveEntries(s.outbox.ListEntries(conversation, schema.RouteReminder)...)
	sent := reminder{
		reminderVersion, s.Profile.MemberKey, franking.Seed{}, request.GetCompletionRound(), request.GetCompletionRound(), recordCount,
	}
	for _, fragment := range request.Fragments {
		sent.FirstRound = min(sent.FirstRound, fragment.StoredRound)
	}
	for range min(ReminderCount, schema.MaxOutboxSize/2-outbox.CountUnsentEntries(s.outbox.Entries)) {
		payload := payloads.NewContentPayload(franking.Content{Kind: franking.KindControl})
		sent.Seed = franking.Seed(payload.Seed)
		plaintext, _ := binary.Append(nil, binary.BigEndian, sent)                      // A fixed-size value always encodes.
		envelope, _ := payloads.SealToKey(request.SealingKey, labelReminder, plaintext) // The request was sealed to the same key.
		s.outbox.EnqueueEnvelope(conversation, schema.Route{Kind: schema.RouteReminder, Key: DeriveReminderKey(request.Route.Key)},
			envelope, payload)
	}
}
