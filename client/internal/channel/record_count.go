package channel

// CountStoredRecords returns the RecordCount of a mailbox without the indexes that accepted losses have skipped.
func CountStoredRecords(recordCount uint64) uint64 { return recordCount % indexGapUnit }
