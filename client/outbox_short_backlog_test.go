package client

import (
	"slices"
	"testing"
)

func TestNewTextOvertakesAShortBacklogOfCopies(t *testing.T) {
	const maxRoundCount = 8
	runWithEachLoss(t, func(t *testing.T, loseRecords func(*simulation, uint64)) {
		for _, isGroup := range []bool{false, true} {
			s, author, reader, id := newContactPair(t)
			if isGroup {
				id = s.createGroup(author, reader)
			}
			backupRound := s.round
			expected := s.sendBacklog(author, id, 28)
			s.runUntilIdle()

			loseRecords(s, backupRound)
			author.slotCount = 1
			s.runRounds(2)
			expected = append(expected, author.sendText(id, "new").Text)
			if roundCount := s.runUntil(func() bool { return slices.Contains(reader.listTexts(id), "new") }); roundCount > maxRoundCount {
				t.Errorf("isGroup=%v: the new text took %d rounds, expected at most %d", isGroup, roundCount, maxRoundCount)
			}
			s.runUntilIdle()
			s.expectTexts(reader, id, expected...)
		}
	})
}
