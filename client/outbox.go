package client

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/onion"
)

// maxBackoffRounds bounds the random delay of a retry.
const maxBackoffRounds = 8

// refusalPauseRounds is the time between the attempts of a flow that a full mailbox shard refuses. Reads get the other slots.
const refusalPauseRounds = 8

// routeKind values are part of the disk format.
type routeKind uint8

const (
	routeContact      routeKind = 1  // The conversation's sending channel.
	routePost         routeKind = 2  // The group's channel at the time of the attempt.
	routeRequest      routeKind = 3  // A link's channel.
	routeWelcome      routeKind = 4  // The channel that a group request named.
	routeChange       routeKind = 5  // The channel of the group version that a change or a departure applies to.
	routeSnapshot     routeKind = 6  // A snapshot's channel.
	routeAnnouncement routeKind = 30 // The channel of the group version that an announcement's proof is for.
	routeCheck        routeKind = 31 // The channel on which a group's admin receives version checks.
	routeNotice       routeKind = 36 // The channel of the posts of the version that a change applies to.
	routeReminder     routeKind = 37 // The channel of a link's reminders.
	routeFork         routeKind = 35 // The fork channel of a group's version.
)

// route says where an envelope goes.
type route struct {
	Kind routeKind
	// Key is unused for routePost, and BucketValue for the routes of the broadcast index.
	Key         channel.Key
	BucketValue uint32
}

// outboxEntry is an envelope that is not yet stored in its mailbox (I7).
type outboxEntry struct {
	Number         uint64
	ConversationID identifier
	// MessageID is set for a text, which can fail. Any other envelope is sent again after an invalid trailer.
	MessageID identifier
	Route     route
	// Seed and Content frank the head fragment. They are empty for a control message.
	Seed      franking.Seed
	Content   []byte
	Fragments []*outboxFragment
	// StoredRound is the round that stored the head fragment.
	StoredRound uint64
	// Deadline is set on a group's text once its author has lost the right to post.
	Deadline *postDeadline `cbor:",omitzero"`
	// AbandonedState, if set, ends all writes. The text gets that state if a query finds a fragment absent.
	AbandonedState MessageState `cbor:",omitzero"`
	// IsResend marks an envelope that the servers had stored and then lost. It has no MessageID.
	IsResend bool `cbor:",omitzero"`
	// IsAnnouncement marks a text that carries this member's name and its proof for the group's current version.
	IsAnnouncement bool `cbor:",omitzero"`
	// SealingKey is that of a request's link.
	SealingKey []byte `cbor:",omitempty"`

	readyRound uint64
	// refusedRound is 0, or the round of the last attempt since a refusal that no acknowledgement has followed.
	refusedRound uint64
	isRemoved    bool
	// message is nil, or equals the stored record of MessageID. Only updateMessage changes that
	// record while the entry exists.
	message *messageRecord
}

func (e *outboxEntry) getKey() []byte { return tableOutbox.buildKey(encodeUint64(e.Number)) }

type outboxFragment struct {
	Fragment channel.Fragment
	// AttemptRound is the round of the newest attempt, or 0 if every attempt is known to have failed.
	// It is durable before the attempt is sent. Mailbox and Generation, which determine the address
	// and the write ID, change only while it is 0, so the fragment is stored at most once.
	AttemptRound uint64
	Mailbox      channel.Mailbox
	Generation   uint8
	ReceiptCount int
	// StoredRound is valid while IsStored.
	IsStored    bool
	StoredRound uint64 `cbor:",omitzero"`

	isInFlight bool
	retryRound uint64
}

func (c *Client) checkOutboxSpace() error {
	if len(c.outbox) >= MaxOutboxSize {
		return fmt.Errorf("%w: the outbox holds %d unsent messages", ErrLimitExceeded, len(c.outbox))
	}
	return nil
}

// enqueueEnvelope queues envelope, which carries payload. payload is nil for a snapshot.
func (c *Client) enqueueEnvelope(conversation *conversationRecord, destination route, envelope []byte, payload *hushpb.Payload) *outboxEntry {
	entry := c.enqueueFragments(conversation, destination, channel.Split(envelope, c.network.OnionLayout.RecordBodySize, destination.Kind != routePost))
	entry.Seed, entry.Content = commitPayload(payload)
	return entry
}

func (c *Client) enqueueFragments(conversation *conversationRecord, destination route, fragments []channel.Fragment) *outboxEntry {
	entry := &outboxEntry{ConversationID: conversation.ID, Route: destination, readyRound: c.progress.FilledRound + 1}
	if len(c.outbox) > 0 {
		entry.Number = c.outbox[len(c.outbox)-1].Number + 1
	}
	for _, fragment := range fragments {
		entry.Fragments = append(entry.Fragments, &outboxFragment{Fragment: fragment})
	}
	c.outbox = append(c.outbox, entry)
	c.saveRecord(entry)
	return entry
}

// listEntries returns the conversation's entries, or only those on the given routes.
func (c *Client) listEntries(conversation *conversationRecord, kinds ...routeKind) (entries []*outboxEntry) {
	for _, entry := range c.outbox {
		if entry.ConversationID == conversation.ID && (len(kinds) == 0 || slices.Contains(kinds, entry.Route.Kind)) {
			entries = append(entries, entry)
		}
	}
	return entries
}

func (c *Client) removeEntries(entries ...*outboxEntry) {
	for _, entry := range entries {
		entry.isRemoved = true
		c.deleteRecord(entry)
	}
	c.outbox = slices.DeleteFunc(c.outbox, func(entry *outboxEntry) bool { return entry.isRemoved })
}

func (c *Client) appendWriteFlows(flows []flow) []flow {
	if len(c.outbox) == 0 {
		return flows
	}
	type flowKey struct {
		conversationID identifier
		isBulk         bool
	}
	queues, isUrgent := map[flowKey]*[]*outboxEntry{}, c.isCatchingUp()
	for _, entry := range c.outbox {
		key := flowKey{entry.ConversationID, slices.Contains([]routeKind{routeWelcome, routeSnapshot, routeCheck, routeFork, routeReminder}, entry.Route.Kind)}
		if queues[key] == nil {
			queue, conversation := new([]*outboxEntry), c.conversations[entry.ConversationID]
			queues[key] = queue
			flows = append(flows, flow{key.isBulk, !key.isBulk && (isUrgent || c.isBackground), entry.readyRound, &conversation.servedRound, func(plan *roundPlan) *task {
				return c.startNextFragment(plan, conversation, *queue)
			}})
		}
		*queues[key] = append(*queues[key], entry)
	}
	return flows
}

// startNextFragment returns a write or a query for the first fragment of entries that needs one.
func (c *Client) startNextFragment(plan *roundPlan, conversation *conversationRecord, entries []*outboxEntry) *task {
	for _, entry := range entries {
		if entry.refusedRound != 0 && plan.round < entry.refusedRound+refusalPauseRounds {
			return nil
		}
		for index, fragment := range entry.Fragments {
			if fragment.IsStored || fragment.isInFlight || plan.round < fragment.retryRound || plan.round <= fragment.AttemptRound {
				continue
			}
			mailbox, canWrite := c.findMailbox(conversation, entry, plan.round)
			if fragment.AttemptRound != 0 && (entry.AbandonedState != "" || canWrite && mailbox != fragment.Mailbox) {
				return c.startOperation(plan, entry, fragment, onion.OperationQuery)
			}
			if canWrite {
				fragment.Mailbox = mailbox
				return c.startWrite(plan, entry, index)
			}
		}
	}
	return nil
}

// findMailbox returns the mailbox to which the route of entry leads in round, and false if the write must wait.
func (c *Client) findMailbox(conversation *conversationRecord, entry *outboxEntry, round uint64) (channel.Mailbox, bool) {
	destination := entry.Route
	if c.isUnlogged(conversation) || destination.Kind == routeAnnouncement && !c.isVersionRecent(conversation, round) {
		return channel.Mailbox{}, false
	}
	if destination.Kind == routeChange && c.hasEntry(conversation, routeNotice) {
		return channel.Mailbox{}, false
	}
	if destination.Kind == routePost {
		if !c.canPost(conversation, entry, round) {
			return channel.Mailbox{}, false
		}
		destination.Key = conversation.Group.state.Key
	}
	// A contact who has not yet accepted ignores our hints, and will find daily mailboxes by probing.
	isDaily := destination.Kind != routeContact || conversation.State == ConversationPending
	mailbox := channel.Mailbox{Key: destination.Key, Period: channel.FindPeriod(c.network, round, isDaily)}
	if conversation.Group != nil {
		mailbox.Guard = conversation.Group.findGuard(destination.Key)
	}
	return mailbox, true
}

func (c *Client) startOperation(plan *roundPlan, entry *outboxEntry, fragment *outboxFragment, kind onion.OperationKind) *task {
	if fragment.isInFlight = true; entry.refusedRound != 0 {
		entry.refusedRound = plan.round
	}
	started := &task{handleResult: func(result *onion.Result) { c.finishOperation(entry, fragment, kind, plan.round, result) }}
	operation := &started.slot.Operation
	operation.Kind, operation.Address = kind, fragment.Mailbox.DeriveAddress()
	operation.WriteID, operation.Body = fragment.Mailbox.Seal(fragment.Fragment, fragment.Generation, c.network.OnionLayout.RecordBodySize)
	return started
}

func (c *Client) startWrite(plan *roundPlan, entry *outboxEntry, index int) *task {
	fragment := entry.Fragments[index]
	fragment.AttemptRound = plan.round
	c.saveRecord(entry)

	started := c.startOperation(plan, entry, fragment, onion.OperationWrite)
	started.handleReceipt = func() { c.countReceipt(entry, fragment) }
	started.handleOverdue = func() { c.markRetrying(entry, fragment) }
	if index == 0 {
		started.slot.Seed, started.slot.Content = entry.Seed, entry.Content
	}
	operation := &started.slot.Operation
	switch entry.Route.Kind {
	case routePost, routeChange, routeSnapshot, routeAnnouncement, routeCheck, routeFork:
		operation.Bucket = onion.BucketBroadcast
	case routeReminder:
		operation.Bucket = onion.BucketNone
	default:
		operation.Bucket = directory.BucketOf(entry.Route.BucketValue, plan.keys.BucketBits)
	}
	if mailbox := fragment.Mailbox; mailbox.Guard.IsGuarded {
		secret := mailbox.DeriveSecret()
		if g := c.conversations[entry.ConversationID].Group; mailbox.Guard.Commitment != (onion.GuardCommitment{}) {
			secret, _ = g.state.UnwrapSecret(c.profile.MemberKey, g.AuthorSeed) // proposeChange has checked it.
		}
		operation.Address, operation.Bucket = secret.BuildPreimage(mailbox.DeriveSalt()), onion.BucketGuarded
	}
	ordinal := plan.takeOrdinal(fragment.Mailbox.Key)
	isDaily := fragment.Mailbox.Period == channel.FindPeriod(c.network, plan.round, true)
	operation.Hint = fragment.Mailbox.Key.DeriveHintKey().ComputeHint(plan.round, ordinal, isDaily)

	if c.trace.Attempt != nil && !entry.MessageID.isZero() {
		c.trace.Attempt(Attempt{entry.MessageID.String(), plan.round, index, len(entry.Fragments)})
	}
	return started
}

// finishOperation acts only on the mailbox's answer. A refusal, an abort and a timeout all lead to a retry.
func (c *Client) finishOperation(entry *outboxEntry, fragment *outboxFragment, kind onion.OperationKind, round uint64, result *onion.Result) {
	fragment.isInFlight = false
	switch {
	case entry.isRemoved:
	case result.Kind == onion.ResultStored:
		entry.refusedRound = 0
		c.acknowledgeFragment(entry, fragment, result)
	case result.Kind == onion.ResultRefused:
		entry.refusedRound = max(entry.refusedRound, round)
		c.markRetrying(entry, fragment)
	case result.Kind == onion.ResultAbsent && kind == onion.OperationQuery:
		fragment.AttemptRound = 0
		c.saveRecord(entry)
		if entry.AbandonedState != "" {
			c.finishEntry(entry, entry.AbandonedState)
		}
	default:
		fragment.retryRound = round + 1 + rand.N(uint64(max(min(fragment.ReceiptCount, maxBackoffRounds), 1)))
		c.markRetrying(entry, fragment)
	}
}

// acknowledgeFragment checks the trailer exactly when the recipient does, so both reach the same result.
func (c *Client) acknowledgeFragment(entry *outboxEntry, fragment *outboxFragment, result *onion.Result) {
	c.saveRecord(entry)
	if fragment.Fragment.IsHead && len(entry.Content) > 0 {
		if _, ok := c.verifyTrailer(result.Round, entry.Seed, entry.Content, result.Trailer, c.profile.MemberKey); !ok {
			fragment.AttemptRound = 0
			fragment.Generation++
			if !entry.MessageID.isZero() {
				c.finishEntry(entry, MessageFailed)
			}
			return
		}
		entry.StoredRound = result.Round
	}
	fragment.IsStored, fragment.StoredRound = true, result.Round
	if c.trace.Stored != nil && !entry.MessageID.isZero() {
		c.trace.Stored(Attempt{entry.MessageID.String(), result.Round, slices.Index(entry.Fragments, fragment), len(entry.Fragments)})
	}
	switch {
	case !entry.isStored():
	case c.renewStaleFragments(entry):
		if entry.AbandonedState != "" {
			c.finishEntry(entry, entry.AbandonedState)
		}
	case entry.isGroupText():
		c.settlePosts(c.conversations[entry.ConversationID])
	default:
		if c.finishEntry(entry, MessageDelivered); entry.Route.Kind == routeRequest {
			c.sendReminders(entry, result.RecordCount)
		}
	}
}
