package role

import (
	"context"
	"slices"

	"google.golang.org/grpc"

	"hushmarket.example/hush/internal/protocol/directory"
)

// WitnessOperators are those whose control replicas store moderation's checkpoints: all but the entry and moderation.
var WitnessOperators = slices.DeleteFunc(slices.Clone(directory.Operators), func(operator directory.Operator) bool {
	return operator == directory.Entry || operator == directory.Moderation
})

// CallWitnesses makes call to every control replica of WitnessOperators at once. It reports whether a majority of the
// replicas of operatorCount operators succeeded, as soon as that is known. The remaining calls continue until ctx ends.
func (e *Environment) CallWitnesses(ctx context.Context, operatorCount int, call func(grpc.ClientConnInterface) error) bool {
	missingCounts, callCount := map[directory.Operator]int{}, 0
	type result struct {
		operator directory.Operator
		err      error
	}
	results, returned := make(chan result), make(chan struct{})
	defer close(returned)
	for _, operator := range WitnessOperators {
		replicas := e.Store.Topology(operator).GetControl()
		missingCounts[operator], callCount = len(replicas)/2+1, callCount+len(replicas)
		for _, nodeName := range replicas {
			go func() {
				connection, err := e.Pool.Dial(nodeName)
				if err == nil {
					err = call(connection)
				}
				select {
				case results <- result{operator, err}:
				case <-returned:
				}
			}()
		}
	}
	for ; callCount > 0 && operatorCount > 0; callCount-- {
		select {
		case next := <-results:
			if next.err == nil {
				if missingCounts[next.operator]--; missingCounts[next.operator] == 0 {
					operatorCount--
				}
			}
		case <-ctx.Done():
			return false
		}
	}
	return operatorCount == 0
}
