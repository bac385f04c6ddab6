package fault

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func TestSelectNodes(t *testing.T) {
	nodeNames, random := []string{"hop1-1", "hop1-2", "mailbox-1"}, rand.New(rand.NewPCG(1, 2))
	for target, expected := range map[string][]string{
		"all":      {"hop1-1 hop1-2 mailbox-1"},
		"any":      {"hop1-1", "hop1-2", "mailbox-1"},
		" HOP1 ":   {"hop1-1", "hop1-2"},
		"hop1-*":   {"hop1-1 hop1-2"},
		"hop1-2":   {"hop1-2"},
		"hop2":     {""},
		"hop1-[1-": {""},
	} {
		var selections []string
		for range 50 {
			selections = append(selections, strings.Join(selectNodes(random, nodeNames, target), " "))
		}
		slices.Sort(selections)
		if selections = slices.Compact(selections); !slices.Equal(selections, expected) {
			t.Errorf("target %q selected %q, expected %q", target, selections, expected)
		}
	}
}

func TestRoleIsResolvedAmongAllNodesOfTheOperator(t *testing.T) {
	nodeNames := []string{"hop1-1", "hop1-4", "mailbox-1"}
	if actual := listOperatorNodes(nodeNames, "hop1-4"); !slices.Equal(actual, nodeNames[:2]) {
		t.Errorf("the nodes are %q, expected %q", actual, nodeNames[:2])
	}
}
