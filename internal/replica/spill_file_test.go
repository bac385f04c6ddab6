package replica

import (
	"bytes"
	"os"
	"testing"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
)

// writeSpillFile stores the entry at index, whose command is one byte with that value.
func writeSpillFile(directory spillDirectory, index uint64) {
	testutil.PanicOnError(directory.writeEntries(&hushpb.ReplicaRecord{
		IncarnationId: 1, Checkpoint: &hushpb.ReplicaCheckpoint{Term: 1, Index: index - 1},
		Entries: []*hushpb.ReplicaEntry{{Term: 1, Index: index, Data: []byte{byte(index)}}},
	}))
}

func newStoredRecord(incarnationID, checkpointIndex uint64) *hushpb.ReplicaRecord {
	return &hushpb.ReplicaRecord{IncarnationId: incarnationID, Checkpoint: &hushpb.ReplicaCheckpoint{Term: 1, Index: checkpointIndex}}
}

func TestHistoryEndsAtTheCheckpointAndStartsAfterDamage(t *testing.T) {
	directory := spillDirectory(t.TempDir())
	for index := uint64(2); index <= 6; index++ {
		writeSpillFile(directory, index)
	}
	testutil.RequireNoError(t, os.Truncate(directory.getPath(3), 30))
	message := &hushpb.ReplicaMessage{Entries: testutil.RequireValue(directory.loadHistory(newStoredRecord(1, 5))).Entries}
	testutil.RequireValue(directory.loadEntries(message))
	files := testutil.RequireValue(os.ReadDir(string(directory)))
	if entries := message.Entries; len(files) != 2 || len(entries) != 2 || entries[0].Data[0] != 4 || entries[1].Data[0] != 5 {
		t.Errorf("entries = %v and files = %v, expected entries 4 and 5", entries, files)
	}
	if history := testutil.RequireValue(directory.loadHistory(newStoredRecord(2, 5))); history != nil {
		t.Error("another incarnation's entries were loaded")
	}
}

func FuzzSpillFile(f *testing.F) {
	directory := spillDirectory(f.TempDir())
	writeSpillFile(directory, 2)
	f.Add(testutil.RequireValue(os.ReadFile(directory.getPath(2))))
	f.Fuzz(func(t *testing.T, content []byte) {
		testutil.RequireNoError(t, os.WriteFile(directory.getPath(2), content, 0o600))
		message := &hushpb.ReplicaMessage{Entries: testutil.RequireValue(directory.loadHistory(newStoredRecord(1, 2))).GetEntries()}
		if size, err := directory.loadEntries(message); err == nil && size > 0 && !bytes.Contains(content, message.Entries[0].Data) {
			t.Errorf("loaded %x, which is not in the file", message.Entries[0].Data)
		}
	})
}
