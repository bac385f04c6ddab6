package client

import "hushmarket.example/hush/internal/client/session"

// slotLayer fills the slots of each round, and takes their results.
type slotLayer struct {
	reminders    linkReminders
	reads        readScheduler
	gate         sendGate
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
		readPolicy: &channels.readPolicy, outbox: &channels.outbox, outcomes: &groups.outcomes, gate: &l.gate,
	}
	l.gate = sendGate{
		environment: env, conversations: &tables.conversations, connection: &channels.connection, links: &channels.links,
		groupOrder: &channels.groupOrder, outbox: &channels.outbox, log: &account.log,
		sender: &account.sender, resender: &groups.postResender, recovery: &account.recovery,
	}
	l.tokens = priorityTokens{environment: env, session: s, reports: &tables.reports}
	l.reportSender = reportSender{environment: env, reports: &tables.reports, connection: &channels.connection, tokens: &l.tokens}
	l.scheduler = scheduler{
		environment: env, connection: &channels.connection, log: &account.log, recovery: &account.recovery, rollback: &receiving.rollback,
		groupChecks: &groups.groupChecks, reads: &l.reads, writes: &l.writes, reportSender: &l.reportSender,
	}
}
