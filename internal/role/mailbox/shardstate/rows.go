package shardstate

import (
	"bytes"
	"slices"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/live"
	"hushmarket.example/hush/internal/replica/kv"
	"hushmarket.example/hush/onion"
)

// CanBuildRows reports whether the mailboxes of an opened round have reached the state from which its indexes
// follow: nothing but the round's own commit can still add to them.
func (c Config) CanBuildRows(head *Head, opened *hushpb.OpenedRound) bool {
	round := opened.Open.Plan.Round
	return head.LastDecision.GetRound() >= round || !opened.IsCommitted && head.LastDecision.GetRound() >= opened.PreviousDecision.GetRound() &&
		head.PartitionMap.GetVersion() >= opened.PartitionMapVersion && !c.IsImportPending(head, round)
}

// BuildRows returns the row of each of input.Operations[indexes[i]], or nil for a write that gets none. The indexes
// must ascend. It requires CanBuildRows, and that head has not applied an abort of the round. The rows are the same
// before and after the commit, and alias input.
func (c Config) BuildRows(reader *kv.Reader, head *Head, opened *hushpb.OpenedRound, input *Input, indexes []int) []*live.Row {
	answersByAddress := map[address][]*hushpb.AnswerRecord{}
	for _, answer := range opened.Answers {
		answersByAddress[address(answer.Address)] = append(answersByAddress[address(answer.Address)], answer)
	}
	// A task has all operations of one address, which are input.Operations[first:end].
	type task struct{ first, end int }
	tasks, operations := make([]task, 0, len(indexes)), input.Operations
	for _, index := range indexes {
		if len(tasks) > 0 && index < tasks[len(tasks)-1].end {
			continue
		}
		next := task{index, index + 1}
		for next.first > 0 && operations[next.first-1].Address == operations[index].Address {
			next.first--
		}
		for next.end < len(operations) && operations[next.end].Address == operations[index].Address {
			next.end++
		}
		tasks = append(tasks, next)
	}
	rowsByOperation := make([]*live.Row, len(operations))
	kv.RunParallel(reader, tasks, func(reader *kv.Reader, tasks []task) {
		for _, next := range tasks {
			m := loadMailbox(reader, operations[next.first].Address)
			writes := selectWrites(answersByAddress[m.address], operations[next.first:next.end])
			c.visitRows(m, head, opened.Open.Plan.Round, writes, func(write *Operation, row *live.Row) { rowsByOperation[write.index] = row })
		}
	})
	rows := make([]*live.Row, len(indexes))
	for position, index := range indexes {
		rows[position] = rowsByOperation[index]
	}
	return rows
}

// visitRows links a mailbox's writes in the working copy m, unless round is applied, and reads the rows from the links.
func (c Config) visitRows(m *mailbox, head *Head, round uint64, writes []*Operation, visit func(*Operation, *live.Row)) {
	isApplied := head.LastDecision.GetRound() >= round
	if !isApplied {
		for _, write := range writes {
			c.linkWrite(m, head, link{position: position{round: round}, writeID: write.WriteID})
		}
	}
	current := c.newView(m, round)
	first := m.findFirstIndex(round)
	// If every earlier record has expired, the indexes depend on whether an erasure precedes the commit.
	if first == current.first && first > m.first {
		return
	}
	for index := first; index < min(current.end, first+live.MaxAddressRowCount); index++ {
		linked := m.loadLink(index)
		position, isFound := slices.BinarySearchFunc(writes, linked.writeID, func(write *Operation, id writeID) int { return bytes.Compare(write.WriteID[:], id[:]) })
		if !isFound || writes[position].element == nil {
			continue // The record is an answer.
		}
		write := writes[position]
		record := onion.Record{Index: linked.getPublicIndex(index), Round: round, WriteID: write.WriteID, Body: write.Body, Trailer: c.getTrailer(write)}
		// Control no longer lists the answers of a decided round, and one of them may have displaced the write.
		if isApplied {
			if body, trailer := c.splitRecord(c.loadRecord(m.reader, linked.position)); !bytes.Equal(body, record.Body) || !bytes.Equal(trailer, record.Trailer) {
				continue
			}
		}
		visit(write, &live.Row{Address: m.address, Ordinal: int(index - first), RecordCount: m.loadPublicIndex(current.end-1) + 1, Record: record})
	}
}
