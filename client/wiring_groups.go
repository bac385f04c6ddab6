package client

// groupLayer is the protocol of groups.
type groupLayer struct {
	announcer    groupAnnouncer
	welcomer     groupWelcomer
	forks        groupForks
	postResender groupResender
	outcomes     groupOutcomes
	versions     groupVersions
	intents      groupIntents
	changes      groupChanges
	admissions   groupAdmissions
	joins        groupJoins
	groupChecks  groupChecks
	posts        groupPosts
}

func (l *groupLayer) wireComponents(env *environment, tables *tableLayer, channels *channelLayer, direct *contactLayer) {
	l.announcer = groupAnnouncer{environment: env, outbox: &channels.outbox, composer: &channels.composer}
	l.welcomer = groupWelcomer{
		environment: env, authors: &tables.authors, timeline: &tables.timeline, messages: &tables.messages, requests: &tables.requests,
		outbox: &channels.outbox, composer: &channels.composer, announcer: &l.announcer,
	}
	l.forks = groupForks{
		environment: env, notices: &tables.notices, conversations: &tables.conversations, timeline: &tables.timeline,
		readers: &channels.readers, outbox: &channels.outbox,
	}
	l.postResender = groupResender{
		environment: env, timeline: &tables.timeline, messages: &tables.messages, outbox: &channels.outbox, composer: &channels.composer,
		announcer: &l.announcer, forks: &l.forks,
	}
	l.outcomes = groupOutcomes{
		environment: env, notices: &tables.notices, conversations: &tables.conversations, authors: &tables.authors,
		timeline: &tables.timeline, groupOrder: &channels.groupOrder, outbox: &channels.outbox, welcomer: &l.welcomer,
	}
	l.versions = groupVersions{
		environment: env, conversations: &tables.conversations, authors: &tables.authors, readers: &channels.readers,
		links: &channels.links, groupOrder: &channels.groupOrder, readPolicy: &channels.readPolicy, outbox: &channels.outbox,
		eraser: &channels.eraser, announcer: &l.announcer, welcomer: &l.welcomer, forks: &l.forks, outcomes: &l.outcomes,
	}
	l.intents = groupIntents{
		environment: env, conversations: &tables.conversations, authors: &tables.authors, timeline: &tables.timeline,
		links: &channels.links, groupOrder: &channels.groupOrder, outbox: &channels.outbox, composer: &channels.composer,
		announcer: &l.announcer, welcomer: &l.welcomer, forks: &l.forks, resender: &l.postResender, outcomes: &l.outcomes, versions: &l.versions,
	}
	l.changes = groupChanges{
		environment: env, notices: &tables.notices, authors: &tables.authors, timeline: &tables.timeline, requests: &tables.requests,
		readers: &channels.readers, groupOrder: &channels.groupOrder, outbox: &channels.outbox, announcer: &l.announcer,
		welcomer: &l.welcomer, forks: &l.forks, resender: &l.postResender, outcomes: &l.outcomes, versions: &l.versions, intents: &l.intents,
		verifier: &channels.verifier,
	}
	l.admissions = groupAdmissions{
		environment: env, conversations: &tables.conversations, authors: &tables.authors, messages: &tables.messages,
		requests: &tables.requests, verifier: &channels.verifier, welcomer: &l.welcomer, forks: &l.forks, intents: &l.intents,
		readers: &channels.readers,
	}
	l.joins = groupJoins{
		environment: env, notices: &tables.notices, conversations: &tables.conversations, authors: &tables.authors,
		timeline: &tables.timeline, messages: &tables.messages, verifier: &channels.verifier, readers: &channels.readers,
		links: &channels.links, groupOrder: &channels.groupOrder, outbox: &channels.outbox, composer: &channels.composer,
		announcer: &l.announcer, forks: &l.forks, resender: &l.postResender, versions: &l.versions, changes: &l.changes,
	}
	l.groupChecks = groupChecks{
		environment: env, conversations: &tables.conversations, readers: &channels.readers, groupOrder: &channels.groupOrder,
		outbox: &channels.outbox, composer: &channels.composer, announcer: &l.announcer, forks: &l.forks, outcomes: &l.outcomes,
		versions: &l.versions, intents: &l.intents, changes: &l.changes,
	}
	l.posts = groupPosts{
		environment: env, conversations: &tables.conversations, authors: &tables.authors, timeline: &tables.timeline,
		messages: &tables.messages, verifier: &channels.verifier, readers: &channels.readers, contactRequests: &direct.contactRequests,
		forks: &l.forks, outcomes: &l.outcomes, changes: &l.changes, reports: &tables.reports,
	}
}
