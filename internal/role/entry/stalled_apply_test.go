package entry

import (
	"context"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/replica"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/role/entry/entrystate"
	"hushmarket.example/hush/internal/testutil"
)

// blockedMachine applies no command until released is closed.
type blockedMachine struct {
	*entrystate.Shard
	released <-chan struct{}
}

func (m blockedMachine) Apply(index uint64, record []byte) ([]byte, error) {
	<-m.released
	return m.Shard.Apply(index, record)
}

// A replica whose disk has hung stays ready and answers probes, so only its refusal moves the fetch to another.
func TestReplicaThatCannotApplyRefusesTheSealedStage(t *testing.T) {
	t.Parallel()
	logs := make(chan *shardLog, 1)
	nodetest.Start(t, nodetest.Options{IsUnreplicated: true, BuildRoles: func(env *role.Environment) (_ []role.Role, err error) {
		if env.Operator == directory.Entry {
			log := &shardLog{env: env, number: 1, state: entrystate.NewShard(1, env.Network.Schedule)}
			log.group, err = env.StartGroup(role.ShardGroup(1), shardVersion, func(string) (replica.StateMachine, error) {
				return blockedMachine{log.state, t.Context().Done()}, nil
			})
			logs <- log
		}
		return nil, err
	}})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	log := testutil.ReceiveValue(t, logs)
	testutil.RequireNoError(t, log.group.WaitReady(ctx))
	log.hasRecovered.Store(true)
	plan := &hushpb.RoundPlan{Round: firstRound, EntryShards: []uint32{1}}
	go func() {
		_ = log.proposeHeader(ctx, &hushpb.EntryShardCommand{Command: &hushpb.EntryShardCommand_Open{Open: plan}}) // It is never applied.
	}()
	if _, err := log.computeSealed(ctx, plan, 0); status.Code(err) != codes.Unavailable {
		t.Errorf("got error %v, expected code Unavailable", err)
	}
}
