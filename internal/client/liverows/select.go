package liverows

import (
	"math"
	"slices"

	"hushmarket.example/hush/internal/base/random"
	"hushmarket.example/hush/internal/protocol/live"
)

// A Selection is the content of one query. The zero value is cover.
type Selection struct {
	rows      [live.SlotCount]*row
	positions [live.SlotCount]int
}

// ListPositions returns the table row of each slot, or live.NoRow.
func (s *Selection) ListPositions() [live.SlotCount]int {
	positions := s.positions
	for slot, selected := range s.rows {
		if selected == nil {
			positions[slot] = live.NoRow
		}
	}
	return positions
}

// MatchOffer must follow each Table.AddOffer. If hasQuery, it returns the rows to ask for.
func (t *Tracker) MatchOffer(table *Table, hasQuery bool) Selection {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.matchTable(table)
	t.cadence.addOffer(table.round, t.answeredRound.Load(), hasQuery)
	if !hasQuery || len(t.queues) == 0 {
		return Selection{}
	}
	return t.selectRows(table, t.findNextRow)
}

// SelectExtraRows returns the rows of the extra query of the offer that MatchOffer has just had.
func (t *Tracker) SelectExtraRows(table *Table) Selection {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.selectRows(table, t.findNextRow)
}

// selectRows puts the rows in random slots, so that a hop that corrupts one slot learns nothing about the other channels.
func (t *Tracker) selectRows(table *Table, findNextRow func(selectedCount int) (*queue, *row)) (selection Selection) {
	slots := random.Perm(live.SlotCount)
	for selectedCount := 0; selectedCount < live.SlotCount; {
		q, selected := findNextRow(selectedCount)
		if selected == nil {
			break
		}
		position, isFound := table.findRow(q.isBroadcast, selected)
		if !isFound { // Another front offered it.
			selected.state = rowFinished
			continue
		}
		t.turnCount++
		q.lastTurn, selected.state, selected.lastQueryRound = t.turnCount, rowQueried, table.round
		if selected.firstQueryRound == 0 {
			selected.firstQueryRound = table.round
		}
		selection.rows[slots[selectedCount]], selection.positions[slots[selectedCount]] = selected, position
		selectedCount++
	}
	return selection
}

// findNextRow prefers the oldest row, which shortens the longest wait. A channel with a backlog comes after all others,
// so that a flood delays no other channel. The last slot goes to each channel in turn, so that none is starved.
func (t *Tracker) findNextRow(selectedCount int) (*queue, *row) {
	if selectedCount == live.SlotCount-1 {
		return t.findLeastRow(rankByTurn)
	}
	return t.findLeastRow(func(q *queue, r *row) uint64 {
		if q.hasBacklog() {
			return 1<<63 | q.lastTurn
		}
		return r.round
	})
}

func rankByTurn(q *queue, _ *row) uint64 { return q.lastTurn }

func (q *queue) hasBacklog() bool {
	return countQueuedRows(q.rows, math.MaxUint64) > maxChannelQueueLength
}

// countQueuedRows counts those up to lastRound.
func countQueuedRows(rows []*row, lastRound uint64) (count int) {
	for _, r := range rows {
		if r.state == rowQueued && r.round <= lastRound {
			count++
		}
	}
	return count
}

// findLeastRow compares the oldest queued row of each queue.
func (t *Tracker) findLeastRow(getRank func(*queue, *row) uint64) (owner *queue, least *row) {
	for _, q := range t.queues {
		index := slices.IndexFunc(q.rows, func(r *row) bool { return r.state == rowQueued })
		if index >= 0 && (least == nil || getRank(q, q.rows[index]) < getRank(owner, least)) {
			owner, least = q, q.rows[index]
		}
	}
	return owner, least
}

func (t *Table) findRow(isBroadcast bool, r *row) (position int, isFound bool) {
	window, position, _ := t.selectWindow(isBroadcast)
	for _, s := range window.segments {
		if s.round == r.round {
			offset, isFound := s.findHint(r.hint)
			return position + offset, isFound
		}
		position += live.CountTableRows(s.countRows())
	}
	return 0, false
}
