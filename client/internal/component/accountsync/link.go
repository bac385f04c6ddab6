package accountsync

import (
	"hushmarket.example/hush/client/internal/account"
	"hushmarket.example/hush/client/internal/schema"
)

// applyLink adds, changes or revokes a link. A revoked link stays until the requests before its revocation have been read.
func (a *Applier) applyLink(id schema.ID) (isApplied bool) {
	record := a.Account.Find(id.BuildRegisterKey(account.KindLink))
	value, ok := account.Decode[schema.Link](record)
	link := a.links.ByID[id]
	switch {
	case !ok || value.ID != id:
		return true
	case link != nil:
	case record.IsUnapplied && a.awaitGroup(value.GroupID, record.LoggedRound):
		return false
	case !value.GroupID.IsZero() && a.conversations.ByID[value.GroupID] == nil:
		a.Account.Evict(record.Key)
		return true
	default:
		link = &value
		link.IsPaused = record.IsForeign && a.Profile.Restoration != nil
		a.links.WatchLink(link)
	}
	link.Offer = value.Offer
	if revocations := a.Account.ListSeries(id.BuildRegisterKey(account.KindRevocation)); len(revocations) > 0 {
		link.IsRevoked, link.RevokedRound = true, 0
		if first, _ := account.Decode[account.Revocation](revocations[0]); first.KeepsEarlierRequests {
			link.RevokedRound = max(a.Account.GetRound(revocations[0].Timestamp), 1) - 1
		}
		a.links.SetLinkPaused(link, false)
	}
	a.links.SaveLink(link)
	return true
}
