package controlstate

import (
	"bytes"
	"iter"
	"time"

	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/replica/kv"
	"hushmarket.example/hush/onion"
)

const (
	// MaxQueuedAnswerBytes bounds the queued answers, so that one round's answers fit in one gRPC message.
	MaxQueuedAnswerBytes = 48 << 20
	// answersPerSecond is four times the rate of the largest report flood that a network is sized for.
	answersPerSecond = 8192
	minAnswerLimit   = 4096
)

// DeriveAnswerLimit returns a network's Open.AnswerLimit.
func DeriveAnswerLimit(roundInterval time.Duration) uint32 {
	return uint32(max(answersPerSecond*roundInterval/time.Second, minAnswerLimit))
}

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

type answerIterator = iter.Seq2[[]byte, func() []byte]

// scanAnswers yields the answers that pending carries.
func scanAnswers(reader *kv.Reader, pending *PendingRound) answerIterator {
	firstKey, endKey := pending.FirstAnswerKey, pending.EndAnswerKey
	if len(firstKey) == 0 {
		firstKey = kv.BuildKey(answerTable, pending.FirstAnswerRound)
	}
	if len(endKey) == 0 {
		endKey = kv.BuildKey(answerTable, pending.Open.Plan.Round+1)
	}
	return reader.Scan(firstKey, endKey)
}

// assignAnswers gives a new round the oldest due answers that no other round carries, up to its AnswerLimit. It
// exceeds that, by at most as many again, rather than separate answers with the same address and due round.
func (t transaction) assignAnswers(pending *PendingRound) {
	pending.FirstAnswerKey = t.head.NextAnswerKey
	answerCount, limit := 0, int(pending.Open.AnswerLimit)
	var previousPrefix []byte
	for key := range scanAnswers(t.Reader, pending) {
		if limit > 0 && answerCount >= limit && (answerCount == 2*limit || !bytes.HasPrefix(key, previousPrefix)) {
			pending.EndAnswerKey = bytes.Clone(key)
			break
		}
		answerCount, previousPrefix = answerCount+1, append(previousPrefix[:0], key[:kv.NumberKeySize+onion.AddressSize]...)
	}
	t.head.NextAnswerKey = pending.EndAnswerKey
}

func listAnswers(reader *kv.Reader, pending *PendingRound, partitions *dataflow.AddressPartitions, withBodies bool) (answers []*hushpb.AnswerRecord) {
	for key, loadValue := range scanAnswers(reader, pending) {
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

// settleAnswers removes the answers of decided rounds, and queues them again unless isCommitted.
func (t transaction) settleAnswers(answers answerIterator, isCommitted bool) {
	for key, loadValue := range answers {
		body := loadValue()
		t.Delete(key)
		t.head.QueuedAnswerBytes -= uint64(len(key) + len(body))
		if !isCommitted {
			t.storeAnswer(0, body, key[kv.NumberKeySize:])
		}
	}
}
