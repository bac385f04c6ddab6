package membercli

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"hushmarket.example/hush/internal/base/textfold"
)

var fingerprintPattern = regexp.MustCompile("^[a-z2-7]{32}$")

// namedMember is a member's fingerprint, with a display name that may be empty.
type namedMember struct{ fingerprint, name string }

func blockMember(i *invocation) error {
	member, err := i.resolveMember(i.arguments[0])
	if err != nil {
		return err
	}
	known, err := i.listKnownMembers()
	if err != nil {
		return err
	}
	fingerprint, err := selectMember(known, member)
	if err != nil {
		return err
	}
	return i.confirmChange(i.SetBlocked(fingerprint, !i.getBool("undo")), "Saved.")
}

// listKnownMembers returns the contacts, the groups' members, the requesters and the blocked members.
func (i *invocation) listKnownMembers() (known []namedMember, _ error) {
	conversations, conversationsErr := i.ListConversations()
	requests, requestsErr := i.ListRequests()
	dismissed, dismissedErr := i.ListDismissedRequests()
	blocked, blockedErr := i.ListBlocked()
	for _, conversation := range conversations {
		if !conversation.IsGroup {
			known = append(known, namedMember{conversation.Member, conversation.DisplayName})
			continue
		}
		members, _ := i.ListGroupMembers(conversation.ID) // Only an active group has a roster.
		for _, member := range members {
			if !member.IsSelf {
				known = append(known, namedMember{member.Member, member.DisplayName})
			}
		}
	}
	for _, request := range requests {
		known = append(known, namedMember{request.Member, request.Name})
	}
	for _, message := range dismissed {
		known = append(known, namedMember{message.Sender, message.SenderName})
	}
	for _, fingerprint := range blocked {
		known = append(known, namedMember{fingerprint: fingerprint})
	}
	return known, cmp.Or(conversationsErr, requestsErr, dismissedErr, blockedErr)
}

// selectMember returns the fingerprint that typed is, or whose unique display name it is. A member can choose a
// display name that reads as a fingerprint, and must thereby neither escape a block nor receive another member's.
func selectMember(known []namedMember, typed string) (string, error) {
	folded := textfold.FoldIdentifier(typed)
	var matches []string
	hasExactMatch := false
	for _, member := range known {
		if member.fingerprint == folded {
			return folded, nil
		}
		if folded != "" && textfold.FoldIdentifier(member.name) == folded {
			matches = append(matches, member.fingerprint)
			hasExactMatch = hasExactMatch || textfold.IsSameName(member.name, typed)
		}
	}
	slices.Sort(matches)
	matches = slices.Compact(matches)
	// 32 letters with spaces or accents are a name. Only 1 fingerprint in 770 has no digit.
	isFingerprint := fingerprintPattern.MatchString(folded) && (strings.ContainsAny(folded, "234567") || strings.EqualFold(folded, strings.TrimSpace(typed)))
	switch {
	case len(matches) == 0 && isFingerprint:
		return folded, nil
	case len(matches) == 0:
		return "", fmt.Errorf("%.40q is neither the name of a known member nor a fingerprint", typed)
	case len(matches) > 1:
		return "", fmt.Errorf("several members are called %.40q, or nearly so; use one of the fingerprints %s", typed, strings.Join(matches, ", "))
	case !hasExactMatch:
		return "", fmt.Errorf("no known member is called %.40q; the name of member %s differs from it in accents or spaces", typed, matches[0])
	case isFingerprint:
		return "", fmt.Errorf("%.40q has the form of a fingerprint, but is the display name of member %s; use that fingerprint", typed, matches[0])
	}
	return matches[0], nil
}
