package membercli

import (
	"errors"
	"fmt"
	"slices"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/base/textfold"
)

const pendingChangeText = "Queued, and not yet in effect. 'hush group log' shows the outcome."

// awaitChanges sends the group's changes of kind, one for each of members or pinned posts, and returns an error for those that failed.
func (i *invocation) awaitChanges(groupID string, kind client.GroupChangeKind, members ...string) (isApplied bool, err error) {
	if err := i.sendQueued(i.Flush); err != nil {
		return false, err
	}
	changes, err := i.ListGroupChanges(groupID)
	appliedCount := 0
	for _, change := range changes {
		switch {
		case change.Kind != kind || !slices.Contains(members, change.Member+change.MessageID):
		case change.State == client.ChangeApplied:
			appliedCount++
		case change.State == client.ChangeFailed:
			err = errors.Join(err, errors.New(formatFailure(change, change.Member)))
		}
	}
	return appliedCount == len(members), err
}

// retryAfterSync calls act. A one-shot command's rosters may be outdated, so it repeats a refused call after going online.
// The refusal stands if that fails.
func (i *invocation) retryAfterSync(act func() error) error {
	err := act()
	if i.goOnline == nil || !errors.Is(err, client.ErrNotAllowed) && !errors.Is(err, client.ErrExists) && !errors.Is(err, client.ErrNotFound) || i.syncBriefly() != nil {
		return err
	}
	return act()
}

// syncBriefly is Sync, for at most oneShotSendTimeout unless the command was given --wait.
func (i *invocation) syncBriefly() error {
	if i.command.Flag("wait") != nil && i.getBool("wait") {
		return i.Sync(i.connectClient())
	}
	ctx, cancel := i.connectBriefly()
	defer cancel()
	return i.Sync(ctx)
}

func (i *invocation) joinGroup(link, localName, note string) (group client.Conversation, err error) {
	err = i.retryAfterSync(func() error {
		group, err = i.JoinGroup(link, localName, note)
		return err
	})
	// A member's request only asks for the current key, and ends if an unread change has removed that member.
	if err == nil && group.State == client.ConversationActive && i.syncBriefly() == nil {
		if current, err := i.FindConversation(group.ID); err == nil && current.State == client.ConversationRemoved {
			return i.JoinGroup(link, localName, note)
		}
	}
	return group, err
}

func createGroupLink(i *invocation, group client.Conversation) error {
	return i.retryAfterSync(func() error { return createLink(i, group) })
}

// confirmGroupChange calls queueChange, and prints message if the change of kind and member has taken effect.
func (i *invocation) confirmGroupChange(queueChange func() error, group client.Conversation, kind client.GroupChangeKind, member, message string) error {
	if err := i.retryAfterSync(queueChange); err != nil {
		return err
	}
	isApplied, err := i.awaitChanges(group.ID, kind, textfold.FoldIdentifier(member))
	if err != nil {
		return err
	}
	if !isApplied {
		return i.printLine(map[string]any{"ok": true, "state": client.ChangePending}, pendingChangeText)
	}
	return i.printLine(map[string]any{"ok": true, "state": client.ChangeApplied}, "%s", message)
}

func acceptGroupRequest(i *invocation) error {
	group, err := i.AcceptRequest(i.arguments[0], "")
	return confirmAcceptance(i, group, err)
}

// confirmAcceptance takes the result of AcceptRequest. For a request to a group, it reports the outcome of the addition.
func confirmAcceptance(i *invocation, group client.Conversation, err error) error {
	if err != nil || !group.IsGroup {
		return confirmConversation(i, group, err, "Accepted")
	}
	request, err := i.GetMessage(i.arguments[0])
	if err != nil {
		return err
	}
	return i.confirmAdditions(group, []string{request.Sender}, "Accepted into: "+formatConversationName(group))
}

// acceptAllGroupRequests leaves out the members whom an admin has removed before, and the requests that have ended or arrived since
// this admin was last online.
func acceptAllGroupRequests(i *invocation, group client.Conversation) error {
	listed, err := i.ListRequests()
	if err != nil {
		return err
	}
	_ = i.syncBriefly() // Without a connection, the client applies the removals and the declines before it writes the change.
	requests, err := i.ListRequests()
	if err != nil {
		return err
	}
	requests = slices.DeleteFunc(requests, func(request client.Request) bool {
		return !slices.ContainsFunc(listed, func(earlier client.Request) bool { return earlier.Member == request.Member })
	})
	var members []string
	for _, request := range requests {
		switch {
		case request.ConversationID != group.ID:
		case request.WasRemoved:
			i.command.PrintErrf("Skipped request %s: an admin removed %s before.\n", request.ID, request.Member)
		default:
			if _, err := i.AcceptRequest(request.ID, ""); err != nil {
				return fmt.Errorf("request %s, after accepting %d others: %w", request.ID, len(members), err)
			}
			members = append(members, request.Member)
		}
	}
	return i.confirmAdditions(group, members, fmt.Sprintf("Accepted into %s: %d", formatConversationName(group), len(members)))
}

// awaitAdditions also accepts the requests of members that have been read meanwhile. Those replace the keys that were added.
func (i *invocation) awaitAdditions(groupID string, members []string) (isApplied bool, err error) {
	if isApplied, err = i.awaitChanges(groupID, client.ChangeAdd, members...); !isApplied || err != nil {
		return isApplied, err
	}
	requests, err := i.ListRequests()
	requests = slices.DeleteFunc(requests, func(request client.Request) bool {
		return request.ConversationID != groupID || request.WasRemoved || !slices.Contains(members, request.Member)
	})
	if err != nil || len(requests) == 0 {
		return true, err
	}
	for _, request := range requests {
		if _, err := i.AcceptRequest(request.ID, ""); err != nil {
			return false, err
		}
	}
	return i.awaitChanges(groupID, client.ChangeAdd, members...)
}

func (i *invocation) confirmAdditions(group client.Conversation, members []string, message string) error {
	isApplied, err := i.awaitAdditions(group.ID, members)
	if err == nil {
		group, err = i.FindConversation(group.ID)
	}
	if err != nil {
		return err
	}
	if group.IsNameUnshared {
		i.command.PrintErrln("New members do not see the group's name, because its author is no longer an admin. Set it again with 'hush group rename'.")
	}
	if !isApplied {
		message = pendingChangeText
	}
	return i.printLine(group, "%s", message)
}

// awaitSharedLink sends a new shared link to the other admins, and fails if the group refuses it.
func (i *invocation) awaitSharedLink(link client.Link) error {
	if err := i.sendQueued(i.Flush); err != nil {
		return err
	}
	links, err := i.ListLinks()
	if err == nil && !slices.ContainsFunc(links, func(listed client.Link) bool { return listed.ID == link.ID }) {
		return errors.New("the link was not made; 'hush group log' shows the cause")
	}
	return err
}

// revokeLink goes online only for a shared link, whose revocation is a change of its group.
func revokeLink(i *invocation) error {
	links, err := i.ListLinks()
	if err != nil {
		return err
	}
	id := textfold.FoldIdentifier(i.arguments[0])
	if index := slices.IndexFunc(links, func(link client.Link) bool { return link.ID == id && link.IsShared }); index >= 0 {
		if err := i.RevokeLink(id); err != nil {
			return err
		}
		return i.confirmRevocation(links[index])
	}
	return i.confirmChange(i.RevokeLink(i.arguments[0]), "Revoked.")
}

// confirmRevocation reports the outcome of the queued revocation of a shared link.
func (i *invocation) confirmRevocation(link client.Link) error {
	if err := i.sendQueued(i.Flush); err != nil {
		return err
	}
	changes, err := i.ListGroupChanges(link.GroupID)
	if err != nil {
		return err
	}
	index := slices.IndexFunc(changes, func(change client.GroupChange) bool { return change.LinkID == link.ID })
	switch {
	case index >= 0 && changes[index].State == client.ChangeFailed:
		return errors.New(formatFailure(changes[index], ""))
	case index < 0 || changes[index].State == client.ChangePending:
		return i.printLine(map[string]any{"ok": true, "state": client.ChangePending}, pendingChangeText)
	}
	return i.printLine(map[string]any{"ok": true, "state": client.ChangeApplied}, "Revoked.")
}
