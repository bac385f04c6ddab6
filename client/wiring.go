package client

// The wiring files are the client's architecture. Each component has one job, and its struct lists the components that it
// uses. Those precede it in its layer, or are in an earlier layer, so the dependencies have no cycle.
// The calls upward are those of eventSink, entryObserver and accountTable.applyRegister.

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
	c.viewLayer.wireComponents(env, c.session, &c.tableLayer, &c.channelLayer, &c.contactLayer, &c.accountLayer, &c.receiveLayer, &c.slotLayer, &c.publisher)
}
