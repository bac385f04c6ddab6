package chunkstate_test

import (
	"bytes"
	"testing"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/replica/kv"
	"hushmarket.example/hush/internal/role/mailbox/chunkstate"
	"hushmarket.example/hush/internal/role/mailbox/mailboxtest"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

var config = chunkstate.Config{LifetimeRounds: 100}

type machine struct {
	*mailboxtest.Machine[chunkstate.Head]
}

func newMachine(t mailboxtest.T) machine {
	return machine{mailboxtest.NewMachine[chunkstate.Head](t, config.Apply)}
}

func buildChunk(address int, content byte) *chunkstate.Chunk {
	return &chunkstate.Chunk{Address: append(make([]byte, onion.AddressSize-2), byte(address>>8), byte(address)), Data: []byte{content}}
}

func buildStore(round uint64, isRefused bool, chunks ...*chunkstate.Chunk) *chunkstate.Command {
	store := &hushpb.ChunkCommand_Store{Round: round, IsRefused: isRefused, Chunks: chunks}
	return &chunkstate.Command{Command: &hushpb.ChunkCommand_Store_{Store: store}}
}

func (m machine) findChunk(address int, asOf uint64) *chunkstate.Chunk {
	return mailboxtest.ReadState(m.Machine, func(reader *kv.Reader) *chunkstate.Chunk {
		return config.FindChunk(reader, buildChunk(address, 0).Address, asOf)
	})
}

// Whatever follows or is repeated, a round's verdict, a stored chunk and the view as of a closed round stay the same (I5).
func TestAnswersAreFinal(t *testing.T) {
	const addressCount, roundCount = 4, 6
	rapid.Check(t, func(t *rapid.T) {
		m, verdicts, views := newMachine(t), map[uint64]string{}, map[[2]int]*chunkstate.Chunk{}
		var log []*chunkstate.Command
		for range rapid.IntRange(1, 30).Draw(t, "commandCount") {
			round := rapid.Uint64Range(1, roundCount).Draw(t, "round")
			command := &chunkstate.Command{Command: &hushpb.ChunkCommand_CloseRound{CloseRound: round}}
			switch kind := rapid.IntRange(0, 5).Draw(t, "kind"); {
			case kind == 0 && len(log) > 0:
				command = rapid.SampledFrom(log).Draw(t, "repeated")
			case kind == 1:
				command = buildStore(round, true)
			case kind > 2:
				command = buildStore(round, false, buildChunk(rapid.IntRange(0, addressCount-1).Draw(t, "address"), byte(len(log))))
			}
			log = append(log, command)
			verdict := string(testutil.RequireValue(m.Apply(uint64(len(log)), hushpb.Marshal(command))))
			if store := command.GetStore(); store != nil {
				if earlier := verdicts[store.Round]; earlier != "" && earlier != verdict {
					t.Fatalf("round %d has verdict %q after %q", store.Round, verdict, earlier)
				}
				verdicts[store.Round] = verdict
				for _, chunk := range store.Chunks {
					if verdict == chunkstate.Accepted && m.findChunk(int(chunk.Address[onion.AddressSize-1]), roundCount+1) == nil {
						t.Fatalf("an accepted chunk of round %d is not visible", store.Round)
					}
				}
			}
			for view := range addressCount * (roundCount + 1) {
				key := [2]int{view % addressCount, 1 + view/addressCount}
				found := m.findChunk(key[0], uint64(key[1]))
				if earlier, isFinal := views[key]; isFinal && !proto.Equal(earlier, found) {
					t.Fatalf("address %d as of round %d changed from %v to %v", key[0], key[1], earlier, found)
				}
				if found != nil || uint64(key[1]) <= m.Head.ClosedRound {
					views[key] = found
				}
			}
		}
	})
}

func TestErasureRemovesOnlyExpiredChunks(t *testing.T) {
	m := newMachine(t)
	var chunks []*chunkstate.Chunk
	for address := range 1500 {
		chunks = append(chunks, buildChunk(address, 1))
	}
	m.ApplyCommand(buildStore(10, false, chunks...))
	m.ApplyCommand(buildStore(110, false, buildChunk(0, 2)))
	if m.findChunk(0, 110).GetRound() != 10 || m.findChunk(0, 111) != nil {
		t.Fatal("a chunk of round 10 does not last exactly until round 110")
	}
	m.ApplyCommand(buildStore(111, false, buildChunk(0, 3)))
	commandCount := 0
	for ; mailboxtest.ReadState(m.Machine, func(reader *kv.Reader) bool { return chunkstate.HasRoundsBefore(reader, 111) }); commandCount++ {
		m.ApplyCommand(&chunkstate.Command{Command: &hushpb.ChunkCommand_EraseBeforeRound{EraseBeforeRound: 111}})
	}
	// The keys are the head, and one chunk's data, index entry and verdict.
	if !bytes.Equal(m.findChunk(0, 111).GetData(), []byte{3}) || m.Head.ChunkCount != 1 || m.CountKeys() != 4 || commandCount != 2 {
		t.Errorf("%d commands left %d chunks in %d keys, expected that 2 leave the newest in 4", commandCount, m.Head.ChunkCount, m.CountKeys())
	}
}

func TestMarkerShowsTheLostRounds(t *testing.T) {
	const incarnationID, overlapRounds, currentRound = 7, 5, 90
	m := newMachine(t)
	for _, round := range []uint64{20, 30, 80} { // The last followed the loss.
		m.ApplyCommand(buildStore(round, false, buildChunk(int(round), 1)))
	}
	for name, test := range map[string]struct {
		marker             *hushpb.ChunkMarker
		expectedFirstRound uint64
	}{
		"intact":            {&hushpb.ChunkMarker{IncarnationId: incarnationID, StoredRound: 30}, 0},
		"never used":        {&hushpb.ChunkMarker{IncarnationId: 1}, 0},
		"rolled back":       {&hushpb.ChunkMarker{IncarnationId: incarnationID, StoredRound: 60}, 26},
		"wiped":             {&hushpb.ChunkMarker{IncarnationId: 1, StoredRound: 10}, 1},
		"survivor":          {&hushpb.ChunkMarker{IncarnationId: 1, StoredRound: 30}, 26},
		"lacking an import": {&hushpb.ChunkMarker{IncarnationId: incarnationID, StoredRound: 30, ImportCount: 1}, 1},
	} {
		loss := mailboxtest.ReadState(m.Machine, func(reader *kv.Reader) *hushpb.ChunkCommand_Loss {
			return config.FindLoss(reader, test.marker, incarnationID, overlapRounds, currentRound)
		})
		if loss.GetFirstRound() != test.expectedFirstRound || loss != nil && loss.LastRound != currentRound {
			t.Errorf("%s: the loss is %v, expected one from round %d", name, loss, test.expectedFirstRound)
		}
	}
}
