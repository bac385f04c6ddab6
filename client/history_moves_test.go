package client

import (
	"testing"
	"time"

	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/client/internal/store"
)

// rowMoveCounter counts the deletions of rows of the history, each of which is a move while the member deletes nothing.
type rowMoveCounter struct {
	store.Store
	moveCount int
}

func (c *rowMoveCounter) Delete(key []byte) {
	if schema.Table(key[0]) == schema.TableHistory {
		c.moveCount++
	}
	c.Store.Delete(key)
}

// Retransmissions are written newest first, so each page that a returning member fetches has later texts with earlier rounds.
// The other member's posts keep the first page of the mailbox from revealing the earliest of those rounds.
func TestBacklogOfRetransmissionsMovesALinearNumberOfRows(t *testing.T) {
	const textCount = 300
	s, backend := newSimulation(t), &rowMoveCounter{Store: store.NewMemory()}
	author, other, reader := s.addMember("Author"), s.addMember("Other"), s.addMemberWithStore("Reader", backend)
	id := s.createGroup(author, other, reader)
	backupRound := s.round
	reader.isOffline = true
	retransmitted := s.sendBacklog(author, id, textCount)
	s.runUntilIdle()
	author.isOffline = true
	s.acceptLossWithIndexGap(backupRound)
	later := s.exchangeTexts(id, "other ", 10, other)
	author.isOffline, author.slotCount = false, 1
	s.runUntilIdle()
	s.returnOnLowData(reader, time.Hour, 1)
	s.runUntilIdle()
	s.expectTexts(reader, id, append(retransmitted, later...)...)
	if backend.moveCount > textCount {
		t.Errorf("%d texts moved %d rows, expected at most one each", textCount, backend.moveCount)
	}
}
