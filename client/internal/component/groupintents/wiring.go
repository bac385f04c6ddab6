package groupintents

import (
	"hushmarket.example/hush/client/internal/component/composer"
	"hushmarket.example/hush/client/internal/component/conversations"
	"hushmarket.example/hush/client/internal/component/eraser"
	"hushmarket.example/hush/client/internal/component/groupannounce"
	"hushmarket.example/hush/client/internal/component/grouprepair"
	"hushmarket.example/hush/client/internal/component/links"
	"hushmarket.example/hush/client/internal/component/outbox"
	"hushmarket.example/hush/client/internal/component/readers"
	"hushmarket.example/hush/client/internal/component/readpolicy"
	"hushmarket.example/hush/client/internal/environment"
)

// Components holds one of each component of this package. A component uses only those before it.
type Components struct {
	Outcomes Outcomes
	Versions Versions
	Intents  Intents
}

// Wire connects c to its dependencies, and precedes every other use.
func (c *Components) Wire(
	env *environment.Environment, conversations *conversations.Components, readers *readers.Components, links *links.Table,
	readpolicy *readpolicy.Components, outbox *outbox.Outbox, composer *composer.Composer, eraser *eraser.Eraser,
	groupannounce *groupannounce.Components, grouprepair *grouprepair.Components,
) {
	c.Outcomes = Outcomes{
		Environment: env, notices: &conversations.Notices, conversations: &conversations.Table, authors: &conversations.Authors,
		timeline: &conversations.Timeline, groupOrder: &readpolicy.GroupOrder, outbox: outbox, welcomer: &groupannounce.Welcomer,
		pins: &groupannounce.Pins,
	}
	c.Versions = Versions{
		Environment: env, conversations: &conversations.Table, authors: &conversations.Authors, readers: &readers.Table, links: links,
		groupOrder: &readpolicy.GroupOrder, readPolicy: &readpolicy.Policy, outbox: outbox, eraser: eraser,
		announcer: &groupannounce.Announcer, welcomer: &groupannounce.Welcomer, forks: &grouprepair.Forks, outcomes: &c.Outcomes,
		pins: &groupannounce.Pins,
	}
	c.Intents = Intents{
		Environment: env, conversations: &conversations.Table, authors: &conversations.Authors, timeline: &conversations.Timeline, links: links,
		groupOrder: &readpolicy.GroupOrder, outbox: outbox, composer: composer, announcer: &groupannounce.Announcer,
		welcomer: &groupannounce.Welcomer, forks: &grouprepair.Forks, retransmitter: &grouprepair.Retransmitter,
		outcomes: &c.Outcomes, versions: &c.Versions, readers: &readers.Table, pins: &groupannounce.Pins,
	}
}
