package mix

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

func TestIdleWorkerHoldsMemoryUntilItsFirstTask(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundInterval, writesPerBlock = time.Second, reserveBlockSize/reservedBytesPerWrite + 1
		var memory spareMemory
		expectBlockCount := func(writeCount uint32, expected int) {
			t.Helper()
			for range 5 {
				memory.resizeReserve(writeCount)
				synctest.Wait()
			}
			if len(memory.blocks) != expected {
				t.Errorf("the reserve for %d writes has %d blocks, expected %d", writeCount, len(memory.blocks), expected)
			}
		}
		expectBlockCount(writesPerBlock/2, 0)
		expectBlockCount(3*writesPerBlock, 3)
		expectBlockCount(writesPerBlock, 2)
		_, _ = memory.wrapHandler(func(context.Context, *hushpb.RoundPlan, uint32) (dataflow.Output, error) {
			if len(memory.blocks) != 0 || memory.isIdle(roundInterval) {
				t.Errorf("a task runs beside %d blocks, expected none and a busy worker", len(memory.blocks))
			}
			return dataflow.Parts{}, nil
		})(t.Context(), nil, 0)
		if time.Sleep(minIdleRounds * roundInterval); !memory.isIdle(roundInterval) {
			t.Errorf("the worker is not idle %d rounds after its task", minIdleRounds)
		}
	})
}
