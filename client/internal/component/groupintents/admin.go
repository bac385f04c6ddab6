package groupintents

import (
	"cmp"
	"fmt"
	"slices"

	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/franking"
)

// Each of these functions checks an admin's or a member's action, and records it as an intent.

func (gi *Intents) RemoveGroupMember(conversation *schema.Conversation, entry group.Member) error {
	if entry.MemberKey == gi.Profile.MemberKey {
		return fmt.Errorf("%w: leave the group instead of removing yourself", schema.ErrNotAllowed)
	}
	g := conversation.Group
	if index := slices.IndexFunc(g.Intents,
		func(i schema.Intent) bool { return i.Kind == schema.IntentAdd && i.Member.MemberKey == entry.MemberKey }); index >= 0 {
		gi.welcomer.RefuseAddition(conversation, g.Intents[index])
		g.Intents = slices.Delete(g.Intents, index, index+1)
	}
	gi.AddIntent(conversation, schema.Intent{Kind: schema.IntentRemove, Member: entry})
	return nil
}

func (gi *Intents) SetGroupAdmin(conversation *schema.Conversation, entry group.Member, isAdmin bool) error {
	if entry.MemberKey == gi.Profile.MemberKey && !isAdmin && !gi.Profile.HasOtherAdmin(conversation) {
		return errOnlyAdmin
	}
	entry.IsAdmin = isAdmin
	gi.AddIntent(conversation, schema.Intent{Kind: schema.IntentSetAdmin, Member: entry})
	return nil
}

func (gi *Intents) RenameGroup(groupID, name string) error {
	name, nameErr := schema.NormalizeName(name)
	conversation, err := gi.conversations.GetAdministeredGroup(groupID)
	if err := cmp.Or(err, nameErr, gi.outbox.CheckSpace()); err != nil {
		return err
	}
	gi.outbox.RemoveEntries(slices.DeleteFunc(gi.outbox.ListEntries(conversation, schema.RoutePost), func(entry *schema.OutboxEntry) bool {
		content, _ := franking.ParseContent(entry.Content)
		return content.Kind != franking.KindGroupName // A replaced name must not leave.
	})...)
	gi.AddIntent(conversation, schema.Intent{Kind: schema.IntentRename, Name: name})
	return nil
}

func (gi *Intents) LeaveGroup(groupID string) error {
	conversation, err := gi.conversations.GetActiveGroup(groupID)
	if err = cmp.Or(err, gi.outbox.CheckSpace()); err != nil {
		return err
	}
	g := conversation.Group
	if slices.ContainsFunc(g.Intents, func(i schema.Intent) bool { return i.Kind != schema.IntentLeave && i.Kind != schema.IntentWelcome }) {
		return fmt.Errorf("%w: your changes to the group have not yet taken effect", schema.ErrNotAllowed)
	}
	if gi.Profile.IsAdmin(conversation) && len(g.ListMembers()) > 1 && !gi.Profile.HasOtherAdmin(conversation) {
		return errOnlyAdmin
	}
	gi.AddIntent(conversation, schema.Intent{Kind: schema.IntentLeave})
	return nil
}

var errOnlyAdmin = fmt.Errorf("%w: you are the group's only admin; make another member an admin first", schema.ErrNotAllowed)
