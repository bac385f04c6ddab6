package client

// contactLayer is the protocol between two contacts.
type contactLayer struct {
	contacts        contactSync
	blocks          blockList
	contactRequests contactHandshake
	resender        resender
	direct          directReceiver
}

func (l *contactLayer) wireComponents(env *environment, tables *tableLayer, channels *channelLayer) {
	l.contacts = contactSync{
		environment: env, conversations: &tables.conversations, timeline: &tables.timeline, messages: &tables.messages,
		requests: &tables.requests, readers: &channels.readers, links: &channels.links, outbox: &channels.outbox,
		composer: &channels.composer, eraser: &channels.eraser,
	}
	l.blocks = blockList{environment: env, conversations: &tables.conversations, resends: &tables.resends, outbox: &channels.outbox, contacts: &l.contacts}
	l.contactRequests = contactHandshake{
		environment: env, conversations: &tables.conversations, authors: &tables.authors, timeline: &tables.timeline,
		messages: &tables.messages, requests: &tables.requests, verifier: &channels.verifier, readers: &channels.readers,
		links: &channels.links, outbox: &channels.outbox, composer: &channels.composer, contacts: &l.contacts,
	}
	l.resender = resender{
		environment: env, notices: &tables.notices, conversations: &tables.conversations, timeline: &tables.timeline,
		messages: &tables.messages, resends: &tables.resends, connection: &channels.connection, verifier: &channels.verifier,
		readers: &channels.readers, outbox: &channels.outbox, composer: &channels.composer, contacts: &l.contacts,
	}
	l.direct = directReceiver{
		environment: env, resends: &tables.resends, verifier: &channels.verifier, links: &channels.links, contacts: &l.contacts,
		resender: &l.resender,
	}
}
