package group

import (
	"cmp"
	"slices"

	"hushmarket.example/hush/internal/protocol/hushpb"
)

// Reproposal holds the effects of the discarded changes that the chain has yet to get. They are the arguments of one BuildChange.
type Reproposal struct {
	RemovedKeys        [][32]byte `cbor:",omitempty"`
	Updated            []Member   `cbor:",omitempty"`
	TogglesRestriction bool       `cbor:",omitzero"`
	PinEdits           []PinEdit  `cbor:",omitempty"`
	TimerSeconds       *uint32    `cbor:",omitzero"`
	// ExpelledKeys is the argument of SetExpelledKeys. Each is in RemovedKeys, or not in the roster.
	ExpelledKeys [][32]byte `cbor:",omitempty"`
}

// IsEmpty reports whether no effect is pending.
func (p Reproposal) IsEmpty() bool {
	return len(p.RemovedKeys)+len(p.Updated)+len(p.PinEdits)+len(p.ExpelledKeys) == 0 && !p.TogglesRestriction && p.TimerSeconds == nil
}

// FindReproposal considers each discarded change whose author is an admin of the tip, or was one of the chain when a mailbox
// stored the change. Of those, the newest decides for each member. An effect ends once the chain has had it, or has overruled it.
// A change without a proven round may be the replay of one that lost a race. Only its removals count, and from its fork point.
func (r *Resolution) FindReproposal() (pending Reproposal) {
	tip, isDecided, isRestrictionDecided := r.GetTip(), map[[32]byte]bool{}, false
	if tip.RemovesSelf {
		return pending
	}
	var decidedPins []PinEdit
	isTimerDecided := false
	discarded := slices.Clone(r.Discarded)
	slices.SortStableFunc(discarded, func(a, b *Version) int { return cmp.Compare(a.provenRound, b.provenRound) })
	for _, version := range slices.Backward(discarded) {
		wasAdmin := version.hasSurvivingCopy && r.ListVersionsSince(version.StoredRound)[0].FindRole(version.Author) == RoleAdmin
		if !wasAdmin && tip.FindRole(version.Author) != RoleAdmin {
			continue
		}
		later, isProven := r.ListVersionsSince(version.provenRound), version.provenRound != 0
		removed, updated := version.listTargets()
		if !isProven {
			later, updated = r.Chain[slices.Index(r.Chain, version.FindForkPoint()):], nil
		}
		for _, member := range removed {
			isKept := !slices.ContainsFunc(later, func(other *Version) bool { return other.FindRole(member) == RoleNone })
			if isKept && !isDecided[member.MemberKey] {
				pending.RemovedKeys = append(pending.RemovedKeys, member.MemberKey)
			}
		}
		for _, memberKey := range version.ListExpelledKeys() {
			if !isDecided[memberKey] && (slices.Contains(pending.RemovedKeys, memberKey) || r.lacksExpulsion(version, memberKey)) {
				pending.ExpelledKeys, isDecided[memberKey] = append(pending.ExpelledKeys, memberKey), true
			}
		}
		for _, member := range updated {
			if !isDecided[member.MemberKey] && r.lacksEntry(version, member) {
				pending.Updated = append(pending.Updated, member)
			}
		}
		for _, member := range slices.Concat(removed, updated) {
			isDecided[member.MemberKey] = true
		}
		if isProven {
			for _, edit := range findPinReproposal(version, later) {
				if !slices.ContainsFunc(decidedPins, edit.hasSameTarget) {
					pending.PinEdits = append(pending.PinEdits, edit)
				}
			}
			decidedPins = append(decidedPins, ListPinEdits(version.Parent.Pins, version.Pins)...)
		}
		if isProven && !isTimerDecided && version.Change.TimerSeconds != nil {
			isTimerDecided, pending.TimerSeconds = true, findTimerReproposal(version, later)
		}
		isToggled := version.IsAnnouncementOnly != version.Parent.IsAnnouncementOnly
		if isProven && !isRestrictionDecided && (isToggled || hasNoOtherEffect(version.Change)) {
			isRestrictionDecided = true
			pending.TogglesRestriction = !slices.ContainsFunc(later, func(other *Version) bool {
				return other.IsAnnouncementOnly == version.IsAnnouncementOnly
			})
		}
	}
	return pending.restrictTo(tip.State)
}

// hasNoOtherEffect reports whether the announcement-only flag is all that change can have been proposed for.
func hasNoOtherEffect(change *hushpb.GroupChange) bool {
	return len(change.Roster)+len(change.RemovedMemberKeys) == 0 && change.Pins == nil && change.TimerSeconds == nil &&
		len(change.SealedLinks) == 0
}

// listTargets returns the parent's entries that the change of v removes, and the entries that it adds or updates.
func (v *Version) listTargets() (removed, updated []Member) {
	for _, memberKey := range v.Change.RemovedMemberKeys {
		if index := slices.IndexFunc(v.Parent.Roster, buildRemovalFilter([][]byte{memberKey})); index >= 0 {
			removed = append(removed, v.Parent.Roster[index])
		}
	}
	for entry := range slices.Chunk(v.Change.Roster, rosterEntrySize) {
		member, _ := v.FindMember([32]byte(entry))
		updated = append(updated, member)
	}
	return removed, updated
}

// lacksEntry reports whether the chain has yet to get member, an entry that the change of discarded has added or updated.
func (r *Resolution) lacksEntry(discarded *Version, member Member) bool {
	if discarded.Parent.FindRole(member) != RoleNone {
		return !slices.ContainsFunc(r.ListVersionsSince(discarded.provenRound), func(other *Version) bool {
			role := other.FindRole(member)
			return role == RoleNone || (role == RoleAdmin) == member.IsAdmin
		})
	}
	// If the chain has added the member since the fork, any later removal stands.
	return !slices.ContainsFunc(r.Chain[slices.Index(r.Chain, discarded.FindForkPoint())+1:], func(other *Version) bool {
		return other.FindRole(member) != RoleNone || slices.Contains(other.ListExpelledKeys(), member.MemberKey)
	})
}

// restrictTo drops the effects that tip rules out.
func (p Reproposal) restrictTo(tip *State) (valid Reproposal) {
	roster, pins := tip.Roster, tip.Pins
	for _, edit := range p.PinEdits {
		if edited, ok := edit.Apply(pins); ok {
			pins, valid.PinEdits = edited, append(valid.PinEdits, edit)
		}
	}
	valid.TogglesRestriction, valid.TimerSeconds = p.TogglesRestriction, p.TimerSeconds
	applyEffect := func(entries []byte, removedKeys ...[]byte) bool {
		next, err := updateRoster(roster, entries, removedKeys)
		if err == nil {
			roster = next
		}
		return err == nil
	}
	var postponed []Member // Such an entry may need a removal first, and a removal may need a promotion first.
	for _, member := range p.Updated {
		if slices.Contains(p.RemovedKeys, member.MemberKey) || !applyEffect(encodeRoster([]Member{member})) {
			postponed = append(postponed, member)
		} else {
			valid.Updated = append(valid.Updated, member)
		}
	}
	for _, memberKey := range p.RemovedKeys {
		if applyEffect(nil, memberKey[:]) {
			valid.RemovedKeys = append(valid.RemovedKeys, memberKey)
		}
	}
	for _, member := range postponed {
		if applyEffect(encodeRoster([]Member{member})) {
			valid.Updated = append(valid.Updated, member)
		}
	}
	for _, memberKey := range p.ExpelledKeys {
		if findIndex(roster, memberKey) < 0 {
			valid.ExpelledKeys = append(valid.ExpelledKeys, memberKey)
		}
	}
	return valid
}
