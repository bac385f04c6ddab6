package client

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"hushmarket.example/hush/internal/testutil"
)

// This file has the model's actions and checks for a group's description, pins and shared links.

func init() {
	pins := map[string]int{"describe": 3, "togglePin": 7}
	links := map[string]int{"joinShared": 10, "revokeLinks": 1, "leave": 6}
	for name, base := range map[string]string{"Members": "members", "Losses": "groupRollbacks", "Restores": "groupRestores"} {
		addModelMix("groupTools"+name, base, pins, links)
	}
}

// addModelMix adds a mix with the actions of the mix base, and those of weights.
func addModelMix(name, base string, weights ...map[string]int) {
	modelMixes[name] = map[string]int{}
	for _, part := range append([]map[string]int{modelMixes[base]}, weights...) {
		for kind, weight := range part {
			modelMixes[name][kind] = weight
		}
	}
}

func (w *modelWorld) describeGroup(admin *member, parameter int) {
	text := []string{"", fmt.Sprint("d", len(w.transcript)), fmt.Sprint("d", len(w.transcript), strings.Repeat(" ", 900))}[parameter%3]
	w.recordCall(admin.SetGroupDescription(w.oracle.groupID, text), "%v sets the description %.5q", getModelName(admin), text)
}

func (w *modelWorld) togglePin(admin *member, parameter int) {
	groupID := w.oracle.groupID
	if pins, _ := admin.GetGroupPins(groupID); len(pins.Posts) > 0 && parameter%3 == 0 {
		w.recordCall(admin.UnpinMessage(groupID, pins.Posts[parameter%len(pins.Posts)].MessageID), "%v unpins a post", getModelName(admin))
	} else if posts, _ := admin.ListMessages(groupID, Page{}); len(posts) > 0 {
		post := posts[parameter%len(posts)]
		if err := admin.PinMessage(post.ID); !errors.Is(err, ErrLimitExceeded) {
			w.recordCall(err, "%v pins %s", getModelName(admin), strings.TrimSpace(post.Text))
		}
	}
}

// checkPins requires that settled members have the same pins, and each text that its author, a member, shows.
func (o *modelOracle) checkPins() {
	listPins := func(m *member) []Pin {
		pins, _ := m.GetGroupPins(o.groupID) // A member outside the group sees none.
		if pins.Description != nil {
			return append(pins.Posts, *pins.Description)
		}
		return pins.Posts
	}
	for _, author := range o.network.members {
		for _, viewer := range o.network.members {
			if viewer == author || !o.isInRoster(author, viewer) {
				continue
			}
			expected, actual := listPins(author), listPins(viewer)
			if len(expected) != len(actual) {
				reportModelViolation("split_pins", "%s has %d pins, and %s has %d", getModelName(author), len(expected),
					getModelName(viewer), len(actual))
			}
			for index, pin := range expected {
				isOwed := pin.Author == author.GetProfile().Member && pin.Message != nil && pin.Message.State == MessageDelivered &&
					!isModelBlocking(viewer, author)
				shown := actual[index]
				if shown.MessageID != pin.MessageID || isOwed && (shown.Message == nil ||
					formatShownText(*shown.Message) != formatShownText(*pin.Message)) { // The copy of a poll is a text.
					reportModelViolation("missing_pin", "%s sees the pins %q, and their author %s sees %q", getModelName(viewer),
						viewer.describePins(o.groupID), getModelName(author), author.describePins(o.groupID))
				}
			}
		}
	}
}

func listModelSharedLinks(m *member) []Link {
	return slices.DeleteFunc(testutil.RequireValue(m.ListLinks()), func(link Link) bool { return !link.IsShared })
}

// joinThroughSharedLink uses one of the links that admin lists, or a new one.
func (w *modelWorld) joinThroughSharedLink(joiner, admin *member, parameter int) {
	links := listModelSharedLinks(admin)
	if len(links) == 0 || len(links) < 3 && parameter%4 == 0 {
		link, err := admin.CreateLink(LinkOptions{GroupID: w.oracle.groupID, IsShared: true, AdmissionLimit: parameter % 3})
		if !w.recordCall(err, "%v makes a shared link that admits %d", getModelName(admin), parameter%3) {
			return
		}
		links = []Link{link}
	}
	if w.recordCall(getError(joiner.JoinGroup(links[parameter%len(links)].Code, "", "")), "%v asks through a shared link of %v",
		getModelName(joiner), getModelName(admin)) {
		w.oracle.recordMembershipChange(joiner)
	}
}

// checkSharedLinks requires that exactly the settled admins list shared links, and that those are the same and within their limits.
func (o *modelOracle) checkSharedLinks() {
	var expected []string
	hasAdmin := false
	for _, m := range o.network.members {
		var links []string
		for _, link := range listModelSharedLinks(m) {
			if links = append(links, fmt.Sprint(link.ID, ":", link.AdmittedCount)); link.AdmittedCount > link.AdmissionLimit {
				reportModelViolation("excess_admission", "a link with the limit %d has admitted %d", link.AdmissionLimit, link.AdmittedCount)
			}
		}
		slices.Sort(links)
		isAdmin := findModelConversation(m, o.groupID).IsAdmin
		if !isAdmin && len(links) > 0 || isAdmin && hasAdmin && !slices.Equal(links, expected) {
			reportModelViolation("split_links", "%s (admin: %t) lists %q, and another admin %q", getModelName(m), isAdmin, links, expected)
		}
		if isAdmin {
			expected, hasAdmin = links, true
		}
	}
}
