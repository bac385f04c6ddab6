package readpolicy

import (
	"hushmarket.example/hush/client/internal/component/conversations"
	"hushmarket.example/hush/client/internal/component/links"
	"hushmarket.example/hush/client/internal/component/readers"
	"hushmarket.example/hush/client/internal/component/requests"
	"hushmarket.example/hush/client/internal/component/resends"
	"hushmarket.example/hush/client/internal/environment"
)

// Components holds one of each component of this package. A component uses only those before it.
type Components struct {
	GroupOrder GroupOrder
	Policy     Policy
}

// Wire connects c to its dependencies, and precedes every other use.
func (c *Components) Wire(
	env *environment.Environment, conversations *conversations.Components, requests *requests.Table,
	resends *resends.Table, readers *readers.Components, links *links.Table,
) {
	c.GroupOrder = GroupOrder{Environment: env, conversations: &conversations.Table, readers: &readers.Table, links: links}
	c.Policy = Policy{
		Environment: env, conversations: &conversations.Table, requests: requests, readers: &readers.Table, links: links, resends: resends,
	}
}
