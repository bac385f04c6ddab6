package client

// accountLayer does what spans contacts and groups: answering requests, sending, and recovering an old profile.
type accountLayer struct {
	inbox         requestInbox
	settings      settingTable
	settingImport settingImporter
	log           profileLog
	sender        messageSender
	recovery      profileRecovery
}

func (l *accountLayer) wireComponents(env *environment, tables *tableLayer, channels *channelLayer, direct *contactLayer, groups *groupLayer) {
	l.inbox = requestInbox{
		environment: env, conversations: &tables.conversations, messages: &tables.messages, requests: &tables.requests,
		links: &channels.links, outbox: &channels.outbox, contacts: &direct.contacts, contactRequests: &direct.contactRequests,
		admissions: &groups.admissions,
	}
	l.settings = settingTable{environment: env, conversations: &tables.conversations, links: &channels.links, requests: &tables.requests}
	l.settingImport = settingImporter{
		environment: env, conversations: &tables.conversations, messages: &tables.messages, requests: &tables.requests,
		readers: &channels.readers, links: &channels.links, contacts: &direct.contacts, blocks: &direct.blocks, outcomes: &groups.outcomes,
		versions: &groups.versions, intents: &groups.intents, settings: &l.settings,
	}
	l.log = profileLog{
		environment: env, conversations: &tables.conversations, readers: &channels.readers, outbox: &channels.outbox,
		settings: &l.settings,
	}
	l.sender = messageSender{
		environment: env, conversations: &tables.conversations, messages: &tables.messages, outbox: &channels.outbox,
		composer: &channels.composer, contacts: &direct.contacts, announcer: &groups.announcer, intents: &groups.intents, log: &l.log,
	}
	l.recovery = profileRecovery{
		environment: env, notices: &tables.notices, conversations: &tables.conversations, timeline: &tables.timeline,
		messages: &tables.messages, resends: &tables.resends, links: &channels.links, outbox: &channels.outbox, contacts: &direct.contacts,
		resender: &direct.resender, settings: &l.settings, settingImport: &l.settingImport, log: &l.log, sender: &l.sender,
		readers: &channels.readers, reportCopies: &tables.reportCopies, contactRequests: &direct.contactRequests, intents: &groups.intents,
	}
}
