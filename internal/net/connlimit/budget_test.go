package connlimit_test

import (
	"slices"
	"testing"

	"hushmarket.example/hush/internal/net/connlimit"
)

func TestFullBudgetEvictsTheLeastPriority(t *testing.T) {
	budget := connlimit.Budget{Limit: 3}
	var evicted []string
	for _, step := range []struct {
		name       string
		priority   connlimit.Priority
		isAdmitted bool
	}{
		{"optional", connlimit.Optional, true}, {"spare", connlimit.Spare, true}, {"promoted", connlimit.Spare, true},
		{"promoted", connlimit.Required, true}, {"late spare", connlimit.Spare, false}, {"first", connlimit.Required, true},
		{"late optional", connlimit.Optional, false}, {"second", connlimit.Required, true}, {"third", connlimit.Required, true},
	} {
		if isAdmitted := budget.AdmitConnection(step.name, step.priority, func() { evicted = append(evicted, step.name) }); isAdmitted != step.isAdmitted {
			t.Errorf("%s is admitted: %t", step.name, isAdmitted)
		}
	}
	if expected := []string{"spare", "optional"}; !slices.Equal(evicted, expected) {
		t.Errorf("evicted %v, expected %v", evicted, expected)
	}
	budget.RemoveConnection("first")
	if budget.RemoveConnection("second"); !budget.AdmitConnection("spare", connlimit.Spare, nil) {
		t.Error("removed connections still count")
	}
}
