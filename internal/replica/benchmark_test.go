package replica_test

import (
	"crypto/rand"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"hushmarket.example/hush/internal/replica/replicatest"
	"hushmarket.example/hush/internal/testutil"
)

func reportLatencies(b *testing.B, latencies []time.Duration) {
	slices.Sort(latencies)
	for unit, percentile := range map[string]int{"p50-ms": 50, "p99-ms": 99, "max-ms": 100} {
		b.ReportMetric(latencies[(len(latencies)-1)*percentile/100].Seconds()*1000, unit)
	}
}

// BenchmarkPropose offers open-loop load, spread over all replicas. Latency runs from the scheduled send.
func BenchmarkPropose(b *testing.B) {
	for _, load := range []struct{ size, rate int }{{100, 200}, {64 << 10, 800}, {1 << 20, 50}, {1 << 20, 100}} {
		b.Run(fmt.Sprintf("size=%d/rate=%d", load.size, load.rate), func(b *testing.B) {
			cluster, command := replicatest.Start(b, startWindow), make([]byte, load.size)
			rand.Read(command)
			latencies := make([]time.Duration, b.N)
			var proposers sync.WaitGroup
			b.SetBytes(int64(load.size))
			b.ResetTimer()
			startTime := time.Now()
			for i := range b.N {
				scheduledTime := startTime.Add(time.Duration(i+1) * time.Second / time.Duration(load.rate))
				time.Sleep(time.Until(scheduledTime))
				proposers.Go(func() {
					if _, err := cluster.Get(i%replicatest.NodeCount).group.Propose(b.Context(), command); err != nil {
						b.Error(err)
					}
					latencies[i] = time.Since(scheduledTime)
				})
			}
			proposers.Wait()
			b.StopTimer()
			reportLatencies(b, latencies)
		})
	}
}

// BenchmarkFailover measures from the loss of the leader to the next commit.
func BenchmarkFailover(b *testing.B) {
	for _, fault := range []string{"kill", "close"} {
		b.Run(fault, func(b *testing.B) {
			cluster := replicatest.Start(b, startWindow)
			var latencies []time.Duration
			for b.Loop() {
				leader := cluster.WaitLeader()
				startTime := time.Now()
				if fault == "close" {
					testutil.RequireNoError(b, cluster.Get(leader).host.Close())
				}
				cluster.Stop(leader)
				_, err := cluster.Get((leader+1)%replicatest.NodeCount).group.Propose(b.Context(), nil)
				testutil.RequireNoError(b, err)
				latencies = append(latencies, time.Since(startTime))
				cluster.Restart(leader)
				cluster.WaitReady()
			}
			reportLatencies(b, latencies)
		})
	}
}
