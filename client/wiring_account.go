package client

// accountLayer does what spans contacts and groups: answering requests, sending, and recovering an old profile.
type accountLayer struct {
	inbox    requestInbox
	applier  accountApplier
	log      profileLog
	sender   messageSender
	recovery profileRecovery
}

func (l *accountLayer) wireComponents(env *environment, tables *tableLayer, channels *channelLayer, direct *contactLayer, groups *groupLayer) {
	l.inbox = requestInbox{
		environment: env, conversations: &tables.conversations, messages: &tables.messages, requests: &tables.requests,
		links: &channels.links, outbox: &channels.outbox, contacts: &direct.contacts, contactRequests: &direct.contactRequests,
		admissions: &groups.admissions,
	}
	l.applier = accountApplier{
		environment: env, conversations: &tables.conversations, messages: &tables.messages, requests: &tables.requests,
		readers: &channels.readers, links: &channels.links, outbox: &channels.outbox, contacts: &direct.contacts, blocks: &direct.blocks,
		notices: &tables.notices, inbox: &l.inbox, outcomes: &groups.outcomes, versions: &groups.versions, intents: &groups.intents,
	}
	env.account.env, env.account.applyRegister = env, l.applier.applyRegister
	l.log = profileLog{
		environment: env, conversations: &tables.conversations, readers: &channels.readers, outbox: &channels.outbox, applier: &l.applier,
	}
	l.sender = messageSender{
		environment: env, conversations: &tables.conversations, messages: &tables.messages, outbox: &channels.outbox,
		composer: &channels.composer, contacts: &direct.contacts, announcer: &groups.announcer, intents: &groups.intents, log: &l.log,
	}
	l.recovery = profileRecovery{
		environment: env, notices: &tables.notices, conversations: &tables.conversations, timeline: &tables.timeline,
		messages: &tables.messages, resends: &tables.resends, links: &channels.links, outbox: &channels.outbox, contacts: &direct.contacts,
		resender: &direct.resender, applier: &l.applier, log: &l.log, sender: &l.sender,
		readers: &channels.readers, reportCopies: &tables.reportCopies, contactRequests: &direct.contactRequests, intents: &groups.intents,
	}
}
