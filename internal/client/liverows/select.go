package liverows

import (
	"math/rand/v2"
	"slices"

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

// MatchOffer must follow each Table.AddOffer. If hasQuery, it returns the rows to ask for: channels take turns,
// the one that has waited longest first, and each gives its oldest row. The order of the slots is random, so
// that a hop that corrupts one slot learns nothing about the other channels.
func (t *Tracker) MatchOffer(table *Table, hasQuery bool) (selection Selection) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.matchTable(table)
	if !hasQuery || len(t.queues) == 0 {
		return selection
	}
	slots := rand.Perm(live.SlotCount)
	for len(slots) > 0 {
		q, selected := t.findNextRow()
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
		selection.rows[slots[0]], selection.positions[slots[0]], slots = selected, position, slots[1:]
	}
	return selection
}

func (t *Tracker) findNextRow() (next *queue, oldest *row) {
	for _, q := range t.queues {
		if next != nil && q.lastTurn >= next.lastTurn {
			continue
		}
		if index := slices.IndexFunc(q.rows, func(r *row) bool { return r.state == rowQueued }); index >= 0 {
			next, oldest = q, q.rows[index]
		}
	}
	return next, oldest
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
