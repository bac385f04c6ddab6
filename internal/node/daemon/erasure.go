package daemon

import (
	"context"

	"hushmarket.example/hush/internal/node/removal"
)

// EraseStoppedNode calls departed.EraseReplicas. It fails if a process uses the data directory.
func EraseStoppedNode(ctx context.Context, departed *removal.DepartedNode) error {
	lock, err := lockDataDirectory(departed.DataDirectory)
	if err != nil {
		return err
	}
	defer lock.Close()
	return departed.EraseReplicas(ctx)
}
