package controlstate

import (
	"bytes"
	"iter"

	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/replica/kv"
	"hushmarket.example/hush/onion"
)

// MaxQueuedAnswerBytes bounds the queued answers, so that one round's answers fit in one gRPC message.
const MaxQueuedAnswerBytes = 48 << 20

// enqueueAnswers queues each answer for a round that is not yet opened, so that the answers of a
// pending round never change. It returns false once the queue is full.
func (t transaction) enqueueAnswers(answers []*hushpb.AnswerRecord) bool {
	for _, answer := range answers {
		if t.head.QueuedAnswerBytes >= MaxQueuedAnswerBytes {
			return false
		}
		t.storeAnswer(answer.VisibleRound, answer.Body, answer.Address, answer.WriteId)
	}
	return true
}

func (t transaction) storeAnswer(visibleRound uint64, body []byte, keySuffixes ...[]byte) {
	if key := kv.BuildKey(answerTable, max(visibleRound, GetLastOpenedRound(t.head)+1), keySuffixes...); t.Get(key) == nil {
		t.Set(key, body)
		t.head.QueuedAnswerBytes += uint64(len(key) + len(body))
	}
}

func scanAnswers(reader *kv.Reader, firstRound, lastRound uint64) iter.Seq2[[]byte, func() []byte] {
	return reader.Scan(kv.BuildKey(answerTable, firstRound), kv.BuildKey(answerTable, lastRound+1))
}

func listAnswers(reader *kv.Reader, pending *PendingRound, partitions *dataflow.AddressPartitions, withBodies bool) (answers []*hushpb.AnswerRecord) {
	for key, loadValue := range scanAnswers(reader, pending.FirstAnswerRound, pending.Open.Plan.Round) {
		if _, suffix := kv.ParseKey(key); partitions.Contains(dataflow.AddressPartitionOf([onion.AddressSize]byte(suffix))) {
			suffix = bytes.Clone(suffix)
			answer := &hushpb.AnswerRecord{Address: suffix[:onion.AddressSize], WriteId: suffix[onion.AddressSize:]}
			if answers = append(answers, answer); withBodies {
				answer.Body = bytes.Clone(loadValue())
			}
		}
	}
	return answers
}

// settleAnswers removes the answers due in a decided range, and queues them again unless isCommitted.
func (t transaction) settleAnswers(firstRound, lastRound uint64, isCommitted bool) {
	for key, loadValue := range scanAnswers(t.Reader, firstRound, lastRound) {
		body := loadValue()
		t.Delete(key)
		t.head.QueuedAnswerBytes -= uint64(len(key) + len(body))
		if !isCommitted {
			t.storeAnswer(0, body, key[kv.NumberKeySize:])
		}
	}
}
