package mailbox_test

import (
	"testing"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/role/mailbox/shardstate"
	"hushmarket.example/hush/onion"
)

func TestStagingIsPipelinedAndKeepsAnEarlierChunkCount(t *testing.T) {
	config := shardstate.Config{Layout: onion.Layout{RecordBodySize: 512, RecordsPerReply: 1, TrailerSize: 500}, BatchBytes: 1_000_000}
	for _, test := range []struct {
		recordCount   int
		staged        *shardstate.Round
		expectedCount int
	}{{0, nil, 1}, {100, nil, 1}, {600, nil, 6}, {2000, nil, 8}, {10_000, nil, 11}, {600, &shardstate.Round{ChunkCount: 1}, 1}} {
		assignment := &hushpb.RoundAssignment{Plan: &hushpb.RoundPlan{}}
		for index := range test.recordCount {
			address := [onion.AddressSize]byte{byte(index), byte(index >> 8)}
			assignment.Answers = append(assignment.Answers, &hushpb.AnswerRecord{Address: address[:], WriteId: make([]byte, onion.WriteIDSize)})
		}
		round, builders := config.ResumeStageCommands(test.staged, assignment, new(shardstate.Input))
		if len(builders) != test.expectedCount || int(round.ChunkCount) != test.expectedCount {
			t.Errorf("%d records make %d commands and a chunk count of %d, expected %d", test.recordCount, len(builders), round.ChunkCount, test.expectedCount)
		}
	}
}
