// Package server assigns roles to nodes. It is the only package that imports them all.
package server

import (
	"slices"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/live"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/role/entry"
	"hushmarket.example/hush/internal/role/mailbox"
	"hushmarket.example/hush/internal/role/mix"
	"hushmarket.example/hush/internal/role/moderation"
	"hushmarket.example/hush/internal/role/share"
	"hushmarket.example/hush/internal/role/witness"
)

// BuildRoles constructs the roles that the topology assigns to env's node.
func BuildRoles(env *role.Environment) ([]role.Role, error) {
	var roles []role.Role
	if env.Operator <= directory.Exit {
		worker := mix.NewWorker(env)
		if roles = append(roles, worker); env.Operator >= live.FirstShareHop && env.Operator <= live.LastShareHop {
			roles = append(roles, share.NewService(env, worker))
		}
	}
	for _, group := range role.ListGroups(env.Topology(), env.NodeName) {
		if group.IsChunkStore() { // Its shard's role runs it.
			continue
		}
		built, err := buildReplica(env, group)
		if err != nil {
			return nil, err
		}
		roles = append(roles, built)
	}
	if slices.Contains(role.WitnessOperators, env.Operator) && slices.Contains(env.Topology().Control, env.NodeName) {
		roles = append(roles, witness.New(env))
	}
	// A node serves before it is listed in fronts, so that it can be added without an interruption.
	if topology := env.Topology(); env.Operator == directory.Entry && topology.FindNode(env.NodeName).GetPublicAddress() != "" &&
		!slices.ContainsFunc(role.ListGroups(topology, env.NodeName), func(group role.Group) bool { return group.Shard != 0 }) {
		roles = append(roles, entry.NewDedicatedFront(env))
	}
	return roles, nil
}

func buildReplica(env *role.Environment, group role.Group) (role.Role, error) {
	switch {
	case env.Operator == directory.Moderation:
		return moderation.New(env)
	case env.Operator == directory.Mailbox && group == role.ControlGroup:
		return mailbox.NewControl(env)
	case env.Operator == directory.Mailbox:
		return mailbox.NewShard(env, group.Shard)
	case group == role.ControlGroup:
		return mix.NewControl(env)
	case group == role.RoundsGroup:
		return entry.NewControl(env)
	default:
		return entry.NewShard(env, group.Shard)
	}
}
