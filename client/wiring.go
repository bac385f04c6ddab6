package client

import (
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/protocol/directory"
)

// This file is the client's architecture. Each component has one job, and its struct lists the components that it
// uses. Those precede it here, so the dependencies have no cycle. The one call upward is that of entryObserver.

// environment is what almost every component needs: the transaction, the member's identity, and the time.
type environment struct {
	db     database.DB
	events eventPublisher
	trace  Trace
	// network and documents are nil until the session exists, and then constant.
	network   *directory.Network
	documents *directory.Store
	clock     roundClock
	profile   profileRecord
}

// wireComponents follows the creation of the session, and precedes every use of a component.
func (c *Client) wireComponents() {
	env := &c.environment
	c.tableLayer.wireComponents(env)
	c.channelLayer.wireComponents(env, c.session, &c.tableLayer, &c.intents)
	c.contactLayer.wireComponents(env, &c.tableLayer, &c.channelLayer)
	c.groupLayer.wireComponents(env, &c.tableLayer, &c.channelLayer, &c.contactLayer)
	c.accountLayer.wireComponents(env, &c.tableLayer, &c.channelLayer, &c.contactLayer, &c.groupLayer)
	c.receiveLayer.wireComponents(env, &c.tableLayer, &c.channelLayer, &c.contactLayer, &c.groupLayer, &c.accountLayer)
	c.slotLayer.wireComponents(env, c.session, &c.tableLayer, &c.channelLayer, &c.groupLayer, &c.accountLayer, &c.receiveLayer)
	c.viewLayer.wireComponents(env, c.session, &c.tableLayer, &c.channelLayer, &c.contactLayer, &c.accountLayer, &c.receiveLayer, &c.slotLayer)
}

// tableLayer stores what the member has. It uses no channel.
type tableLayer struct {
	notices       noticeTable
	conversations conversationTable
	authors       authorTable
	timeline      timeline
	messages      messageTable
	requests      requestTable
	resends       resendTable
	reportCopies  reportCopies
	reports       reportTable
}

func (l *tableLayer) wireComponents(env *environment) {
	l.notices = noticeTable{environment: env}
	l.conversations = conversationTable{environment: env, byID: map[identifier]*conversationRecord{}}
	l.authors = authorTable{environment: env, conversations: &l.conversations}
	l.timeline = timeline{environment: env, notices: &l.notices, conversations: &l.conversations, authors: &l.authors}
	l.messages = messageTable{environment: env, conversations: &l.conversations, authors: &l.authors, timeline: &l.timeline}
	l.requests = requestTable{environment: env, conversations: &l.conversations, messages: &l.messages}
	l.resends = resendTable{environment: env, notices: &l.notices, conversations: &l.conversations, timeline: &l.timeline}
	l.reportCopies = reportCopies{environment: env}
	l.reports = reportTable{environment: env, messages: &l.messages, copies: &l.reportCopies}
}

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
	l.composer = composer{environment: env, outbox: &l.outbox}
	l.eraser = conversationEraser{
		environment: env, conversations: &tables.conversations, messages: &tables.messages, requests: &tables.requests,
		resends: &tables.resends, readers: &l.readers, outbox: &l.outbox,
	}
}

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
	}
	l.admissions = groupAdmissions{
		environment: env, conversations: &tables.conversations, authors: &tables.authors, messages: &tables.messages,
		requests: &tables.requests, verifier: &channels.verifier, welcomer: &l.welcomer, forks: &l.forks, intents: &l.intents,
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
		conversations: &tables.conversations, links: &channels.links, direct: &direct.direct, forks: &groups.forks,
		changes: &groups.changes, admissions: &groups.admissions, joins: &groups.joins, posts: &groups.posts, inbox: &account.inbox, recovery: &account.recovery,
	}
	l.assembler = envelopeAssembler{
		environment: env, conversations: &tables.conversations, messages: &tables.messages, readers: &channels.readers,
		posts: &groups.posts, dispatcher: &l.dispatcher,
	}
	l.consumer = recordConsumer{
		environment: env, conversations: &tables.conversations, messages: &tables.messages, connection: &channels.connection,
		readers: &channels.readers, groupOrder: &channels.groupOrder, readPolicy: &channels.readPolicy, outcomes: &groups.outcomes,
		posts: &groups.posts, changes: &groups.changes, assembler: &l.assembler,
	}
	l.rollback = rollbackDetector{
		environment: env, notices: &tables.notices, conversations: &tables.conversations, readers: &channels.readers, outbox: &channels.outbox,
		postResender: &groups.postResender, groupChecks: &groups.groupChecks, settings: &account.settings, log: &account.log, reports: &tables.reports,
		resends: &tables.resends, resender: &direct.resender,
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

// slotLayer fills the slots of each round, and takes their results.
type slotLayer struct {
	reminders    linkReminders
	reads        readScheduler
	writes       writeScheduler
	tokens       priorityTokens
	reportSender reportSender
	scheduler    scheduler
}

func (l *slotLayer) wireComponents(env *environment, s *session.Session, tables *tableLayer, channels *channelLayer, groups *groupLayer, account *accountLayer, receiving *receiveLayer) {
	l.reminders = linkReminders{
		environment: env, requests: &tables.requests, verifier: &channels.verifier, readers: &channels.readers, links: &channels.links,
		groupOrder: &channels.groupOrder, readPolicy: &channels.readPolicy, assembler: &receiving.assembler,
	}
	l.reads = readScheduler{
		environment: env, conversations: &tables.conversations, connection: &channels.connection, live: &channels.live,
		readers: &channels.readers, groupOrder: &channels.groupOrder, readPolicy: &channels.readPolicy, outbox: &channels.outbox,
		consumer: &receiving.consumer, reminders: &l.reminders,
	}
	l.writes = writeScheduler{
		environment: env, conversations: &tables.conversations, connection: &channels.connection, verifier: &channels.verifier,
		groupOrder: &channels.groupOrder, readPolicy: &channels.readPolicy, outbox: &channels.outbox, outcomes: &groups.outcomes,
		settings: &account.settings, log: &account.log,
	}
	l.tokens = priorityTokens{environment: env, session: s, reports: &tables.reports}
	l.reportSender = reportSender{environment: env, reports: &tables.reports, connection: &channels.connection, tokens: &l.tokens}
	l.scheduler = scheduler{
		environment: env, connection: &channels.connection, log: &account.log, recovery: &account.recovery, rollback: &receiving.rollback,
		reads: &l.reads, writes: &l.writes, reportSender: &l.reportSender,
	}
}

// viewLayer holds what only the Client uses: the status, the session's settings, and listings.
type viewLayer struct {
	status  statusTracker
	control sessionControl
	views   conversationViews
	pages   historyReader
}

func (l *viewLayer) wireComponents(env *environment, s *session.Session, tables *tableLayer, channels *channelLayer, direct *contactLayer, account *accountLayer, receiving *receiveLayer, slots *slotLayer) {
	l.status = statusTracker{
		environment: env, conversations: &tables.conversations, resends: &tables.resends, reports: &tables.reports,
		connection: &channels.connection, live: &channels.live, readers: &channels.readers, readPolicy: &channels.readPolicy,
		outbox: &channels.outbox, resender: &direct.resender, settings: &account.settings, consumer: &receiving.consumer,
	}
	l.control = sessionControl{
		environment: env, session: s, notices: &tables.notices, conversations: &tables.conversations, connection: &channels.connection,
		live: &channels.live, outbox: &channels.outbox, consumer: &receiving.consumer, rounds: &slots.scheduler.rounds,
	}
	l.views = conversationViews{
		environment: env, conversations: &tables.conversations, authors: &tables.authors, messages: &tables.messages,
		resends: &tables.resends, requests: &tables.requests, timeline: &tables.timeline,
	}
	l.pages = historyReader{
		environment: env, conversations: &tables.conversations, authors: &tables.authors, messages: &tables.messages,
	}
}
