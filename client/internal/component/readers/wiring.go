package readers

import (
	"hushmarket.example/hush/client/internal/component/conversations"
	"hushmarket.example/hush/client/internal/environment"
	"hushmarket.example/hush/internal/client/session"
)

// Components holds one of each component of this package. A component uses only those before it.
type Components struct {
	Live  Live
	Table Table
}

// Wire connects c to its dependencies, and precedes every other use.
func (c *Components) Wire(env *environment.Environment, clientSession *session.Session, conversations *conversations.Components) {
	c.Live = Live{Environment: env, session: clientSession}
	c.Table = Table{Environment: env, conversations: &conversations.Table, live: &c.Live}
}
