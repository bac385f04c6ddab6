package grouprepair

import (
	"hushmarket.example/hush/client/internal/component/composer"
	"hushmarket.example/hush/client/internal/component/conversations"
	"hushmarket.example/hush/client/internal/component/groupannounce"
	"hushmarket.example/hush/client/internal/component/messages"
	"hushmarket.example/hush/client/internal/component/outbox"
	"hushmarket.example/hush/client/internal/component/readers"
	"hushmarket.example/hush/client/internal/environment"
)

// Components holds one of each component of this package. A component uses only those before it.
type Components struct {
	Forks         Forks
	Retransmitter Retransmitter
}

// Wire connects c to its dependencies, and precedes every other use.
func (c *Components) Wire(
	env *environment.Environment, conversations *conversations.Components, messages *messages.Table,
	readers *readers.Components, outbox *outbox.Outbox, composer *composer.Composer, groupannounce *groupannounce.Components,
) {
	c.Forks = Forks{
		Environment: env, notices: &conversations.Notices, conversations: &conversations.Table, timeline: &conversations.Timeline,
		readers: &readers.Table, outbox: outbox, messages: messages, live: &readers.Live,
	}
	c.Retransmitter = Retransmitter{
		Environment: env, timeline: &conversations.Timeline, messages: messages, outbox: outbox, composer: composer,
		announcer: &groupannounce.Announcer, pins: &groupannounce.Pins, forks: &c.Forks,
	}
}
