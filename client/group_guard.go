package client

import (
	"slices"

	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/group"
)

// A client of release 1 applies a change but discards its guard, so it would never find the group's mailboxes again,
// even after its upgrade. A group of that release therefore stays unguarded until each member and each waiting
// requester has proved its author key, which only later releases do.

// canGuard reports whether the roster without removedKeys can follow a guard.
func (t *authorTable) canGuard(conversation *conversationRecord, removedKeys [][32]byte) bool {
	state := conversation.Group.state
	return state.IsGuarded() || !slices.ContainsFunc(state.Roster, func(member group.Member) bool {
		return member.MemberKey != t.profile.MemberKey && !slices.Contains(removedKeys, member.MemberKey) && !t.hasProvenKey(conversation, member)
	})
}

func (t *authorTable) hasProvenKey(conversation *conversationRecord, member group.Member) bool {
	return slices.Contains(t.loadAuthor(conversation.ID, member.MemberKey).ProvenKeys, member.AuthorKey)
}

// canGuardNextVersion reports whether this admin's next change, which removes removedKeys, may have a guard.
func (gi *groupIntents) canGuardNextVersion(conversation *conversationRecord, removedKeys [][32]byte) bool {
	return conversation.Group.state.IsGuarded() || gi.authors.canGuard(conversation, removedKeys) && !gi.mayHaveUnprovenRequester(conversation)
}

// mayHaveUnprovenRequester reports whether a request of release 1 is approved, is unanswered, or may be unread.
func (gi *groupIntents) mayHaveUnprovenRequester(conversation *conversationRecord) bool {
	for _, link := range gi.links.byID {
		if round := gi.profile.FirstProofRound; link.GroupID == conversation.ID && (gi.clock.IndexRound < round || gi.links.readers.findLinkReader(link).hasPendingRecord(round)) {
			return true
		}
	}
	requesters := gi.welcomer.listRequesters(conversation)
	for _, i := range conversation.Group.Intents {
		if i.Kind == intentAdd {
			requesters = append(requesters, i.Member)
		}
	}
	return slices.ContainsFunc(requesters, func(requester group.Member) bool { return !gi.authors.hasProvenKey(conversation, requester) })
}

// listRequesters returns the roster entries that the group's unanswered requests ask for.
func (w *groupWelcomer) listRequesters(conversation *conversationRecord) (requesters []group.Member) {
	for _, request := range database.ListValues[requestRecord](&w.db, tableRequests.buildKey(conversation.ID[:])) {
		if message := w.messages.findMessage(request.MessageID); message != nil {
			requesters = append(requesters, group.Member{MemberKey: message.Author, AuthorKey: request.AuthorKey})
		}
	}
	return requesters
}
