package pebblestate

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"hushmarket.example/hush/internal/testutil"
)

func TestCanceledErasureLeavesCompactionsWorking(t *testing.T) {
	state := openState(t, t.TempDir(), Config{Apply: applyChange})
	for index := range 30 {
		testutil.RequireValue(state.Apply(1, fmt.Appendf(nil, "%0*dvalue", fieldSize, index)))
		ctx, cancel := context.WithCancel(t.Context())
		go cancel()
		if err := state.EraseDeleted(ctx, func(int) error { return nil }); !errors.Is(err, context.Canceled) {
			testutil.RequireNoError(t, err)
		}
	}
	testutil.RequireNoError(t, state.EraseDeleted(t.Context(), func(int) error { return nil }))
}
