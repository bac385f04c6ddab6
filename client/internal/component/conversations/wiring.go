package conversations

import (
	"hushmarket.example/hush/client/internal/environment"
	"hushmarket.example/hush/client/internal/schema"
)

// Components holds one of each component of this package. A component uses only those before it.
type Components struct {
	Notices  Notices
	Table    Table
	Authors  Authors
	Timeline Timeline
}

// Wire connects c to its dependencies, and precedes every other use.
func (c *Components) Wire(env *environment.Environment) {
	c.Notices = Notices{Environment: env}
	c.Table = Table{Environment: env, ByID: map[schema.ID]*schema.Conversation{}}
	c.Authors = Authors{Environment: env, conversations: &c.Table}
	c.Timeline = Timeline{Environment: env, notices: &c.Notices, conversations: &c.Table, authors: &c.Authors}
}
