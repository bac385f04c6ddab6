package wal

import (
	"slices"

	"hushmarket.example/hush/internal/protocol/hushpb"
)

// Merge returns one record with the effect of records in order, or nil if there are none. It does not modify them.
func Merge(records ...*hushpb.ReplicaRecord) *hushpb.ReplicaRecord {
	if len(records) == 0 {
		return nil
	}
	last := records[len(records)-1]
	merged := &hushpb.ReplicaRecord{
		Id: last.Id, IncarnationId: last.IncarnationId, Name: last.Name,
		Term: last.Term, Vote: last.Vote, Commit: last.Commit, Checkpoint: last.Checkpoint, CleanStop: last.CleanStop,
	}
	for _, record := range records {
		if record.IsReset {
			merged.IsReset, merged.Entries = true, nil
		}
		for _, entry := range record.Entries {
			count := len(merged.Entries)
			for count > 0 && merged.Entries[count-1].Index >= entry.Index {
				count--
			}
			merged.Entries = append(merged.Entries[:count], entry)
		}
	}
	return merged
}

// Replay is Merge for a whole log: it also drops the entries that the final checkpoint covers.
func Replay(records ...*hushpb.ReplicaRecord) *hushpb.ReplicaRecord {
	merged := Merge(records...)
	if merged != nil {
		merged.IsReset = true
		merged.Entries = slices.DeleteFunc(merged.Entries, func(entry *hushpb.ReplicaEntry) bool {
			return entry.Index <= merged.Checkpoint.GetIndex()
		})
	}
	return merged
}
