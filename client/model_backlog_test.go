package client

import (
	"time"

	"hushmarket.example/hush/internal/testutil"
)

// leaveBehind gives reader a backlog from author, and brings it back on low with one page a round. The
// following actions then meet a member who has shown some of the newest texts, and lacks earlier records.
func (w *modelWorld) leaveBehind(author, reader *member, parameter int) {
	if reader.isOffline || author.isOffline {
		return
	}
	w.resumeDevice(reader)
	reader.isOffline = true
	w.recordCall(nil, "%v is offline: true", getModelName(reader))
	conversationID := []string{w.oracle.chatIDs[modelPair{author, reader}], w.oracle.groupID}[parameter%2]
	for index := range 12 + parameter/2 {
		w.sendMessage(author, conversationID, []int{0, 0, 0, 0, 0, 3}[(parameter+index)%6])
	}
	w.advanceRounds(10 + parameter/4)
	w.skipTime([]time.Duration{0, time.Minute, 11 * time.Minute}[parameter%3])
	testutil.PanicOnError(reader.SetDataUsage(DataLow))
	reader.isOffline, reader.env.Connection.Status.SyncRound, reader.slotCount = false, w.round, 1
	w.recordCall(nil, "%v returns on low", getModelName(reader))
	w.advanceRounds(2 + parameter%4)
}
