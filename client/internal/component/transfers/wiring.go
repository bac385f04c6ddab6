package transfers

import (
	"hushmarket.example/hush/client/internal/component/conversations"
	"hushmarket.example/hush/client/internal/component/files"
	"hushmarket.example/hush/client/internal/component/messages"
	"hushmarket.example/hush/client/internal/component/outbox"
	"hushmarket.example/hush/client/internal/component/reports"
	"hushmarket.example/hush/client/internal/environment"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/client/session"
)

// Components holds one of each component of this package. A component uses only those before it.
type Components struct {
	progress  progressEmitter
	Copies    Copies
	Uploads   Uploads
	Downloads Downloads
}

// Wire connects c to its dependencies, and precedes every other use.
func (c *Components) Wire(
	env *environment.Environment, clientSession *session.Session, conversations *conversations.Components, files *files.Table,
	messages *messages.Table, outbox *outbox.Outbox, reports *reports.Components,
) {
	c.progress = progressEmitter{Environment: env, messages: messages, reports: &reports.Table}
	c.Copies = Copies{Environment: env, files: files, messages: messages, reports: &reports.Table, progress: &c.progress}
	c.Uploads = Uploads{
		Environment: env, session: clientSession, files: files, messages: messages, outbox: outbox, progress: &c.progress, copies: &c.Copies,
	}
	c.Downloads = Downloads{
		Environment: env, conversations: &conversations.Table, files: files, messages: messages, progress: &c.progress, copies: &c.Copies,
		fetches: map[renditionID]*fetch{},
	}
}

// renditionID names one rendition of a file.
type renditionID struct {
	fileID schema.ID
	index  int
}
