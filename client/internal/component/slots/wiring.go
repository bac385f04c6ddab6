package slots

import (
	"hushmarket.example/hush/client/internal/component/accountsync"
	"hushmarket.example/hush/client/internal/component/conversations"
	"hushmarket.example/hush/client/internal/component/groupchanges"
	"hushmarket.example/hush/client/internal/component/groupintents"
	"hushmarket.example/hush/client/internal/component/groupjoins"
	"hushmarket.example/hush/client/internal/component/grouprepair"
	"hushmarket.example/hush/client/internal/component/links"
	"hushmarket.example/hush/client/internal/component/outbox"
	"hushmarket.example/hush/client/internal/component/readers"
	"hushmarket.example/hush/client/internal/component/readpolicy"
	"hushmarket.example/hush/client/internal/component/receive"
	"hushmarket.example/hush/client/internal/component/recovery"
	"hushmarket.example/hush/client/internal/component/reports"
	"hushmarket.example/hush/client/internal/component/requests"
	"hushmarket.example/hush/client/internal/component/rollback"
	"hushmarket.example/hush/client/internal/component/sendgate"
	"hushmarket.example/hush/client/internal/component/transfers"
	"hushmarket.example/hush/client/internal/component/verifier"
	"hushmarket.example/hush/client/internal/environment"
	"hushmarket.example/hush/internal/client/session"
)

// Components holds one of each component of this package. A component uses only those before it.
type Components struct {
	reminders linkReminders
	statuses  statusReader
	reads     readScheduler
	Writes    WriteScheduler
	Scheduler Scheduler
	Control   SessionControl
}

// Wire connects c to its dependencies, and precedes every other use.
func (c *Components) Wire(
	env *environment.Environment, clientSession *session.Session, conversations *conversations.Components, requests *requests.Table,
	verifier *verifier.Verifier, readers *readers.Components, links *links.Table, readpolicy *readpolicy.Components, outbox *outbox.Outbox,
	reports *reports.Components, grouprepair *grouprepair.Components, groupintents *groupintents.Components,
	groupchanges *groupchanges.Components, accountsync *accountsync.Components, recovery *recovery.Recovery,
	rollback *rollback.Detector, receive *receive.Components, sendgate *sendgate.Gate,
	groupjoins *groupjoins.Components, transfers *transfers.Components,
) {
	c.reminders = linkReminders{
		Environment: env, requests: requests, verifier: verifier, readers: &readers.Table, links: links,
		groupOrder: &readpolicy.GroupOrder, readPolicy: &readpolicy.Policy, assembler: &receive.Assembler,
	}
	c.statuses = statusReader{Environment: env, outbox: outbox, joins: &groupjoins.Joins}
	c.reads = readScheduler{
		Environment: env, conversations: &conversations.Table, live: &readers.Live, readers: &readers.Table,
		groupOrder: &readpolicy.GroupOrder, readPolicy: &readpolicy.Policy, outbox: outbox, consumer: &receive.Consumer, reminders: &c.reminders,
	}
	c.Writes = WriteScheduler{
		Environment: env, conversations: &conversations.Table, verifier: verifier, readPolicy: &readpolicy.Policy,
		outbox: outbox, outcomes: &groupintents.Outcomes, gate: sendgate, resender: &grouprepair.Retransmitter,
	}
	c.Scheduler = Scheduler{
		Environment: env, log: &accountsync.Log, recovery: recovery, rollback: rollback, groupChecks: &groupchanges.Checks,
		admissions: &groupjoins.Admissions, statuses: &c.statuses, reads: &c.reads, writes: &c.Writes, reportSender: &reports.Sender,
		copies: &transfers.Copies, uploads: &transfers.Uploads, downloads: &transfers.Downloads, expiry: &receive.Expiry,
	}
	c.Control = SessionControl{
		Environment: env, session: clientSession, notices: &conversations.Notices, conversations: &conversations.Table,
		live: &readers.Live, outbox: outbox, consumer: &receive.Consumer, rounds: &c.Scheduler.Rounds, outcomes: &groupintents.Outcomes,
	}
}
