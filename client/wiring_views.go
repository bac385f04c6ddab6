package client

import "hushmarket.example/hush/client/internal/environment"

// viewLayer converts what the components hold to the values of the API.
type viewLayer struct {
	presenter presenter
	status    statusTracker
	views     conversationViews
	pages     historyReader
}

func (c *Client) wireViews(env *environment.Environment) {
	c.presenter = presenter{
		Environment: env, conversations: &c.conversations.Table, authors: &c.conversations.Authors, messages: &c.messages, links: &c.links,
		readers: &c.readers.Table, files: &c.files, copies: &c.transfers.Copies, uploads: &c.transfers.Uploads, downloads: &c.transfers.Downloads,
	}
	c.status = statusTracker{
		Environment: env, conversations: &c.conversations.Table, resends: &c.resends, reports: &c.reports.Table, live: &c.readers.Live,
		readers: &c.readers.Table, readPolicy: &c.readpolicy.Policy, outbox: &c.outbox, resender: &c.resender,
		consumer: &c.receive.Consumer, publisher: &c.publisher, copies: &c.reports.Backups, intents: &c.groupintents.Intents,
		admissions: &c.groupjoins.Admissions, uploads: &c.transfers.Uploads,
	}
	c.views = conversationViews{
		Environment: env, conversations: &c.conversations.Table, authors: &c.conversations.Authors, messages: &c.messages,
		readers: &c.readers.Table, resends: &c.resends, requests: &c.requests, timeline: &c.conversations.Timeline, presenter: &c.presenter,
		admissions: &c.groupjoins.Admissions,
	}
	c.pages = historyReader{Environment: env, conversations: &c.conversations.Table, messages: &c.messages, presenter: &c.presenter}
}
