package client

import (
	"errors"
	"fmt"
	"strings"
)

// This file has the model's actions and checks for a group's description and pins.

func init() {
	pins := map[string]int{"describe": 4, "togglePin": 10}
	for name, base := range map[string]string{"pins": "members", "pinLosses": "groupRollbacks", "pinRestores": "groupRestores"} {
		addModelMix(name, base, pins)
	}
}

// addModelMix adds a mix with the actions of the mix base, and those of weights.
func addModelMix(name, base string, weights map[string]int) {
	modelMixes[name] = map[string]int{}
	for _, part := range []map[string]int{modelMixes[base], weights} {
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
				if shown.MessageID != pin.MessageID || isOwed && (shown.Message == nil || shown.Message.Text != pin.Message.Text) {
					reportModelViolation("missing_pin", "%s sees the pins %q, and their author %s sees %q", getModelName(viewer),
						viewer.describePins(o.groupID), getModelName(author), author.describePins(o.groupID))
				}
			}
		}
	}
}
