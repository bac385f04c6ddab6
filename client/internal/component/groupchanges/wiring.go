package groupchanges

import (
	"hushmarket.example/hush/client/internal/component/composer"
	"hushmarket.example/hush/client/internal/component/contacts"
	"hushmarket.example/hush/client/internal/component/conversations"
	"hushmarket.example/hush/client/internal/component/groupannounce"
	"hushmarket.example/hush/client/internal/component/groupintents"
	"hushmarket.example/hush/client/internal/component/grouprepair"
	"hushmarket.example/hush/client/internal/component/messages"
	"hushmarket.example/hush/client/internal/component/outbox"
	"hushmarket.example/hush/client/internal/component/readers"
	"hushmarket.example/hush/client/internal/component/readpolicy"
	"hushmarket.example/hush/client/internal/component/reports"
	"hushmarket.example/hush/client/internal/component/requests"
	"hushmarket.example/hush/client/internal/component/verifier"
	"hushmarket.example/hush/client/internal/environment"
)

// Components holds one of each component of this package. A component uses only those before it.
type Components struct {
	Changes Changes
	Checks  Checks
	Posts   Posts
}

// Wire connects c to its dependencies, and precedes every other use.
func (c *Components) Wire(
	env *environment.Environment, conversations *conversations.Components, messages *messages.Table, requests *requests.Table,
	verifier *verifier.Verifier, readers *readers.Components, readpolicy *readpolicy.Components, outbox *outbox.Outbox,
	composer *composer.Composer, reports *reports.Components, contacts *contacts.Components, groupannounce *groupannounce.Components,
	grouprepair *grouprepair.Components, groupintents *groupintents.Components,
) {
	c.Changes = Changes{
		Environment: env, notices: &conversations.Notices, authors: &conversations.Authors, timeline: &conversations.Timeline,
		requests: requests, readers: &readers.Table, groupOrder: &readpolicy.GroupOrder, outbox: outbox, announcer: &groupannounce.Announcer,
		welcomer: &groupannounce.Welcomer, forks: &grouprepair.Forks, retransmitter: &grouprepair.Retransmitter,
		outcomes: &groupintents.Outcomes, versions: &groupintents.Versions, intents: &groupintents.Intents,
		verifier: verifier, conversations: &conversations.Table, composer: composer, pins: &groupannounce.Pins, messages: messages,
	}
	c.Checks = Checks{
		Environment: env, conversations: &conversations.Table, readers: &readers.Table, groupOrder: &readpolicy.GroupOrder, outbox: outbox,
		composer: composer, announcer: &groupannounce.Announcer, forks: &grouprepair.Forks, outcomes: &groupintents.Outcomes,
		versions: &groupintents.Versions, intents: &groupintents.Intents, changes: &c.Changes, notices: &conversations.Notices,
	}
	c.Posts = Posts{
		Environment: env, conversations: &conversations.Table, authors: &conversations.Authors, timeline: &conversations.Timeline,
		messages: messages, verifier: verifier, readers: &readers.Table, contactRequests: &contacts.Handshake, forks: &grouprepair.Forks,
		outcomes: &groupintents.Outcomes, changes: &c.Changes, reports: &reports.Table, notices: &conversations.Notices,
	}
}
