package client

import (
	"cmp"
	"fmt"
	"slices"

	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

func (g *groupRecord) getRoster() []group.Member { return g.state.Roster }

// listRemovableMembers returns the roster, followed by the entries of this admin's pending additions.
func (g *groupRecord) listRemovableMembers() []group.Member {
	members := slices.Clone(g.state.Roster)
	for _, i := range g.Intents {
		if i.Kind == intentAdd {
			members = append(members, i.Member)
		}
	}
	return members
}

// Each of these functions checks an admin's or a member's action, and records it as an intent.

func (gi *groupIntents) removeGroupMember(conversation *conversationRecord, entry group.Member) error {
	if entry.MemberKey == gi.profile.MemberKey {
		return fmt.Errorf("%w: leave the group instead of removing yourself", ErrNotAllowed)
	}
	g := conversation.Group
	if index := slices.IndexFunc(g.Intents, func(i intent) bool { return i.Kind == intentAdd && i.Member.MemberKey == entry.MemberKey }); index >= 0 {
		gi.welcomer.sendRefusal(conversation, entry.MemberKey, g.Intents[index].WelcomeRoute, hushpb.GroupRefusal_GROUP_REFUSAL_UNABLE)
		g.Intents = slices.Delete(g.Intents, index, index+1)
	}
	gi.addIntent(conversation, intent{Kind: intentRemove, Member: entry})
	return nil
}

func (gi *groupIntents) setGroupAdmin(conversation *conversationRecord, entry group.Member, isAdmin bool) error {
	if entry.MemberKey == gi.profile.MemberKey && !isAdmin && !gi.profile.hasOtherAdmin(conversation) {
		return errOnlyAdmin
	}
	entry.IsAdmin = isAdmin
	gi.addIntent(conversation, intent{Kind: intentSetAdmin, Member: entry})
	return nil
}

func (gi *groupIntents) renameGroup(groupID, name string) error {
	name, nameErr := normalizeName(name)
	conversation, err := gi.conversations.getAdministeredGroup(groupID)
	if err := cmp.Or(err, nameErr, gi.outbox.checkSpace()); err != nil {
		return err
	}
	gi.outbox.removeEntries(slices.DeleteFunc(gi.outbox.listEntries(conversation, routePost), func(entry *outboxEntry) bool {
		content, _ := franking.ParseContent(entry.Content)
		return content.Kind != franking.KindGroupName // A replaced name must not leave.
	})...)
	gi.addIntent(conversation, intent{Kind: intentRename, Name: name})
	return nil
}

func (gi *groupIntents) leaveGroup(groupID string) error {
	conversation, err := gi.conversations.getActiveGroup(groupID)
	if err = cmp.Or(err, gi.outbox.checkSpace()); err != nil {
		return err
	}
	g := conversation.Group
	if slices.ContainsFunc(g.Intents, func(i intent) bool { return i.Kind != intentLeave && i.Kind != intentWelcome }) {
		return fmt.Errorf("%w: your changes to the group have not yet taken effect", ErrNotAllowed)
	}
	if gi.profile.isAdmin(conversation) && len(g.listMembers()) > 1 && !gi.profile.hasOtherAdmin(conversation) {
		return errOnlyAdmin
	}
	gi.addIntent(conversation, intent{Kind: intentLeave})
	return nil
}

var errOnlyAdmin = fmt.Errorf("%w: you are the group's only admin; make another member an admin first", ErrNotAllowed)
