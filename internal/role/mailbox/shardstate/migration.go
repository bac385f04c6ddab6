package shardstate

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/replica/kv"
	"hushmarket.example/hush/internal/role/mailbox/partitionmap"
)

// reportOriginVersion is the first Command.Version that sets ReportRecord.OriginShard.
const reportOriginVersion = 3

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
	t.recordMissingPartitions(next)
	t.head.PartitionMap = next
	owned, imported := partitionmap.Owners(previous.GetOwners()).SelectPartitions(t.Shard), new(dataflow.AddressPartitions)
	if next.Migration.GetId() != previous.GetMigration().GetId() {
		// If the migration was canceled, the next one reads the sources' losses again.
		if !bytes.Equal(owned[:], partitionmap.Owners(next.Owners).SelectPartitions(t.Shard)[:]) {
			t.head.LastLossRound = max(t.head.LastLossRound, t.head.ImportedLossRound)
		}
		t.head.ImportCursors, t.head.ImportedLossRound = nil, 0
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
	response := &hushpb.ExportRecordsResponse{Cursor: &hushpb.ExportCursor{CompleteRound: cursor.GetCompleteRound()}, LastLossRound: head.LastLossRound, Losses: head.Losses}
	lastRound, isComplete := request.LastRound, true
	var size, skippedCount int
	selectValue := func(mailboxAddress address, value []byte) bool {
		isSelected := partitions.Contains(dataflow.AddressPartitionOf(mailboxAddress))
		if isSelected {
			size += len(value)
		} else {
			skippedCount++
		}
		return isSelected
	}
	// scanTable visits the keys from start, and returns where to resume. In both tables, a key begins with a round.
	scanTable := func(table byte, start []byte, visit func(key, value []byte)) []byte {
		if size, skippedCount = 0, 0; len(start) == 0 {
			start = []byte{table}
		}
		for key, loadValue := range reader.Scan(start, kv.BuildKey(table, lastRound+1)) {
			if size >= c.BatchBytes || skippedCount >= c.BatchKeys {
				isComplete = false
				return bytes.Clone(key)
			}
			if value := loadValue(); value != nil {
				visit(key, value)
			}
		}
		return kv.BuildKey(table, lastRound+1)
	}
	response.Cursor.RecordKey = scanTable(pageTable, cursor.GetRecordKey(), func(key, page []byte) {
		for location, stored := range c.parsePage(key, page) {
			if !selectValue(stored.getAddress(), stored) {
				continue
			}
			m := loadMailbox(reader, stored.getAddress())
			for _, index := range m.listWriteIndexes(stored.getWriteID()) {
				if linked := m.loadLink(index); linked.position == location {
					exported := &hushpb.ExportedRecord{Record: bytes.Clone(stored), Round: linked.round, Index: index, LossRound: linked.lossRound}
					response.Records = append(response.Records, exported)
				}
			}
		}
	})
	response.Cursor.ReportKey = scanTable(reportTable, cursor.GetReportKey(), func(key, value []byte) {
		if selectValue(address(key[kv.NumberKeySize:]), value) {
			response.Reports = append(response.Reports, parseReport(reader, value))
		}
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
	if batch.DefersLoss {
		t.head.ImportedLossRound = max(t.head.ImportedLossRound, batch.Response.LastLossRound)
	} else {
		t.head.LastLossRound = max(t.head.LastLossRound, batch.Response.LastLossRound)
	}
	for _, loss := range batch.Response.Losses {
		t.addLoss(loss.FirstRound, loss.LastRound)
	}
	t.head.ImportCount++
	batchNumber, recordsByRound := firstImportBatch+t.head.ImportCount, map[uint64][]byte{}
	var imports []*change
	for _, exported := range batch.Response.Records {
		if exported.Round < t.head.EraseEndRound {
			continue
		}
		imported, records := record(exported.Record), recordsByRound[exported.Round]
		location := position{exported.Round, batchNumber, uint64(len(records) / t.getRecordSize())}
		recordsByRound[exported.Round] = append(records, imported...)
		imports = append(imports, &change{address: imported.getAddress(), link: link{location, imported.getWriteID(), exported.LossRound}, index: exported.Index})
	}
	for round, records := range recordsByRound {
		t.storeBatch(round, batchNumber, records)
	}
	t.updateMailboxes(imports, func(m *mailbox, imported *change) {
		if m.first < imported.index && imported.index < m.end && t.version >= lossListVersion {
			m.truncateLinks(imported.index) // The source has lost the later records.
		} else if m.end != imported.index {
			m.resetLinks(imported.index) // The source has erased all earlier records.
		}
		m.appendLink(imported.link)
	})
	// Moderation may not have read these at the source, and its cursor here has passed their rounds.
	for _, report := range batch.Response.Reports {
		if report.OriginShard == 0 && t.version >= reportOriginVersion {
			report.OriginShard = source
		}
		key := buildReportKey(t.head.LastDecision.GetRound()+1, address(report.Address), report.Round)
		if t.Set(key, hushpb.Marshal(report)); t.version >= reportOriginVersion {
			t.Set(kv.BuildKey(expiryTable, report.Round, key), nil)
		}
	}
}
