package state

// A backup's case senders can exceed one request. All but the last batch are staged, and take effect with the ratchets.

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"hushmarket.example/hush/internal/protocol/hushpb"
)

// stagingRetentionMs is the age from which an expiry deletes the batches of an import that was interrupted.
const stagingRetentionMs = 60 * minuteMs

// importBatch stages a batch, or adds the ratchets of the last one with the case senders of all.
func (t *transaction) importBatch(command *hushpb.ModerationCommand_AddRatchets) error {
	batch := command.Batch
	if batch == nil {
		t.addRatchets(command)
		return nil
	}
	prefix := stagingTable.buildKey(encodeUint64(batch.ImportId))
	if !batch.IsLast {
		staged := &hushpb.StagedSenders{UnixMs: t.command.UnixMs, CaseSenders: command.CaseSenders}
		t.putMessage(append(prefix, encodeUint64(batch.Index)...), staged)
		return nil
	}
	var stagedCount uint64
	for _, value := range t.scanPrefix(prefix) {
		command.CaseSenders = append(command.CaseSenders, decode[hushpb.StagedSenders](t.View, value).CaseSenders...)
		stagedCount++
	}
	if stagedCount != batch.Index {
		return status.Errorf(codes.FailedPrecondition, "moderation holds %d of the backup's %d earlier batches: repeat the import", stagedCount, batch.Index)
	}
	t.deleteRange(prefix, computePrefixEnd(prefix))
	t.addRatchets(command)
	return nil
}

func (t *transaction) deleteInterruptedImports() {
	for key, value := range t.scanPrefix(stagingTable.buildKey()) {
		if decode[hushpb.StagedSenders](t.View, value).UnixMs+stagingRetentionMs < t.command.UnixMs {
			t.deleteKey(key)
		}
	}
}
