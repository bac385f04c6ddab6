package entrystate

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"

	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/memberlink"
	"hushmarket.example/hush/internal/protocol/suspensionlist"
	"hushmarket.example/hush/internal/replica"
)

const (
	memberKeySize = 32
	digestSize    = len(memberlink.Digest{})
)

type MemberKey = [memberKeySize]byte

// Phase only increases, and a round is either sealed or abandoned, never both.
type Phase int

// The phases of a round on a shard.
const (
	PhaseUnknown Phase = iota
	PhaseOpen
	PhaseSealed
	PhaseAbandoned
	PhaseReleased
)

// Shard is the state machine of an entry shard. Onions exist only in the Raft log and, as
// slices of its commands, in memory: a snapshot is taken at an index before every retained round.
type Shard struct {
	// Signal is broadcast after every command but an admission.
	notify.Signal
	// elementSize is the size of a member key and a slot.
	elementSize int
	schedule    directory.Schedule

	mutex        sync.RWMutex
	appliedIndex uint64
	// rounds holds only rounds above releasedRound.
	rounds        map[uint64]*shardRound
	releasedRound uint64
	suspensions   *suspensionlist.List
	ledger        budgetLedger
	uploads       uploadLedger
	// recentMemberCounts holds the numbers of members in recentRounds, the last closed ones, newest first. Neither is replicated state.
	recentMemberCounts [2]int
	recentRounds       [2]uint64
	// laneRounds holds the newest round for which each lane has proposed an admission, even after the seal. It is not replicated state.
	laneRounds [dataflow.LaneCount]uint64
}

type shardRound struct {
	plan  *hushpb.RoundPlan
	phase Phase
	// baseIndex is the index of the last command before the one that opened the round.
	baseIndex uint64
	// lanes holds the elements of the Sealed stage, in log order.
	lanes      [dataflow.LaneCount][][]byte
	onionCount int // at most plan.ShardQuota
	admissions map[memberlink.Digest]Admission
	slotCounts map[MemberKey]int // each at most Schedule.SlotLimit
}

// Admission locates a saved submission. The zero value means none.
type Admission struct {
	Batch *AdmittedBatch
	// leafIndex is its index in Batch.digests, and FirstElement that of its first slot in the lane.
	leafIndex, FirstElement int
}

// AdmittedBatch holds the submissions that one command added. They share a receipt root.
type AdmittedBatch struct {
	Plan    *hushpb.RoundPlan
	Lane    uint32
	digests []memberlink.Digest

	// receipts is a local cache, not replicated state.
	signOnce sync.Once
	receipts []*hushpb.Receipt
}

// SignReceipt returns the submission's receipt. The first call signs those of its whole batch.
func (a Admission) SignReceipt(network *directory.Network, identityKey ed25519.PrivateKey) *hushpb.Receipt {
	batch := a.Batch
	batch.signOnce.Do(func() {
		batch.receipts = memberlink.SignReceipts(network, identityKey, batch.Plan.Round, batch.digests)
	})
	return batch.receipts[a.leafIndex]
}

// Submission is one member's slots for one round.
type Submission struct {
	Member          MemberKey
	Digest          memberlink.Digest
	Round           uint64
	DirectorySerial uint64
	SlotCount       int
	// Slots is read only by EncodeAdmission.
	Slots []byte
}

// NewShard returns the state before any command. slotSize is the size of a tag, its signature and an onion.
func NewShard(slotSize int, schedule directory.Schedule) *Shard {
	return &Shard{
		schedule: schedule, elementSize: memberKeySize + slotSize, rounds: map[uint64]*shardRound{}, suspensions: new(suspensionlist.List),
		ledger: budgetLedger{schedule: schedule, budgets: map[MemberKey]directory.SlotBudget{}},
	}
}

// Apply implements replica.StateMachine. Every command is idempotent.
func (s *Shard) Apply(index uint64, record []byte) ([]byte, error) {
	var header hushpb.EntryShardCommand
	body, err := decodeRecord(record, &header)
	if err != nil {
		return nil, err
	}
	if header.GetAdmit() == nil {
		defer s.Broadcast()
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch command := header.Command.(type) {
	case *hushpb.EntryShardCommand_Open:
		s.openRound(command.Open)
	case *hushpb.EntryShardCommand_Admit:
		err = s.admitBatch(command.Admit, body, index > s.ledger.appliedIndex)
	case *hushpb.EntryShardCommand_Seal:
		s.closeRound(command.Seal, PhaseSealed)
	case *hushpb.EntryShardCommand_Abandon:
		s.closeRound(command.Abandon, PhaseAbandoned)
	case *hushpb.EntryShardCommand_Release:
		s.ledger.pruneBudgets(s.releasedRound, command.Release)
		s.uploads.pruneBudgets(s.releasedRound, command.Release)
		s.releasedRound = max(s.releasedRound, command.Release)
		maps.DeleteFunc(s.rounds, func(number uint64, _ *shardRound) bool { return number <= s.releasedRound })
	case *hushpb.EntryShardCommand_Suspensions:
		s.suspensions, err = s.suspensions.ReplaceHead(command.Suspensions)
	case *hushpb.EntryShardCommand_SuspensionDelta:
		err = s.updateSuspensions(command.SuspensionDelta)
	case *hushpb.EntryShardCommand_UploadCharges:
		s.uploads.applyCharges(command.UploadCharges)
	default:
		err = errors.New("unknown entry shard command")
	}
	s.appliedIndex, s.ledger.appliedIndex = index, max(s.ledger.appliedIndex, index)
	return nil, err
}

func (s *Shard) openRound(plan *hushpb.RoundPlan) {
	if plan.Round > s.releasedRound && s.rounds[plan.Round] == nil {
		s.rounds[plan.Round] = &shardRound{
			plan:       plan,
			phase:      PhaseOpen,
			baseIndex:  s.appliedIndex,
			admissions: make(map[memberlink.Digest]Admission, s.getExpectedCount()),
			slotCounts: make(map[MemberKey]int, s.getExpectedCount()),
		}
	}
}

func (s *Shard) closeRound(number uint64, phase Phase) {
	if round := s.rounds[number]; round != nil && round.phase == PhaseOpen {
		// Only an open round reads slotCounts.
		round.phase, round.slotCounts, s.recentMemberCounts = phase, nil, [2]int{len(round.slotCounts), s.recentMemberCounts[0]}
		s.recentRounds = [2]uint64{number, s.recentRounds[0]}
	}
}

func (s *Shard) getExpectedCount() int { return slices.Max(s.recentMemberCounts[:]) }

func (s *Shard) admitBatch(header *hushpb.EntryAdmission, elements []byte, isCharged bool) error {
	var onionCount int
	for _, slotCount := range header.SlotCounts {
		onionCount += int(slotCount)
	}
	if header.Lane >= dataflow.LaneCount || slices.Contains(header.SlotCounts, 0) ||
		len(header.Digests) != len(header.SlotCounts)*digestSize || len(elements) != onionCount*s.elementSize {
		return fmt.Errorf("admission to round %d does not match its body of %d bytes", header.Round, len(elements))
	}
	round := s.rounds[header.Round]
	if round == nil {
		return nil
	}
	if len(header.SlotCounts) > 0 && int(slices.Max(header.SlotCounts)) > s.schedule.SlotLimit {
		// Only the log of version 2 has such a submission. That may have mixed the round with it, so this one must not without (I4).
		s.closeRound(header.Round, PhaseAbandoned)
	}
	s.laneRounds[header.Lane] = max(s.laneRounds[header.Lane], header.Round)
	batch := &AdmittedBatch{Plan: round.plan, Lane: header.Lane, digests: make([]memberlink.Digest, 0, len(header.SlotCounts))}
	lane := &round.lanes[header.Lane]
	for index, slotCount := range header.SlotCounts {
		next := Submission{MemberKey(elements), memberlink.Digest(header.Digests[index*digestSize:]), header.Round, round.plan.DirectorySerial, int(slotCount), nil}
		size := next.SlotCount * s.elementSize
		if existing, refused := round.findOutcome(&next, &s.schedule); existing.Batch == nil && refused == nil {
			round.admissions[next.Digest] = Admission{batch, len(batch.digests), len(*lane)}
			memberSlotCount := round.slotCounts[next.Member] + next.SlotCount
			round.slotCounts[next.Member] = memberSlotCount
			round.onionCount += next.SlotCount
			if isCharged {
				s.ledger.chargeSlots(next.Member, header.Round, next.SlotCount, memberSlotCount)
			}
			batch.digests = append(batch.digests, next.Digest)
			*lane = slices.AppendSeq(*lane, slices.Chunk(elements[:size], s.elementSize))
		}
		elements = elements[size:]
	}
	return nil
}

// findOutcome holds the admission rules. It returns neither value if c can be admitted now. Each
// refusal's condition stays true forever, so it is correct on a replica that lags.
func (r *shardRound) findOutcome(c *Submission, schedule *directory.Schedule) (Admission, *memberlink.Refusal) {
	existing, memberSlotCount := r.admissions[c.Digest], r.slotCounts[c.Member]+c.SlotCount
	switch {
	case existing.Batch != nil:
		return existing, nil
	case r.phase == PhaseAbandoned:
		return Admission{}, ErrOutcomeUnknown
	case r.phase == PhaseSealed:
		return Admission{}, ErrRoundSealed
	case c.DirectorySerial != r.plan.DirectorySerial:
		return Admission{}, ErrStaleDirectory
	case r.onionCount+c.SlotCount > int(r.plan.ShardQuota):
		return Admission{}, ErrQuotaReached
	case memberSlotCount > schedule.SlotLimit:
		return Admission{}, ErrSlotLimit
	default:
		return Admission{}, nil
	}
}

func (s *Shard) updateSuspensions(delta *hushpb.SuspensionDelta) error {
	outcome, err := s.suspensions.ApplyDelta(delta)
	s.suspensions = outcome.List
	return err
}

// Snapshot implements replica.StateMachine. Its content is newer than its index. Replay converges
// nonetheless, because its fields only increase, rounds do not affect each other, and the ledger skips what it includes.
func (s *Shard) Snapshot() (replica.Snapshot, error) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	index := s.appliedIndex
	for _, round := range s.rounds {
		index = min(index, round.baseIndex)
	}
	state := &hushpb.EntryShardState{ReleasedRound: s.releasedRound, Suspensions: s.suspensions.Signed, SuspensionPages: s.suspensions.ListPages()}
	s.ledger.saveBudgets(state)
	state.UploadLedger = s.uploads.saveBudgets()
	return recordSnapshot{index, state}, nil
}

// Restore implements replica.StateMachine.
func (s *Shard) Restore(index uint64, reader io.Reader) error {
	var state hushpb.EntryShardState
	if err := readSnapshot(reader, &state); err != nil {
		return err
	}
	defer s.Broadcast()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	clear(s.rounds)
	s.ledger.restoreBudgets(&state)
	s.uploads.restoreBudgets(state.UploadLedger)
	s.appliedIndex, s.releasedRound, s.suspensions = index, state.ReleasedRound, new(suspensionlist.List)
	return s.updateSuspensions(&hushpb.SuspensionDelta{List: state.Suspensions, Pages: state.SuspensionPages})
}

// Close implements replica.StateMachine.
func (s *Shard) Close() error { return nil }

// FindOutcome returns the admission of c, its refusal, or neither if c can be admitted now. For a round
// that is not held, it returns ErrOutcomeUnknown.
func (s *Shard) FindOutcome(c *Submission) (Admission, *memberlink.Refusal) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if round := s.rounds[c.Round]; round != nil {
		return round.findOutcome(c, &s.schedule)
	}
	return Admission{}, ErrOutcomeUnknown
}

// CountSpareSlots returns how many slots of the numbered round's quota remain if as many members submit as to a recent round.
func (s *Shard) CountSpareSlots(number uint64) int {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	round := s.rounds[number]
	if round == nil || round.phase != PhaseOpen {
		return 0
	}
	return int(round.plan.ShardQuota) - round.onionCount - max(s.getExpectedCount()-len(round.slotCounts), 0)*s.schedule.ForegroundSlots
}

// CountDeficit returns by how many members the numbered round falls short of expectedCount, that of a recent
// round, or 0 unless it is open. It does not count submissions, because one member may send several.
// The admissions among unappliedCommands count too, also if some have been applied meanwhile.
func (s *Shard) CountDeficit(number uint64, unappliedCommands [][]byte) (deficit, expectedCount int) {
	pendingMembers := s.collectMembers(number, unappliedCommands)
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	// Members on low data submit to every second round, so the previous round has other members.
	if expectedCount = s.getExpectedCount(); s.recentRounds[1]+2 == number {
		expectedCount = s.recentMemberCounts[1]
	}
	if round := s.rounds[number]; round != nil && round.phase == PhaseOpen {
		maps.DeleteFunc(pendingMembers, func(member MemberKey, _ bool) bool { return round.slotCounts[member] > 0 })
		deficit = expectedCount - len(round.slotCounts) - len(pendingMembers)
	}
	return deficit, expectedCount
}

// ListEmptyLanes maps each lane that has no admission to the numbered round to the newest round for which it has proposed
// one, if any. It returns none unless the round is open. The admissions among unappliedCommands count too.
func (s *Shard) ListEmptyLanes(number uint64, unappliedCommands [][]byte) map[uint32]uint64 {
	emptyLanes := map[uint32]uint64{}
	s.mutex.RLock()
	if round := s.rounds[number]; round != nil && round.phase == PhaseOpen {
		for lane, lastRound := range s.laneRounds {
			if lastRound != 0 && len(round.lanes[lane]) == 0 {
				emptyLanes[uint32(lane)] = lastRound
			}
		}
	}
	s.mutex.RUnlock()
	for _, command := range unappliedCommands {
		var header hushpb.EntryShardCommand
		if _, err := decodeRecord(command, &header); err == nil && header.GetAdmit().GetRound() == number {
			delete(emptyLanes, header.GetAdmit().GetLane())
		}
	}
	return emptyLanes
}

// IsPending reports whether the numbered round can still open: neither it nor a later one has.
func (s *Shard) IsPending(number uint64) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.rounds[number] != nil {
		return false
	}
	for opened := range s.rounds {
		if opened > number {
			return false
		}
	}
	return number > s.releasedRound
}

// collectMembers returns the members that commands admit to the numbered round. Apply reports a malformed command.
func (s *Shard) collectMembers(number uint64, commands [][]byte) map[MemberKey]bool {
	members := map[MemberKey]bool{}
	for _, command := range commands {
		var header hushpb.EntryShardCommand
		if elements, err := decodeRecord(command, &header); err == nil && header.GetAdmit().GetRound() == number {
			for ; len(elements) >= s.elementSize; elements = elements[s.elementSize:] {
				members[MemberKey(elements)] = true
			}
		}
	}
	return members
}

// RoundView is an immutable view of a round. Only phase is set for a round that is not held.
type RoundView struct {
	Plan  *hushpb.RoundPlan
	Phase Phase
	Lanes [dataflow.LaneCount][][]byte
}

// ViewRound returns the current view of the numbered round.
func (s *Shard) ViewRound(number uint64) RoundView {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if round := s.rounds[number]; round != nil {
		return RoundView{round.plan, round.phase, round.lanes}
	}
	if number <= s.releasedRound {
		return RoundView{Phase: PhaseReleased}
	}
	return RoundView{}
}

// ListPlans returns the plans of the retained rounds, in no particular order.
func (s *Shard) ListPlans() (plans []*hushpb.RoundPlan) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, round := range s.rounds {
		plans = append(plans, round.plan)
	}
	return plans
}

// BuildReport returns the fields of a ShardReport that come from the replicated state.
func (s *Shard) BuildReport() *hushpb.ShardReport {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	report := &hushpb.ShardReport{LastRound: s.releasedRound, SealedSizes: map[uint64]uint32{}}
	for number, round := range s.rounds {
		report.LastRound = max(report.LastRound, number)
		if round.phase == PhaseSealed {
			report.SealedSizes[number] = uint32(round.onionCount)
		}
	}
	return report
}

// GetReleasedRound returns the round up to which all rounds are released.
func (s *Shard) GetReleasedRound() uint64 {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.releasedRound
}

// GetSuspensions returns the newest list, which is never nil.
func (s *Shard) GetSuspensions() *suspensionlist.List {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.suspensions
}
