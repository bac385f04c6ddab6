package schema

import "slices"

// HasWithdrawn reports whether this member awaits answers only to requests that it has withdrawn. An admin may have accepted
// one first, so the conversation stays ConversationPending, and the member leaves as soon as it has the roster.
func (g *Group) HasWithdrawn() bool {
	return g.State == nil && g.Joining != nil &&
		!slices.ContainsFunc(g.ListJoinings(), func(joining *Joining) bool { return !joining.IsWithdrawn })
}
