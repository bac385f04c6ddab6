package client

// receiveLayer turns indexes and records into envelopes for the layers below.
type receiveLayer struct {
	dispatcher   envelopeDispatcher
	assembler    envelopeAssembler
	consumer     recordConsumer
	rollback     rollbackDetector
	liveReceiver liveReceiver
	index        indexFollower
}

func (l *receiveLayer) wireComponents(env *environment, tables *tableLayer, channels *channelLayer, direct *contactLayer, groups *groupLayer, account *accountLayer) {
	l.dispatcher = envelopeDispatcher{
		conversations: &tables.conversations, links: &channels.links, direct: &direct.direct,
		changes: &groups.changes, admissions: &groups.admissions, joins: &groups.joins, posts: &groups.posts, inbox: &account.inbox, recovery: &account.recovery,
	}
	l.assembler = envelopeAssembler{
		environment: env, conversations: &tables.conversations, messages: &tables.messages, readers: &channels.readers,
		posts: &groups.posts, dispatcher: &l.dispatcher,
	}
	l.consumer = recordConsumer{
		environment: env, conversations: &tables.conversations, messages: &tables.messages, connection: &channels.connection,
		readers: &channels.readers, groupOrder: &channels.groupOrder, readPolicy: &channels.readPolicy, outcomes: &groups.outcomes,
		changes: &groups.changes, assembler: &l.assembler,
	}
	l.rollback = rollbackDetector{
		environment: env, notices: &tables.notices, conversations: &tables.conversations, readers: &channels.readers, outbox: &channels.outbox,
		postResender: &groups.postResender, groupChecks: &groups.groupChecks, log: &account.log, reports: &tables.reports,
		resends: &tables.resends,
	}
	l.liveReceiver = liveReceiver{
		environment: env, live: &channels.live, readers: &channels.readers, readPolicy: &channels.readPolicy, consumer: &l.consumer,
		rollback: &l.rollback,
	}
	l.index = indexFollower{
		environment: env, notices: &tables.notices, conversations: &tables.conversations, connection: &channels.connection,
		live: &channels.live, readers: &channels.readers, readPolicy: &channels.readPolicy, contacts: &direct.contacts,
		versions: &groups.versions, groupChecks: &groups.groupChecks, consumer: &l.consumer, rollback: &l.rollback,
	}
}
