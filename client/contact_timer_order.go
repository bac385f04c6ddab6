package client

import "slices"

// The mix reorders the records of a round, so a contact's change of its timer can follow a later one.

// maxPeerTimerSequenceCount bounds timerHistory.PeerTimerSequences.
const maxPeerTimerSequenceCount = 16

// insertPeerTimerSequence returns the next higher sequence number if sequence is new and lies between two known ones, and otherwise 0.
func (r *contactRecord) insertPeerTimerSequence(sequence uint64) (nextSequence uint64) {
	sequences := r.PeerTimerSequences
	if len(sequences) == 0 {
		sequences = []uint64{r.TimerSequence}
	}
	index, isKnown := slices.BinarySearch(sequences, sequence)
	if isKnown || index == 0 {
		return 0
	}
	if index < len(sequences) {
		nextSequence = sequences[index]
	}
	sequences = slices.Insert(sequences, index, sequence)
	r.PeerTimerSequences = sequences[max(len(sequences)-maxPeerTimerSequenceCount, 0):]
	return nextSequence
}

// applyOvertakenTimer corrects this member's texts from firstRound to just before endRound, when the contact's timer was seconds.
func (s *contactSync) applyOvertakenTimer(conversation *conversationRecord, seconds uint32, firstRound, endRound uint64) {
	var kept, restored []*messageRecord
	for message := range s.messages.scanTextsBackward(conversation) {
		if message.Author != s.profile.MemberKey || message.State != MessageDelivered || message.Round >= endRound {
			continue
		}
		if message.Round < firstRound {
			break
		}
		if message.TimerSeconds != 0 && message.TimerSeconds != seconds {
			kept, message.CancelledTimerSeconds = append(kept, message), message.TimerSeconds
		} else if seconds != 0 && message.CancelledTimerSeconds == seconds {
			restored = append(restored, message)
		}
	}
	s.removeTimers(kept)
	s.restoreTimers(restored)
}
