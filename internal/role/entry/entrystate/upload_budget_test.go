package entrystate

import (
	"testing"

	"hushmarket.example/hush/internal/protocol/hushpb"
)

func TestUploadChargesAddUpOnceAndAreForgotten(t *testing.T) {
	d, restored, member := newBudgetDriver(t), newBudgetDriver(t), MemberKey{1}
	encodeCharge := func(lane uint32, round uint64) []byte {
		charges := &hushpb.UploadCharges{Lane: lane, Round: round, MemberKeys: member[:], RefillRounds: []uint64{100}}
		return EncodeCommand(&hushpb.EntryShardCommand{Command: &hushpb.EntryShardCommand_UploadCharges{UploadCharges: charges}})
	}
	log := [][]byte{encodeCharge(0, 10), encodeCharge(1, 10), encodeCharge(0, 11), encodeCharge(0, 10)}
	for _, command := range log {
		d.applyRecord(command)
	}
	copySnapshot(t, d.state, restored.state)
	for _, command := range log { // A snapshot's index is older than its content.
		restored.applyRecord(command)
	}
	if first, second := d.state.GetUploadFullRound(member), restored.state.GetUploadFullRound(member); first != 310 || second != 310 {
		t.Errorf("the budget is full in round %d, and after a restore in %d, expected 310", first, second)
	}
	d.applyRecord(EncodeCommand(&hushpb.EntryShardCommand{Command: &hushpb.EntryShardCommand_Release{Release: 310}}))
	if d.state.GetUploadFullRound(member) != 0 {
		t.Error("the shard remembers a member whose budget is full")
	}
}
