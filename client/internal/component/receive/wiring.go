package receive

import (
	"hushmarket.example/hush/client/internal/component/contacts"
	"hushmarket.example/hush/client/internal/component/conversations"
	"hushmarket.example/hush/client/internal/component/groupchanges"
	"hushmarket.example/hush/client/internal/component/groupintents"
	"hushmarket.example/hush/client/internal/component/groupjoins"
	"hushmarket.example/hush/client/internal/component/inbox"
	"hushmarket.example/hush/client/internal/component/links"
	"hushmarket.example/hush/client/internal/component/messages"
	"hushmarket.example/hush/client/internal/component/readers"
	"hushmarket.example/hush/client/internal/component/readpolicy"
	"hushmarket.example/hush/client/internal/component/recovery"
	"hushmarket.example/hush/client/internal/component/resender"
	"hushmarket.example/hush/client/internal/component/resends"
	"hushmarket.example/hush/client/internal/component/rollback"
	"hushmarket.example/hush/client/internal/component/verifier"
	"hushmarket.example/hush/client/internal/environment"
)

// Components holds one of each component of this package. A component uses only those before it.
type Components struct {
	Direct       DirectReceiver
	dispatcher   envelopeDispatcher
	Assembler    EnvelopeAssembler
	Consumer     RecordConsumer
	LiveReceiver LiveReceiver
	Expiry       ExpiryDetector
	Index        IndexFollower
}

// Wire connects c to its dependencies, and precedes every other use.
func (c *Components) Wire(
	env *environment.Environment, conversations *conversations.Components, messages *messages.Table, resends *resends.Table,
	verifier *verifier.Verifier, readers *readers.Components, links *links.Table, readpolicy *readpolicy.Components,
	contacts *contacts.Components, resender *resender.Resender, groupintents *groupintents.Components, groupchanges *groupchanges.Components,
	groupjoins *groupjoins.Components, inbox *inbox.Inbox, recovery *recovery.Recovery, rollback *rollback.Detector,
) {
	c.Direct = DirectReceiver{
		Environment: env, resends: resends, verifier: verifier, links: links, contacts: &contacts.Sync,
		resender: resender, timeline: &conversations.Timeline, messages: messages, conversations: &conversations.Table,
	}
	c.dispatcher = envelopeDispatcher{
		conversations: &conversations.Table, links: links, direct: &c.Direct, changes: &groupchanges.Changes,
		admissions: &groupjoins.Admissions, joins: &groupjoins.Joins, posts: &groupchanges.Posts, inbox: inbox, recovery: recovery,
	}
	c.Assembler = EnvelopeAssembler{
		Environment: env, conversations: &conversations.Table, messages: messages, readers: &readers.Table,
		posts: &groupchanges.Posts, dispatcher: &c.dispatcher,
	}
	c.Consumer = RecordConsumer{
		Environment: env, conversations: &conversations.Table, messages: messages, readers: &readers.Table, groupOrder: &readpolicy.GroupOrder,
		readPolicy: &readpolicy.Policy, outcomes: &groupintents.Outcomes, changes: &groupchanges.Changes, assembler: &c.Assembler,
	}
	c.LiveReceiver = LiveReceiver{
		Environment: env, live: &readers.Live, readers: &readers.Table, readPolicy: &readpolicy.Policy, consumer: &c.Consumer, rollback: rollback,
	}
	c.Expiry = ExpiryDetector{
		Environment: env, notices: &conversations.Notices, conversations: &conversations.Table, readers: &readers.Table,
		readPolicy: &readpolicy.Policy, contacts: &contacts.Sync, groupChecks: &groupchanges.Checks,
	}
	c.Index = IndexFollower{
		Environment: env, expiry: &c.Expiry, live: &readers.Live, readers: &readers.Table,
		readPolicy: &readpolicy.Policy, contacts: &contacts.Sync, versions: &groupintents.Versions, groupChecks: &groupchanges.Checks,
		consumer: &c.Consumer, rollback: rollback, changes: &groupchanges.Changes,
		inbox: inbox,
	}
}
