package client

import "hushmarket.example/hush/internal/client/session"

// channelLayer knows which channels are read and what waits to be written, but not what an envelope means.
type channelLayer struct {
	connection connectionState
	verifier   contentVerifier
	live       liveReads
	readers    readerTable
	links      linkTable
	groupOrder groupOrder
	readPolicy readPolicy
	outbox     outbox
	composer   composer
	eraser     conversationEraser
}

func (l *channelLayer) wireComponents(env *environment, s *session.Session, tables *tableLayer, observer entryObserver) {
	l.connection = connectionState{environment: env, status: session.Status{State: session.StateOffline}}
	l.verifier = contentVerifier{environment: env}
	l.live = liveReads{environment: env, session: s, connection: &l.connection}
	l.readers = readerTable{environment: env, conversations: &tables.conversations, live: &l.live}
	l.links = linkTable{
		environment: env, conversations: &tables.conversations, readers: &l.readers, byID: map[identifier]*linkRecord{},
	}
	l.groupOrder = groupOrder{environment: env, conversations: &tables.conversations, connection: &l.connection, readers: &l.readers, links: &l.links}
	l.readPolicy = readPolicy{
		environment: env, conversations: &tables.conversations, requests: &tables.requests, connection: &l.connection, readers: &l.readers,
		links: &l.links, resends: &tables.resends,
	}
	l.outbox = outbox{environment: env, conversations: &tables.conversations, messages: &tables.messages, observer: observer}
	l.outbox.heldConversationIDs = map[identifier]bool{}
	l.composer = composer{environment: env, outbox: &l.outbox}
	l.eraser = conversationEraser{
		environment: env, conversations: &tables.conversations, messages: &tables.messages, requests: &tables.requests,
		resends: &tables.resends, readers: &l.readers, outbox: &l.outbox,
	}
}
