package client

import (
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/onion"
)

// While a member catches up on a group, live reads deliver posts that its cursor will reach only after the backlog.
// A text whose acceptance cannot depend on that backlog is shown at once. The cursor later reads it as a duplicate.

// maxNewRecordCount bounds newPosts. Further records wait for the cursor.
const maxNewRecordCount = 256

// newPosts holds the live records of one channel that were written after the client came online. It is not stored.
type newPosts struct {
	// heads holds those of the envelopes that have not been judged.
	heads     []headRecord
	fragments map[channel.Digest]newFragment
}

type newFragment struct {
	channel.Fragment
	round uint64
}

// hasOldBacklog reports whether r reads posts, and may have unread ones from before the client came online.
func (c *recordConsumer) hasOldBacklog(r *reader) bool {
	return r.kind == channelGroup && !c.groupOrder.hasReadChannel(c.conversations.byID[r.ownerID], r.key, c.connection.status.SyncRound)
}

// keepNewPost takes a live record that r's cursor of period has been given.
func (c *recordConsumer) keepNewPost(r *reader, period channel.Period, record *onion.Record) {
	if record.Round > c.connection.status.SyncRound && c.hasOldBacklog(r) {
		r.newPosts.addRecord(r.buildMailbox(period), record)
	}
}

func (p *newPosts) addRecord(mailbox channel.Mailbox, record *onion.Record) {
	switch fragment, ok := mailbox.Open(record.WriteID, record.Body); {
	case !ok || len(p.heads)+len(p.fragments) >= maxNewRecordCount:
	case fragment.IsHead:
		p.heads = append(p.heads, headRecord{fragment, record.WriteID, record.Round, record.Trailer})
	default:
		if p.fragments == nil {
			p.fragments = map[channel.Digest]newFragment{}
		}
		p.fragments[fragment.ComputeDigest()] = newFragment{fragment, record.Round}
	}
}

// takeEnvelopes removes and returns the complete envelopes that have no record after lastRound.
func (p *newPosts) takeEnvelopes(lastRound uint64) (envelopes []*receivedEnvelope) {
	p.heads = slices.DeleteFunc(p.heads, func(head headRecord) bool {
		round := head.Round
		data, missing := channel.Assemble(head.Fragment, func(digest channel.Digest) *channel.Fragment {
			held, isFound := p.fragments[digest]
			if !isFound {
				return nil
			}
			round = max(round, held.round)
			return &held.Fragment
		})
		if missing != nil || round > lastRound {
			return false
		}
		envelopes = append(envelopes, &receivedEnvelope{id: deriveIdentifier(data), data: data, head: head, completionRound: round, announcementRound: round, isAhead: true})
		return true
	})
	return envelopes
}

// showNewPosts shows the new texts on r that no unread change precedes. A change's notice may be in the backlog, so
// only the channel of changes can show that. In an unguarded version, that is r itself.
func (c *recordConsumer) showNewPosts(r *reader) {
	if len(r.newPosts.heads)+len(r.newPosts.fragments) == 0 {
		return
	}
	conversation := c.conversations.byID[r.ownerID]
	g := conversation.Group
	if !c.hasOldBacklog(r) || !g.isCurrentChannel(r.key) || g.Removal != nil || c.readPolicy.awaitsLog(r) {
		r.newPosts = newPosts{}
		return
	}
	if c.groupOrder.awaitsRepetition(conversation, c.connection.status.SyncRound, maxBacklogCount) {
		return
	}
	for _, envelope := range r.newPosts.takeEnvelopes(min(c.groupOrder.findUnreadRound(conversation, g.state.GetChangeKey()), c.clock.IndexRound+1)) {
		eventCount := c.events.countEvents()
		if !c.messages.isDuplicate(r.ownerID, envelope) && c.posts.receivePost(conversation, r.key, envelope) {
			c.messages.markReceived(envelope.id)
		}
		c.events.traceRecord(envelope.completionRound, true, eventCount)
	}
}
