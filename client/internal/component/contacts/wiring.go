package contacts

import (
	"hushmarket.example/hush/client/internal/component/composer"
	"hushmarket.example/hush/client/internal/component/conversations"
	"hushmarket.example/hush/client/internal/component/eraser"
	"hushmarket.example/hush/client/internal/component/links"
	"hushmarket.example/hush/client/internal/component/messages"
	"hushmarket.example/hush/client/internal/component/outbox"
	"hushmarket.example/hush/client/internal/component/readers"
	"hushmarket.example/hush/client/internal/component/requests"
	"hushmarket.example/hush/client/internal/component/resends"
	"hushmarket.example/hush/client/internal/component/verifier"
	"hushmarket.example/hush/client/internal/environment"
)

// Components holds one of each component of this package. A component uses only those before it.
type Components struct {
	Sync      Sync
	Blocks    Blocks
	Handshake Handshake
}

// Wire connects c to its dependencies, and precedes every other use.
func (c *Components) Wire(
	env *environment.Environment, conversations *conversations.Components, messages *messages.Table, requests *requests.Table,
	resends *resends.Table, verifier *verifier.Verifier, readers *readers.Components, links *links.Table,
	outbox *outbox.Outbox, composer *composer.Composer, eraser *eraser.Eraser,
) {
	c.Sync = Sync{
		Environment: env, conversations: &conversations.Table, timeline: &conversations.Timeline, messages: messages, requests: requests,
		readers: &readers.Table, links: links, outbox: outbox, composer: composer, eraser: eraser, authors: &conversations.Authors,
	}
	c.Blocks = Blocks{Environment: env, conversations: &conversations.Table, resends: resends, outbox: outbox, contacts: &c.Sync}
	c.Handshake = Handshake{
		Environment: env, conversations: &conversations.Table, authors: &conversations.Authors, timeline: &conversations.Timeline,
		messages: messages, requests: requests, verifier: verifier, readers: &readers.Table, links: links,
		outbox: outbox, composer: composer, contacts: &c.Sync,
	}
}
