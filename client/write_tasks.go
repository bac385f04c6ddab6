package client

import (
	"cmp"
	"encoding/binary"
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/schedule"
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

// writeScheduler makes the flows and tasks that write the outbox, and applies their results.
type writeScheduler struct {
	*environment
	conversations *conversationTable
	connection    *connectionState
	verifier      *contentVerifier
	readPolicy    *readPolicy
	outbox        *outbox
	outcomes      *groupOutcomes
	gate          *sendGate

	// backlogServedRound is shared by the backlog's flows, so they take one turn together, for the newest copy.
	backlogServedRound uint64
	// operationRound is that of the last write or query.
	operationRound uint64
}

func (s *writeScheduler) appendWriteFlows(flows []schedule.Flow) []schedule.Flow {
	if s.gate.applyVerdicts(); len(s.outbox.entries) == 0 {
		return flows
	}
	type flowKey struct {
		conversationID    identifier
		isBulk, isBacklog bool
	}
	queues, isUrgent := map[flowKey]*[]*outboxEntry{}, s.readPolicy.isCatchingUp()
	addEntry := func(entry *outboxEntry, isBacklog bool) {
		key := flowKey{entry.ConversationID, isBacklog || s.isBulkEntry(entry), isBacklog}
		if queues[key] == nil {
			queue, conversation := new([]*outboxEntry), s.conversations.byID[entry.ConversationID]
			queues[key] = queue
			flow := schedule.Flow{IsBulk: key.isBulk, IsUrgent: !key.isBulk && (isUrgent || s.connection.isBackground), ReadyRound: entry.readyRound, ServedRound: &conversation.servedRound, StartTask: func(plan *schedule.Plan) *schedule.Task {
				return s.startNextFragment(plan, conversation, *queue)
			}}
			if isBacklog {
				flow.ReadyRound, flow.ServedRound = 0, &s.backlogServedRound
			}
			flows = append(flows, flow)
		}
		*queues[key] = append(*queues[key], entry)
	}
	ordered, backlog := s.outbox.splitBacklog()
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
func (s *writeScheduler) isBulkEntry(entry *outboxEntry) bool {
	if entry.Route.Kind == routeContact {
		return s.conversations.byID[entry.ConversationID].isHistoryAnswer(entry)
	}
	if entry.Route.Kind != routeAnnouncement {
		return slices.Contains([]routeKind{routeWelcome, routeSnapshot, routeCheck, routeFork, routeReminder}, entry.Route.Kind)
	}
	conversation := s.conversations.byID[entry.ConversationID]
	return s.outbox.hasEntry(conversation, routeSnapshot) && len(conversation.Group.Intents) == 0 &&
		!slices.ContainsFunc(s.outbox.listEntries(conversation, routePost), (*outboxEntry).isGroupText)
}

// startNextFragment returns a write or a query for the first fragment of entries that needs one.
func (s *writeScheduler) startNextFragment(plan *schedule.Plan, conversation *conversationRecord, entries []*outboxEntry) *schedule.Task {
entries:
	for _, entry := range entries {
		if entry.isRemoved {
			continue
		}
		if entry.refusedRound != 0 && plan.Round < entry.refusedRound+refusalPauseRounds {
			return nil
		}
		for index, fragment := range entry.Fragments {
			if fragment.IsStored || fragment.isInFlight || plan.Round < fragment.retryRound || plan.Round <= fragment.AttemptRound {
				continue
			}
			switch verdict := s.gate.decideSlot(entry, plan.Round); verdict {
			case sendpolicy.Query:
				// markUncommittedAttempts must precede the answer.
				indexRound := max(fragment.AttemptRound, fragment.AbsentRound, s.connection.status.SyncRound)
				if fragment.AttemptRound != 0 && (len(fragment.UnansweredRounds) == 0 || s.clock.IndexRound >= indexRound) {
					return s.startQuery(plan, entry, fragment)
				}
			case sendpolicy.Write:
				mailbox := s.findMailbox(conversation, entry, plan.Round)
				if fragment.AttemptRound != 0 && (mailbox != fragment.Mailbox || entry.hasExhaustedWrites(fragment)) {
					return s.startQuery(plan, entry, fragment)
				}
				if index > 0 || !fragment.isAbsent() || !s.outbox.deferHead(entry, plan.Round) {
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
func (e *outboxEntry) hasExhaustedWrites(fragment *outboxFragment) bool {
	return fragment.unansweredWriteCount >= maxUnansweredWrites && !e.IsResend && e.LostRounds == roundRange{}
}

// findMailbox returns the mailbox to which the route of entry leads in round. The verdict for entry must be sendpolicy.Write.
func (s *writeScheduler) findMailbox(conversation *conversationRecord, entry *outboxEntry, round uint64) channel.Mailbox {
	destination := entry.Route
	if destination.Kind == routePost {
		destination.Key, _ = s.gate.resender.findPostChannel(conversation, entry, round)
	}
	// A contact who has not yet accepted ignores our hints, and will find daily mailboxes by probing.
	isDaily := destination.Kind != routeContact || conversation.State == ConversationPending
	mailbox := channel.Mailbox{Key: destination.Key, Period: channel.FindPeriod(s.network, round, isDaily)}
	// A requester chooses the key of its welcome, and must not direct this admin's write into a guarded channel.
	if conversation.Group != nil && destination.Kind != routeWelcome {
		mailbox.Guard = conversation.Group.findGuard(destination.Key)
		mailbox.Guard.IsGuarded = mailbox.Guard.IsGuarded || destination.Kind == routeAbandoned
	}
	return mailbox
}

func (s *writeScheduler) startOperation(plan *schedule.Plan, entry *outboxEntry, fragment *outboxFragment, kind onion.OperationKind) *schedule.Task {
	s.operationRound = plan.Round
	if fragment.isInFlight = true; entry.refusedRound != 0 {
		entry.refusedRound = plan.Round
	}
	started := &schedule.Task{HandleResult: func(result *onion.Result) { s.finishOperation(entry, fragment, kind, plan.Round, result) }}
	operation := &started.Slot.Operation
	operation.Kind, operation.Address = kind, fragment.Mailbox.DeriveAddress()
	operation.WriteID, operation.Body = fragment.Mailbox.Seal(fragment.Fragment, fragment.Generation, s.network.OnionLayout.RecordBodySize)
	return started
}

// startQuery lets a query's receipt stand for a write's once the writes of fragment are exhausted.
func (s *writeScheduler) startQuery(plan *schedule.Plan, entry *outboxEntry, fragment *outboxFragment) *schedule.Task {
	started := s.startOperation(plan, entry, fragment, onion.OperationQuery)
	handleResult, hasReceipt := started.HandleResult, false
	started.HandleReceipt = func() { hasReceipt = true }
	started.HandleResult = func(result *onion.Result) {
		handleResult(result)
		if hasReceipt && !entry.isRemoved && !fragment.IsStored && entry.AbandonedState == "" && entry.hasExhaustedWrites(fragment) {
			s.outbox.setMessageState(entry, MessageRetrying)
		}
	}
	return started
}

func (s *writeScheduler) startWrite(plan *schedule.Plan, entry *outboxEntry, index int) *schedule.Task {
	fragment := entry.Fragments[index]
	if fragment.AttemptRound, fragment.AbsentRound = plan.Round, 0; !entry.MessageID.isZero() {
		fragment.recordAttempt(plan.Round, s.clock.IndexRound)
	}
	s.db.SaveRecord(entry)

	started := s.startOperation(plan, entry, fragment, onion.OperationWrite)
	started.HandleReceipt = func() { s.outbox.countReceipt(entry, fragment) }
	started.HandleOverdue = func() { s.outbox.markRetrying(entry, fragment) }
	if index == 0 {
		started.Slot.Seed, started.Slot.Content = entry.Seed, entry.Content
	}
	operation := &started.Slot.Operation
	switch entry.Route.Kind {
	case routePost, routeChange, routeSnapshot, routeAnnouncement, routeCheck, routeFork:
		operation.Bucket = onion.BucketBroadcast
	case routeReminder:
		operation.Bucket = onion.BucketNone
	default:
		operation.Bucket = directory.BucketOf(entry.Route.BucketValue, plan.Keys.BucketBits)
	}
	if mailbox := fragment.Mailbox; mailbox.Guard.IsGuarded {
		secret := mailbox.DeriveSecret()
		if g := s.conversations.byID[entry.ConversationID].Group; mailbox.Guard.Commitment != (onion.GuardCommitment{}) {
			secret, _ = g.state.UnwrapSecret(s.profile.MemberKey, g.AuthorSeed) // proposeChange has checked it.
		}
		operation.Address, operation.Bucket = secret.BuildPreimage(mailbox.DeriveSalt()), onion.BucketGuarded
	}
	ordinal := plan.TakeOrdinal(fragment.Mailbox.Key)
	isDaily := fragment.Mailbox.Period == channel.FindPeriod(s.network, plan.Round, true)
	operation.Hint = fragment.Mailbox.Key.DeriveHintKey().ComputeHint(plan.Round, ordinal, isDaily)

	s.events.traceAttempt(entry, fragment, plan.Round)
	return started
}

// finishOperation acts only on the mailbox's answer. A refusal, an abort and a timeout all lead to a retry.
func (s *writeScheduler) finishOperation(entry *outboxEntry, fragment *outboxFragment, kind onion.OperationKind, round uint64, result *onion.Result) {
	fragment.isInFlight = false
	switch {
	case entry.isRemoved:
	case result.Kind == onion.ResultStored:
		entry.refusedRound = 0
		s.acknowledgeFragment(entry, fragment, result)
	case result.Kind == onion.ResultRefused:
		entry.refusedRound = max(entry.refusedRound, round)
		s.events.invalidateStatus()
		s.outbox.markRetrying(entry, fragment)
	case result.Kind == onion.ResultAbsent && kind == onion.OperationQuery:
		if fragment.Mailbox.Period.FirstRound < s.clock.getFirstLiveRound(round) { // The record may have expired.
			fragment.MayBeRead = true
		}
		fragment.AttemptRound, fragment.AbsentRound, fragment.unansweredWriteCount = 0, cmp.Or(fragment.AbsentRound, round), 0
		s.db.SaveRecord(entry)
		if entry.AbandonedState != "" {
			s.outbox.abandonEntry(entry, entry.AbandonedState)
		}
	default:
		if kind == onion.OperationWrite {
			fragment.unansweredWriteCount++
		}
		fragment.retryRound = round + 1 + random.N(uint64(max(min(fragment.ReceiptCount, maxBackoffRounds), 1)))
		s.outbox.markRetrying(entry, fragment)
	}
}

// acknowledgeFragment checks the trailer exactly when the recipient does, so both reach the same result.
func (s *writeScheduler) acknowledgeFragment(entry *outboxEntry, fragment *outboxFragment, result *onion.Result) {
	fragment.UnansweredRounds = nil
	s.db.SaveRecord(entry)
	if fragment.Fragment.IsHead && len(entry.Content) > 0 {
		if _, ok := s.verifier.verifyTrailer(result.Round, entry.Seed, entry.Content, result.Trailer, s.profile.MemberKey); !ok {
			fragment.AttemptRound = 0
			fragment.Generation++
			if !entry.MessageID.isZero() {
				s.outbox.finishEntry(entry, MessageFailed)
			}
			return
		}
		entry.StoredRound = result.Round
	}
	fragment.IsStored, fragment.StoredRound = true, result.Round
	s.events.traceStored(entry, fragment, result.Round)
	switch {
	case !entry.isStored():
	case s.outbox.renewStaleFragments(entry):
		if entry.AbandonedState != "" {
			s.outbox.finishEntry(entry, entry.AbandonedState)
		}
	case entry.isGroupText():
		s.outcomes.settlePosts(s.conversations.byID[entry.ConversationID])
	default:
		if s.outbox.finishEntry(entry, MessageDelivered); entry.Route.Kind == routeRequest {
			s.sendReminders(entry, result.RecordCount)
		}
	}
}

// sendReminders takes a request whose last acknowledgement gave recordCount.
func (s *writeScheduler) sendReminders(request *outboxEntry, recordCount uint64) {
	conversation := s.conversations.byID[request.ConversationID]
	if channel.CountStoredRecords(recordCount) <= crowdedRecordCount || len(request.SealingKey) == 0 {
		return
	}
	s.outbox.removeEntries(s.outbox.listEntries(conversation, routeReminder)...)
	sent := reminder{reminderVersion, s.profile.MemberKey, franking.Seed{}, request.getCompletionRound(), request.getCompletionRound(), recordCount}
	for _, fragment := range request.Fragments {
		sent.FirstRound = min(sent.FirstRound, fragment.StoredRound)
	}
	for range min(reminderCount, MaxOutboxSize/2-countUnsentEntries(s.outbox.entries)) {
		payload := newContentPayload(franking.Content{Kind: franking.KindControl})
		sent.Seed = franking.Seed(payload.Seed)
		plaintext, _ := binary.Append(nil, binary.BigEndian, sent)             // A fixed-size value always encodes.
		envelope, _ := sealToKey(request.SealingKey, labelReminder, plaintext) // The request was sealed to the same key.
		s.outbox.enqueueEnvelope(conversation, route{Kind: routeReminder, Key: deriveReminderKey(request.Route.Key)}, envelope, payload)
	}
}
