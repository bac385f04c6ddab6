package client

func (g *groupRecord) hasMember(memberKey [32]byte) bool {
	if g.state == nil {
		return false
	}
	_, isInRoster := g.state.FindMember(memberKey)
	return isInRoster
}
