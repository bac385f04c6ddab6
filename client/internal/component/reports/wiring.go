package reports

import (
	"hushmarket.example/hush/client/internal/component/messages"
	"hushmarket.example/hush/client/internal/environment"
	"hushmarket.example/hush/internal/client/session"
)

// Components holds one of each component of this package. A component uses only those before it.
type Components struct {
	Backups Backups
	Table   Table
	Tokens  Tokens
	Sender  Sender
}

// Wire connects c to its dependencies, and precedes every other use.
func (c *Components) Wire(env *environment.Environment, clientSession *session.Session, messages *messages.Table) {
	c.Backups = Backups{Environment: env}
	c.Table = Table{Environment: env, messages: messages, backups: &c.Backups}
	c.Tokens = Tokens{Environment: env, session: clientSession, reports: &c.Table}
	c.Sender = Sender{Environment: env, reports: &c.Table, tokens: &c.Tokens}
}
