package workload

import (
	"fmt"
	"slices"
	"time"
)

// ActionKind is something that a member does during the load, and undoes later.
type ActionKind string

// An action hits the conversation of a random message. Its member first reads what is waiting, and has one action at a
// time. A message that an action keeps from being sent waits in the generator, and one that it hides has an infinite
// latency.
const (
	// ActionBlock blocks a contact, who may share its groups, and then unblocks it.
	ActionBlock ActionKind = "block"
	// ActionDeleteChat deletes a direct chat, and then accepts the contact's request or adds the contact again.
	ActionDeleteChat ActionKind = "delete_chat"
	// ActionLeave leaves a group, and then joins through a link.
	ActionLeave ActionKind = "leave"
	// ActionRemove is ActionLeave, except that the admin removes the member.
	ActionRemove ActionKind = "remove"
	// ActionRestoreBackup writes a backup, and then restores it over the newer profile.
	ActionRestoreBackup ActionKind = "restore_backup"
	// ActionRestoreFiles copies the profile directory, and then puts that copy back.
	ActionRestoreFiles ActionKind = "restore_files"
)

var actionKinds = []ActionKind{ActionBlock, ActionDeleteChat, ActionLeave, ActionRemove, ActionRestoreBackup, ActionRestoreFiles}

// IsRestore reports whether the kind replaces a profile with an earlier copy.
func (k ActionKind) IsRestore() bool { return k == ActionRestoreBackup || k == ActionRestoreFiles }

// IsRosterChange reports whether the kind takes a member out of a group.
func (k ActionKind) IsRosterChange() bool { return k == ActionLeave || k == ActionRemove }

// Actions describes what members do besides sending and reporting.
type Actions struct {
	// Kinds are used in turn.
	Kinds []ActionKind `toml:"kinds"`
	// Rate is in actions per second, over all slices.
	Rate     float64  `toml:"rate"`
	Duration Duration `toml:"duration"`
}

// Action is one scheduled action. Members are given by their index in Plan.Members.
type Action struct {
	At   time.Duration
	Kind ActionKind
	// Member blocks, deletes, restores, leaves or is removed. Peer is its contact, or the admin of Group.
	Member, Peer int
	// Group is an index in Plan.Groups, or NoGroup.
	Group int
}

// addActions aims each action at the conversation of a random send, so that busy conversations get more.
func (p *planner) addActions() error {
	settings, random := p.Workload.Actions, p.Workload.NewRandom("actions", p.Slice.Index)
	candidates := map[bool][]Send{}
	for _, send := range p.Sends {
		if isPost := send.Group != NoGroup; p.Members[send.Recipient] == PresenceForeground && (!isPost || send.Sender != p.Groups[send.Group][0]) {
			candidates[isPost] = append(candidates[isPost], send)
		}
	}
	for at := range DrawArrivals(random, settings.Rate/float64(p.Slice.Count), 0, p.Workload.SumDurations()-time.Duration(settings.Duration)) {
		kind := settings.Kinds[len(p.Actions)%len(settings.Kinds)]
		sends := candidates[kind.IsRosterChange()]
		if len(sends) == 0 {
			return fmt.Errorf("actions.kinds has %q, but slice %d has no message in a conversation of that kind", kind, p.Slice.Index)
		}
		send := sends[random.IntN(len(sends))]
		action := Action{At: at, Kind: kind, Member: send.Recipient, Peer: send.Sender, Group: send.Group}
		if kind.IsRosterChange() {
			action.Member, action.Peer = send.Sender, p.Groups[send.Group][0]
		}
		p.Actions = append(p.Actions, action)
	}
	return nil
}

// HasAction reports whether member has an action whose kind satisfies isMatch.
func (p *Plan) HasAction(member int, isMatch func(ActionKind) bool) bool {
	return slices.ContainsFunc(p.Actions, func(action Action) bool { return action.Member == member && isMatch(action.Kind) })
}
