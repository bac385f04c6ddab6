package replica_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/anishathalye/porcupine"

	"hushmarket.example/hush/internal/replica/replicatest"
	"hushmarket.example/hush/internal/testutil"
)

// registerModel is one register. The input "" reads it; any other input swaps it.
var registerModel = porcupine.Model{
	Init: func() any { return "" },
	Step: func(state, input, output any) (bool, any) {
		if input == "" {
			return output == state, state
		}
		return output == state, input
	},
}

func TestLinearizableAcrossFaults(t *testing.T) {
	t.Parallel()
	cluster := replicatest.Start(t, startStore)
	ctx, cancel := context.WithCancel(newContext(t))
	var clock atomic.Int64
	var isFinished atomic.Bool
	var clients sync.WaitGroup
	defer clients.Wait()
	defer cancel()
	histories := make([][]porcupine.Operation, 4)
	for client := range histories {
		clients.Go(func() {
			random := rand.New(rand.NewPCG(uint64(client), 1))
			for !isFinished.Load() && ctx.Err() == nil {
				operation := porcupine.Operation{ClientId: client, Call: clock.Add(1), Input: ""}
				if random.IntN(2) == 0 {
					operation.Input = fmt.Sprint(operation.Call)
				}
				operation.Output = runOperation(ctx, cluster, random, operation.Input.(string))
				operation.Return = clock.Add(1)
				histories[client] = append(histories[client], operation)
			}
		})
	}
	waitForOperations := func() {
		target := clock.Load() + 100
		waitUntil(t, "operations complete", func() bool { return clock.Load() >= target })
	}
	for _, fault := range slices.Repeat([]string{"kill", "empty disk", "old disk", "power loss"}, 2) {
		leader := cluster.WaitLeader()
		directory, backup := cluster.GetDirectory(leader), filepath.Join(t.TempDir(), "backup")
		cluster.Stop(leader)
		waitForOperations()
		switch fault {
		case "empty disk":
			cluster.Wipe(leader)
		case "old disk":
			testutil.RequireNoError(t, os.CopyFS(backup, os.DirFS(directory)))
			cluster.Restart(leader)
			cluster.WaitReady()
			waitForOperations()
			cluster.Wipe(leader)
			testutil.RequireNoError(t, os.Rename(backup, directory))
		case "power loss":
			cluster.Stop((leader + 1) % replicatest.NodeCount)
			cluster.Restart((leader + 2) % replicatest.NodeCount)
			cluster.Restart((leader + 1) % replicatest.NodeCount)
		}
		cluster.Restart(leader)
		cluster.WaitReady()
		waitForOperations()
	}
	isFinished.Store(true)
	clients.Wait()
	testutil.RequireNoError(t, ctx.Err())
	history := slices.Concat(histories...)
	t.Logf("%d operations", len(history))
	if result := porcupine.CheckOperationsTimeout(registerModel, history, testTimeout); result != porcupine.Ok {
		t.Errorf("linearizability check result = %v", result)
	}
}

// runOperation retries on random replicas, with input as the request ID, until one answers.
func runOperation(ctx context.Context, cluster *replicatest.Cluster[*store], random *rand.Rand, input string) string {
	for ctx.Err() == nil {
		s := cluster.Get(random.IntN(replicatest.NodeCount))
		if input == "" {
			if value, err := s.readValue(ctx, "key"); err == nil {
				return value
			}
		} else if result, err := s.group.Propose(ctx, []byte(input+" key "+input)); err == nil {
			return string(result)
		}
	}
	return ""
}
