package client

// wireComponents follows the creation of the session, and precedes every use of a component.
//
// It is the client's architecture: each line is one package of client/internal/component, with the packages that it uses.
// Those precede it, so the dependencies have no cycle. The calls upward are those of environment.EventSink, outbox.EntryObserver and
// environment.AccountTable.ApplyRegister.
func (c *Client) wireComponents() {
	env := &c.env
	env.Wire()
	c.conversations.Wire(env)
	c.files.Wire(env)
	c.messages.Wire(env, &c.conversations, &c.files)
	c.requests.Wire(env, &c.conversations, &c.messages)
	c.resends.Wire(env, &c.conversations)
	c.verifier.Wire(env)
	c.readers.Wire(env, c.session, &c.conversations)
	c.links.Wire(env, &c.conversations, &c.readers)
	c.readpolicy.Wire(env, &c.conversations, &c.requests, &c.resends, &c.readers, &c.links)
	c.outbox.Wire(env, &c.conversations, &c.messages, &c.groupintents.Intents)
	c.composer.Wire(env, &c.outbox)
	c.eraser.Wire(env, &c.conversations, &c.messages, &c.requests, &c.resends, &c.readers, &c.outbox)
	c.reports.Wire(env, c.session, &c.messages)
	c.transfers.Wire(env, c.session, &c.conversations, &c.files, &c.messages, &c.outbox, &c.reports)
	c.contacts.Wire(env, &c.conversations, &c.messages, &c.requests, &c.resends, &c.verifier, &c.readers,
		&c.links, &c.outbox, &c.composer, &c.eraser)
	c.resender.Wire(env, &c.conversations, &c.messages, &c.resends, &c.verifier, &c.readers, &c.outbox, &c.composer, &c.contacts)
	c.groupannounce.Wire(env, &c.conversations, &c.messages, &c.requests, &c.outbox, &c.composer)
	c.grouprepair.Wire(env, &c.conversations, &c.messages, &c.readers, &c.outbox, &c.composer, &c.groupannounce)
	c.groupintents.Wire(env, &c.conversations, &c.readers, &c.links, &c.readpolicy, &c.outbox, &c.composer,
		&c.eraser, &c.groupannounce, &c.grouprepair)
	c.groupchanges.Wire(env, &c.conversations, &c.messages, &c.requests, &c.verifier, &c.readers, &c.readpolicy,
		&c.outbox, &c.composer, &c.reports, &c.contacts, &c.groupannounce, &c.grouprepair, &c.groupintents)
	c.groupjoins.Wire(env, &c.conversations, &c.messages, &c.requests, &c.verifier, &c.readers, &c.links,
		&c.readpolicy, &c.outbox, &c.composer, &c.groupannounce, &c.grouprepair, &c.groupintents, &c.groupchanges)
	c.inbox.Wire(env, &c.conversations, &c.messages, &c.requests, &c.verifier, &c.links, &c.outbox, &c.contacts, &c.groupannounce,
		&c.groupjoins)
	c.accountsync.Wire(env, &c.conversations, &c.messages, &c.requests, &c.resends, &c.readers, &c.links, &c.readpolicy,
		&c.outbox, &c.contacts, &c.groupannounce, &c.groupintents, &c.inbox)
	c.sender.Wire(env, &c.conversations, &c.messages, &c.outbox, &c.composer, &c.contacts, &c.groupannounce, &c.groupintents,
		&c.accountsync, &c.files)
	c.corrector.Wire(env, &c.conversations, &c.messages, &c.outbox, &c.reports, &c.accountsync)
	c.recovery.Wire(env, &c.conversations, &c.messages, &c.resends, &c.readers, &c.links, &c.outbox,
		&c.reports, &c.contacts, &c.resender, &c.groupintents, &c.accountsync, &c.sender, &c.corrector)
	c.rollback.Wire(env, &c.conversations, &c.resends, &c.readers, &c.outbox, &c.reports, &c.grouprepair, &c.groupchanges,
		&c.accountsync, &c.transfers)
	c.receive.Wire(env, &c.conversations, &c.messages, &c.resends, &c.verifier, &c.readers, &c.links,
		&c.readpolicy, &c.contacts, &c.resender, &c.groupintents, &c.groupchanges, &c.groupjoins, &c.inbox, &c.recovery, &c.rollback)
	c.gate.Wire(env, &c.conversations, &c.links, &c.readpolicy, &c.outbox, &c.contacts, &c.groupannounce,
		&c.grouprepair, &c.groupintents, &c.accountsync, &c.sender, &c.recovery, &c.files)
	c.slots.Wire(env, c.session, &c.conversations, &c.requests, &c.verifier, &c.readers, &c.links, &c.readpolicy,
		&c.outbox, &c.reports, &c.grouprepair, &c.groupintents, &c.groupchanges, &c.accountsync, &c.recovery, &c.rollback, &c.receive, &c.gate,
		&c.groupjoins,
		&c.transfers)
	c.wireViews(env)
}
