package mix

import (
	"slices"
	"testing"

	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/role"
)

func TestBindingGoesToTheLeaderInAnotherSite(t *testing.T) {
	environments := make(chan *role.Environment, 1)
	nodetest.Start(t, nodetest.Options{Sites: []string{"a", "b", "c"}, ReplicatedOperators: []directory.Operator{hop2}, BuildRoles: func(env *role.Environment) ([]role.Role, error) {
		if env.NodeName == "hop2-2" {
			environments <- env
		}
		return nil, nil
	}})
	worker := &Worker{env: <-environments}
	for leader, expected := range map[string][]string{
		"":       {"hop2-2", "hop2-3", "hop2-1"},
		"hop2-1": {"hop2-1", "hop2-2", "hop2-3"},
		"hop2-2": {"hop2-2", "hop2-3", "hop2-1"},
		"hop2-9": {"hop2-2", "hop2-3", "hop2-1"},
	} {
		worker.controlLeader.Store(&leader)
		if actual := worker.listControlReplicas(); !slices.Equal(actual, expected) {
			t.Errorf("with leader %q the order is %v, expected %v", leader, actual, expected)
		}
	}
}
