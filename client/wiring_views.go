package client

import "hushmarket.example/hush/internal/client/session"

// viewLayer holds what only the Client uses: the status, the session's settings, and listings.
type viewLayer struct {
	presenter presenter
	status    statusTracker
	control   sessionControl
	views     conversationViews
	pages     historyReader
}

func (l *viewLayer) wireComponents(env *environment, s *session.Session, tables *tableLayer, channels *channelLayer, direct *contactLayer, account *accountLayer, receiving *receiveLayer, slots *slotLayer, publisher *eventPublisher) {
	l.presenter = presenter{
		environment: env, conversations: &tables.conversations, authors: &tables.authors, messages: &tables.messages, links: &channels.links,
	}
	l.status = statusTracker{
		environment: env, conversations: &tables.conversations, resends: &tables.resends, reports: &tables.reports,
		connection: &channels.connection, live: &channels.live, readers: &channels.readers, readPolicy: &channels.readPolicy,
		outbox: &channels.outbox, resender: &direct.resender, consumer: &receiving.consumer, publisher: publisher,
	}
	l.control = sessionControl{
		environment: env, session: s, notices: &tables.notices, conversations: &tables.conversations, connection: &channels.connection,
		live: &channels.live, outbox: &channels.outbox, consumer: &receiving.consumer, rounds: &slots.scheduler.rounds,
	}
	l.views = conversationViews{
		environment: env, conversations: &tables.conversations, authors: &tables.authors, messages: &tables.messages,
		resends: &tables.resends, requests: &tables.requests, timeline: &tables.timeline, presenter: &l.presenter,
	}
	l.pages = historyReader{
		environment: env, conversations: &tables.conversations, messages: &tables.messages, presenter: &l.presenter,
	}
}
