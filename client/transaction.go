package client

import "hushmarket.example/hush/client/internal/schema"

// transactionHooks adds the components' steps to every transaction.
type transactionHooks struct{ client *Client }

// isWired is false during the transactions that precede Client.createSession.
func (h transactionHooks) isWired() bool { return h.client.env.Network != nil }

func (h transactionHooks) BeginTransaction() {
	if c := h.client; h.isWired() {
		c.corrector.AdvanceTime()
		c.messages.DeleteExpiredMessages(func(message *schema.Message) bool {
			return c.readpolicy.Policy.MayHoldTimerWithdrawal(message) || c.messages.ExtendTimerForUnseenContent(message)
		})
	}
}

func (h transactionHooks) PrepareCommit() {
	if c := h.client; h.isWired() {
		c.accountsync.Applier.ResumeReplay()
		if c.env.DB.HasDirtyRecords() || c.env.DB.HasWrites() {
			c.gate.ApplyVerdicts()
		}
		c.accountsync.Applier.FinishTransaction()
		c.files.EraseReleasedFiles()
		c.env.Clock.StoreProgress()
	}
}

func (h transactionHooks) EndTransaction(isCommitted bool) {
	c := h.client
	if isCommitted && h.isWired() {
		c.status.publishStatus()
	}
	c.publisher.endTransaction(isCommitted)
}

func (h transactionHooks) HandleStop() {
	c := h.client
	if c.env.Connection.CancelRun != nil {
		c.env.Connection.CancelRun()
	}
	c.publisher.closeSubscribers()
}
