package groupannounce

import (
	"hushmarket.example/hush/client/internal/component/composer"
	"hushmarket.example/hush/client/internal/component/conversations"
	"hushmarket.example/hush/client/internal/component/messages"
	"hushmarket.example/hush/client/internal/component/outbox"
	"hushmarket.example/hush/client/internal/component/requests"
	"hushmarket.example/hush/client/internal/environment"
)

// Components holds one of each component of this package. A component uses only those before it.
type Components struct {
	Announcer Announcer
	Welcomer  Welcomer
	Pins      Pins
}

// Wire connects c to its dependencies, and precedes every other use.
func (c *Components) Wire(
	env *environment.Environment, conversations *conversations.Components, messages *messages.Table,
	requests *requests.Table, outbox *outbox.Outbox, composer *composer.Composer,
) {
	c.Announcer = Announcer{Environment: env, outbox: outbox, composer: composer}
	c.Pins = Pins{Environment: env, conversations: &conversations.Table, messages: messages, outbox: outbox, composer: composer}
	c.Welcomer = Welcomer{
		Environment: env, authors: &conversations.Authors, timeline: &conversations.Timeline, messages: messages,
		requests: requests, outbox: outbox, composer: composer, announcer: &c.Announcer,
	}
}
