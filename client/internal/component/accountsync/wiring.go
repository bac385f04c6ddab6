package accountsync

import (
	"hushmarket.example/hush/client/internal/component/contacts"
	"hushmarket.example/hush/client/internal/component/conversations"
	"hushmarket.example/hush/client/internal/component/groupannounce"
	"hushmarket.example/hush/client/internal/component/groupintents"
	"hushmarket.example/hush/client/internal/component/inbox"
	"hushmarket.example/hush/client/internal/component/links"
	"hushmarket.example/hush/client/internal/component/messages"
	"hushmarket.example/hush/client/internal/component/outbox"
	"hushmarket.example/hush/client/internal/component/readers"
	"hushmarket.example/hush/client/internal/component/readpolicy"
	"hushmarket.example/hush/client/internal/component/requests"
	"hushmarket.example/hush/client/internal/component/resends"
	"hushmarket.example/hush/client/internal/environment"
)

// Components holds one of each component of this package. A component uses only those before it.
type Components struct {
	Applier Applier
	Log     Log
}

// Wire connects c to its dependencies, and precedes every other use.
func (c *Components) Wire(
	env *environment.Environment, conversations *conversations.Components, messages *messages.Table, requests *requests.Table,
	resends *resends.Table, readers *readers.Components, links *links.Table, readpolicy *readpolicy.Components, outbox *outbox.Outbox,
	contacts *contacts.Components, groupannounce *groupannounce.Components, groupintents *groupintents.Components, inbox *inbox.Inbox,
) {
	c.Applier = Applier{
		Environment: env, conversations: &conversations.Table, messages: messages, requests: requests, readers: &readers.Table, links: links,
		outbox: outbox, contacts: &contacts.Sync, blocks: &contacts.Blocks, notices: &conversations.Notices, inbox: inbox,
		outcomes: &groupintents.Outcomes, versions: &groupintents.Versions, intents: &groupintents.Intents,
		timeline: &conversations.Timeline, authors: &conversations.Authors, groupOrder: &readpolicy.GroupOrder, resends: resends,
		pins: &groupannounce.Pins,
	}
	env.Account.ApplyRegister = c.Applier.applyRegister
	c.Log = Log{Environment: env, conversations: &conversations.Table, readers: &readers.Table, outbox: outbox, applier: &c.Applier}
}
