package shardstate

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/hushpb"
	"hushmarket.example/hush/internal/mailbox/kv"
	"hushmarket.example/hush/internal/mailbox/partitionmap"
)

// IsImportPending reports whether the shard owns partitions in round whose earlier records it has
// not yet imported. It cannot stage the round until it has.
func (c Config) IsImportPending(head *Head, round uint64) bool {
	handoverRound := head.PartitionMap.GetMigration().GetHandoverRound()
	return handoverRound != 0 && round >= handoverRound && !c.hasImported(head, handoverRound-1)
}

// HasCaughtUp reports whether every import is at most one decision behind, so that a handover
// would not delay a round by more than the import of the rounds in flight.
func (c Config) HasCaughtUp(head *Head) bool {
	return c.hasImported(head, head.LastDecision.GetPreviousRound())
}

func (c Config) hasImported(head *Head, round uint64) bool {
	for source := range partitionmap.ListImports(head.PartitionMap, c.Shard) {
		if head.ImportCursors[source].GetCompleteRound() < round {
			return false
		}
	}
	return true
}

// setPartitionMap unlinks the partitions that have moved away, and those of a canceled import.
// Their record bytes stay until they expire.
func (t transaction) setPartitionMap(next *hushpb.PartitionMap) {
	previous := t.head.PartitionMap
	if next.Version <= previous.GetVersion() {
		return
	}
	t.head.PartitionMap = next
	owned, imported := partitionmap.Owners(previous.GetOwners()).SelectPartitions(t.Shard), new(dataflow.AddressPartitions)
	if next.Migration.GetId() != previous.GetMigration().GetId() {
		t.head.ImportCursors = nil
		imported = partitionmap.Owners(previous.GetMigration().GetNextOwners()).SelectPartitions(t.Shard)
	}
	for partition, owner := range next.Owners {
		if owner == t.Shard || !owned.Contains(partition) && !imported.Contains(partition) {
			continue
		}
		t.DeleteRange(buildPartitionKey(partition), buildPartitionKey(partition+1))
		usesPartition := func(round *Round) bool {
			return (*dataflow.AddressPartitions)(round.AddressPartitions).Contains(partition)
		}
		t.discardStagedRounds(usesPartition)
		for _, round := range slices.Backward(t.head.CommittedRounds) {
			if usesPartition(round) {
				t.dropResults(round.Round)
				break
			}
		}
	}
}

// BuildExportRequest returns the next request to a source of the current migration, or nil if the
// import has reached the shard's last decision or the handover.
func (c Config) BuildExportRequest(head *Head, source uint32) *hushpb.ExportRecordsRequest {
	lastRound, cursor := head.LastDecision.GetRound(), head.ImportCursors[source]
	if handoverRound := head.PartitionMap.GetMigration().GetHandoverRound(); handoverRound != 0 {
		lastRound = min(lastRound, handoverRound-1)
	}
	partitions := partitionmap.ListImports(head.PartitionMap, c.Shard)[source]
	if partitions == nil || cursor.GetCompleteRound() >= lastRound {
		return nil
	}
	return &hushpb.ExportRecordsRequest{Shard: source, AddressPartitions: partitions[:], Cursor: cursor, LastRound: head.LastDecision.Round}
}

// ExportRecords returns the next batch of the committed records and reports of some partitions.
// The shard must have applied request.LastRound.
func (c Config) ExportRecords(reader *kv.Reader, head *Head, request *hushpb.ExportRecordsRequest) *hushpb.ExportRecordsResponse {
	partitions, cursor := (*dataflow.AddressPartitions)(request.AddressPartitions), request.Cursor
	response := &hushpb.ExportRecordsResponse{Cursor: &hushpb.ExportCursor{CompleteRound: cursor.GetCompleteRound()}, LastLossRound: head.LastLossRound}
	lastRound, isComplete := request.LastRound, true
	// scanTable visits the selected keys from start, and returns where to resume. In both tables,
	// a key begins with a round and an address.
	scanTable := func(table byte, start []byte, visit func(key, value []byte)) []byte {
		if len(start) == 0 {
			start = []byte{table}
		}
		size, skippedCount := 0, 0
		for key, loadValue := range reader.Scan(start, kv.BuildKey(table, lastRound+1)) {
			if size >= c.BatchBytes || skippedCount >= c.BatchKeys {
				isComplete = false
				return bytes.Clone(key)
			}
			if partitions.Contains(dataflow.AddressPartitionOf(address(key[kv.NumberKeySize:]))) {
				value := loadValue()
				size += len(value)
				visit(key, value)
			} else {
				skippedCount++
			}
		}
		return kv.BuildKey(table, lastRound+1)
	}
	response.Cursor.RecordKey = scanTable(recordTable, cursor.GetRecordKey(), func(key, value []byte) {
		mailbox, location := parseRecordKey(key)
		for _, index := range loadWriteIndexes(reader, mailbox, location.writeID) {
			if linked := loadLink(reader, mailbox, index); linked.round == location.round {
				response.Records = append(response.Records, &hushpb.StoredRecord{
					Address: mailbox[:], WriteId: location.writeID[:], Value: bytes.Clone(value),
					Round: location.round, Index: index, LossRound: linked.lossRound,
				})
			}
		}
	})
	response.Cursor.ReportKey = scanTable(reportTable, cursor.GetReportKey(), func(_, value []byte) {
		response.Reports = append(response.Reports, parseReport(reader, value))
	})
	if isComplete {
		response.Cursor.CompleteRound = lastRound
	}
	return response
}

func (t transaction) importRecords(batch *hushpb.MailboxShardCommand_Import) {
	source := batch.Request.Shard
	if batch.MigrationId != t.head.PartitionMap.GetMigration().GetId() || !proto.Equal(batch.Request.Cursor, t.head.ImportCursors[source]) {
		return
	}
	if t.head.ImportCursors == nil {
		t.head.ImportCursors = map[uint32]*hushpb.ExportCursor{}
	}
	t.head.ImportCursors[source] = batch.Response.Cursor
	t.head.LastLossRound = max(t.head.LastLossRound, batch.Response.LastLossRound)
	for _, record := range batch.Response.Records {
		if record.Round < t.head.EraseEndRound {
			continue
		}
		mailbox, location := address(record.Address), link{record.Round, writeID(record.WriteId), record.LossRound}
		e := loadExtent(t.Reader, mailbox)
		if e.end != record.Index { // The source has erased all earlier records.
			for e.first < e.end {
				t.removeFirstLink(mailbox, &e, loadLink(t.Reader, mailbox, e.first))
			}
			e = extent{first: record.Index, end: record.Index}
		}
		t.appendLink(mailbox, &e, location, loadWriteIndexes(t.Reader, mailbox, location.writeID))
		t.storeExtent(mailbox, e)
		t.Set(buildRecordKey(mailbox, location), record.Value)
	}
	// Moderation may not have read these at the source, and its cursor here has passed their rounds.
	for _, report := range batch.Response.Reports {
		t.storeReport(t.head.LastDecision.GetRound()+1, report)
	}
}
