package client

// transactionHooks adds the components' steps to every transaction.
type transactionHooks struct{ client *Client }

// isWired is false during the transactions that precede Client.createSession.
func (h transactionHooks) isWired() bool { return h.client.network != nil }

func (h transactionHooks) BeginTransaction() {
	if c := h.client; h.isWired() {
		c.advanceTime()
		c.messages.deleteExpiredMessages(c.readPolicy.mayHoldTimerWithdrawal)
	}
}

func (h transactionHooks) PrepareCommit() {
	if c := h.client; h.isWired() {
		c.applier.resumeReplay()
		if c.db.HasDirtyRecords() || c.db.HasWrites() {
			c.gate.applyVerdicts()
		}
		c.applier.finishTransaction()
		c.clock.storeProgress()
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
	if c.connection.cancelRun != nil {
		c.connection.cancelRun()
	}
	c.publisher.closeSubscribers()
}
