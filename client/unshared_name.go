package client

// isGroupNameUnshared reports whether no admin would tell a new member the name of an active group.
// Only the admin who chose a name sends it, since it is reportable against its sender (I2).
func (c *Client) isGroupNameUnshared(conversation *conversationRecord) bool {
	if conversation.DisplayNameID.isZero() {
		return conversation.DisplayName == ""
	}
	name := c.findMessage(conversation.DisplayNameID)
	if name == nil {
		return true
	}
	author, _ := conversation.Group.state.FindMember(name.Author)
	return !author.IsAdmin
}
