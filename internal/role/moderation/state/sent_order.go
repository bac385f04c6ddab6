package state

// A sender's cases in the order of their messages give each one its context. Messages of one round have no known order.

import (
	"slices"

	"hushmarket.example/hush/internal/protocol/hushpb"
)

const (
	sentOrderTable table = 'k' // sender, 0, the message's round, case ID -> case ID

	// contextCaseCount bounds a case's context in each direction.
	contextCaseCount = 12
)

func buildSentOrderPrefix(sender string) []byte {
	return sentOrderTable.buildKey([]byte(sender), []byte{0})
}

func buildSentOrderKey(c *hushpb.Case) []byte {
	return slices.Concat(buildSentOrderPrefix(c.Message.GetSender()), encodeUint64(c.Message.GetRound()), []byte(c.Id))
}

// indexSentOrder takes the arguments of replaceCase. A case's message never changes.
func (t *transaction) indexSentOrder(previous, updated *hushpb.Case) {
	switch {
	case !t.hasIndexes:
	case previous == nil:
		t.putBytes(buildSentOrderKey(updated), []byte(updated.Id))
	case updated == nil:
		t.deleteKey(buildSentOrderKey(previous))
	}
}

// listContext returns c and the nearest other cases of its sender, in the order of their messages. An entry fault has none.
func (v *View) listContext(c *hushpb.Case) (context []*hushpb.Case) {
	if c.Message.GetSender() == "" {
		return nil
	}
	prefix, key := buildSentOrderPrefix(c.Message.Sender), buildSentOrderKey(c)
	for _, loadID := range v.reader.ScanBackward(prefix, key) {
		if context = append(context, presentCase(v.findCase(string(loadID())))); len(context) == contextCaseCount {
			break
		}
	}
	slices.Reverse(context)
	fullCount := len(context) + 1 + contextCaseCount
	for _, id := range v.scanRange(key, computePrefixEnd(prefix)) {
		if context = append(context, presentCase(v.findCase(string(id)))); len(context) == fullCount {
			break
		}
	}
	return context
}
