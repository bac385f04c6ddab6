package role

import (
	"context"
	"time"

	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/replica"
)

const (
	isolationCheckInterval = 250 * time.Millisecond
	// maxIsolatedCheckCount also bounds how often the leadership rotates while the other operator is down.
	maxIsolatedCheckCount = 5
)

// TransferLeadershipIfIsolated runs for one term of a leader that needs operator's nodes. A leader that
// reaches its followers, but none of those nodes, would otherwise stall its group for the whole partition.
func (e *Environment) TransferLeadershipIfIsolated(ctx context.Context, group *replica.Group, operator directory.Operator, listNodes func(*directory.Topology) []string) {
	for isolatedCount := 0; notify.WaitForTick(ctx, isolationCheckInterval) == nil; {
		if isolatedCount++; !e.Pool.IsIsolatedFrom(listNodes(e.Store.Topology(operator))) {
			isolatedCount = 0
		} else if isolatedCount%maxIsolatedCheckCount == 0 {
			group.TransferLeadership()
		}
	}
}
