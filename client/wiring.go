package client

import (
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/internal/protocol/directory"
)

// The wiring files are the client's architecture. Each component has one job, and its struct lists the components that it
// uses. Those precede it in its layer, or are in an earlier layer, so the dependencies have no cycle.
// The one call upward is that of entryObserver.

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
	account   accountTable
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
