package entrystate

import (
	"testing"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

var testSchedule = directory.Schedule{ForegroundSlots: 1, SlotLimit: directory.MaxSlotsPerRound, DayRounds: 172_800}

// budgetDriver runs a shard with the default schedule as a replica does: it checks the budget, and then proposes.
type budgetDriver struct {
	t        *testing.T
	state    *Shard
	position int
	round    uint64
}

func newBudgetDriver(t *testing.T) *budgetDriver {
	return &budgetDriver{t: t, state: NewShard(testSlotSize, directory.Schedule{ForegroundSlots: 1, SlotLimit: 8, DayRounds: 172_800})}
}

func (d *budgetDriver) applyRecord(record []byte) {
	applyCommand(d.t, d.state, d.position, record)
	d.position++
}

func (d *budgetDriver) openNextRound(quota uint32) {
	d.applyRecord(EncodeCommand(&hushpb.EntryShardCommand{Command: &hushpb.EntryShardCommand_Release{Release: d.round}}))
	d.round++
	plan := &hushpb.RoundPlan{Round: d.round, ShardQuota: quota, DirectorySerial: newTestSubmission(0, 0, d.round, 1).DirectorySerial}
	d.applyRecord(EncodeCommand(&hushpb.EntryShardCommand{Command: &hushpb.EntryShardCommand_Open{Open: plan}}))
}

// submitSlots reports whether the slots were admitted.
func (d *budgetDriver) submitSlots(id, member byte, slotCount int) bool {
	sub := newTestSubmission(id, member, d.round, slotCount)
	if d.state.ExceedsBudget(sub) {
		return false
	}
	d.applyRecord(EncodeAdmission([]*Submission{sub}, 0, testSlotSize))
	saved, _ := d.state.FindOutcome(sub)
	return saved.Batch != nil
}

func TestBudgetBoundsAMembersSlots(t *testing.T) {
	const roundCount = 172_800 / 16
	for _, sizes := range [][]int{{8, 1}, {1, 7}, {1, 1, 1, 1, 1, 1, 1, 1}} {
		driver, admittedCount := newBudgetDriver(t), 0
		for round := range roundCount {
			driver.openNextRound(1000)
			previousCount := admittedCount
			for id, size := range sizes {
				if driver.submitSlots(byte(id), 1, size) {
					admittedCount += size
				}
			}
			if admittedCount == previousCount {
				t.Fatalf("sizes %v: round %d admitted no slot, expected at least the foreground rate", sizes, round)
			}
			if round == roundCount/2 { // A restart must not refill the budget.
				driver.openNextRound(1000)
				driver.applyRecord(EncodeCommand(&hushpb.EntryShardCommand{Command: &hushpb.EntryShardCommand_Release{Release: driver.round}}))
				restored := NewShard(testSlotSize, driver.state.schedule)
				copySnapshot(t, driver.state, restored)
				driver.state = restored
			}
		}
		if expected := int(driver.round) + directory.DailyExtraSlots*17/16; admittedCount <= expected-8 || admittedCount > expected {
			t.Errorf("sizes %v: %d slots were admitted, expected %d", sizes, admittedCount, expected)
		}
	}
}

func TestLedgerForgetsMembers(t *testing.T) {
	driver := newBudgetDriver(t)
	driver.openNextRound(2000)
	driver.submitSlots(1, 1, 8) // This member then stays in the foreground,
	driver.submitSlots(2, 2, 8) // this one leaves,
	driver.submitSlots(3, 3, 1) // and this one never exceeds the foreground rate.
	if count := len(driver.state.ledger.budgets); count != 2 {
		t.Fatalf("the ledger has %d members, expected 2", count)
	}
	for range 64 * 172_800 / directory.DailyExtraSlots {
		driver.openNextRound(2000)
		driver.submitSlots(1, 1, 1)
	}
	if count := len(driver.state.ledger.budgets); count != 0 {
		t.Fatalf("the ledger has %d members after their budgets have refilled, expected 0", count)
	}
}

func TestSpareSlotsExcludeThoseOfTheExpectedMembers(t *testing.T) {
	driver := newBudgetDriver(t)
	driver.openNextRound(100)
	for member := range byte(90) {
		driver.submitSlots(member, member, 1)
	}
	driver.applyRecord(EncodeCommand(&hushpb.EntryShardCommand{Command: &hushpb.EntryShardCommand_Seal{Seal: driver.round}}))
	driver.openNextRound(100)
	driver.submitSlots(1, 1, 1)
	driver.submitSlots(2, 1, 7)
	if count := driver.state.CountSpareSlots(driver.round); count != 3 {
		t.Errorf("%d slots are spare, expected 3", count)
	}
}

func TestRoundWithACatchUpOfVersion2IsNotMixedAgain(t *testing.T) {
	driver := newBudgetDriver(t)
	driver.openNextRound(1000)
	driver.submitSlots(1, 1, 64)
	if phase := driver.state.ViewRound(driver.round).Phase; phase != PhaseAbandoned {
		t.Errorf("the round has phase %d, expected %d", phase, PhaseAbandoned)
	}
}
