package groupjoins

import (
	"hushmarket.example/hush/client/internal/component/composer"
	"hushmarket.example/hush/client/internal/component/conversations"
	"hushmarket.example/hush/client/internal/component/groupannounce"
	"hushmarket.example/hush/client/internal/component/groupchanges"
	"hushmarket.example/hush/client/internal/component/groupintents"
	"hushmarket.example/hush/client/internal/component/grouprepair"
	"hushmarket.example/hush/client/internal/component/links"
	"hushmarket.example/hush/client/internal/component/messages"
	"hushmarket.example/hush/client/internal/component/outbox"
	"hushmarket.example/hush/client/internal/component/readers"
	"hushmarket.example/hush/client/internal/component/readpolicy"
	"hushmarket.example/hush/client/internal/component/requests"
	"hushmarket.example/hush/client/internal/component/verifier"
	"hushmarket.example/hush/client/internal/environment"
)

// Components holds one of each component of this package. A component uses only those before it.
type Components struct {
	Admissions Admissions
	Joins      Joins
}

// Wire connects c to its dependencies, and precedes every other use.
func (c *Components) Wire(
	env *environment.Environment, conversations *conversations.Components, messages *messages.Table, requests *requests.Table,
	verifier *verifier.Verifier, readers *readers.Components, links *links.Table, readpolicy *readpolicy.Components, outbox *outbox.Outbox,
	composer *composer.Composer, groupannounce *groupannounce.Components, grouprepair *grouprepair.Components,
	groupintents *groupintents.Components, groupchanges *groupchanges.Components,
) {
	c.Admissions = Admissions{
		Environment: env, conversations: &conversations.Table, authors: &conversations.Authors, messages: messages, requests: requests,
		verifier: verifier, welcomer: &groupannounce.Welcomer, forks: &grouprepair.Forks, intents: &groupintents.Intents,
		readers: &readers.Table, timeline: &conversations.Timeline, outcomes: &groupintents.Outcomes, links: links,
		groupOrder: &readpolicy.GroupOrder,
		outbox:     outbox,
	}
	c.Joins = Joins{
		Environment: env, notices: &conversations.Notices, conversations: &conversations.Table, authors: &conversations.Authors,
		timeline: &conversations.Timeline, messages: messages, verifier: verifier, readers: &readers.Table, links: links,
		groupOrder: &readpolicy.GroupOrder, outbox: outbox, composer: composer, announcer: &groupannounce.Announcer, forks: &grouprepair.Forks,
		retransmitter: &grouprepair.Retransmitter, versions: &groupintents.Versions, changes: &groupchanges.Changes,
		intents: &groupintents.Intents,
	}
}
