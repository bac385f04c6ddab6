package chunkstate_test

import (
	"path/filepath"
	"testing"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/replica/pebblestate"
	"hushmarket.example/hush/internal/role/mailbox/chunkstate"
	"hushmarket.example/hush/internal/testutil"
)

func buildErase(round uint64) *chunkstate.Command {
	return &chunkstate.Command{Command: &hushpb.ChunkCommand_EraseBeforeRound{EraseBeforeRound: round}}
}

func TestFileCountOfAnExpiryIsIndependentOfTheNetworkAge(t *testing.T) {
	const round, maxTableCount = 500, 10
	directory := t.TempDir()
	state := testutil.RequireValue(pebblestate.Open(directory, pebblestate.Config{Apply: config.Apply, ConfigureOptions: config.ConfigureOptions}))
	defer state.Close()
	for _, command := range []*chunkstate.Command{buildStore(round, false, buildChunk(1, 1)), buildErase(round + 1), buildErase(round + 2)} {
		testutil.RequireValue(state.Apply(1, hushpb.Marshal(command)))
	}
	testutil.RequireValue(state.Sync())
	if paths := testutil.RequireValue(filepath.Glob(filepath.Join(directory, "*", "*.sst"))); len(paths) > maxTableCount {
		t.Errorf("the flush wrote %d tables, expected at most %d", len(paths), maxTableCount)
	}
}
