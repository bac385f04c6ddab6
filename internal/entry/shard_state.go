package entry

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"

	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/directory"
	"hushmarket.example/hush/internal/hushpb"
	"hushmarket.example/hush/internal/memberlink"
	"hushmarket.example/hush/internal/notify"
	"hushmarket.example/hush/internal/replica"
)

const (
	memberKeySize = 32
	digestSize    = len(memberlink.Digest{})
)

type memberKey = [memberKeySize]byte

// roundPhase only increases, and a round is either sealed or abandoned, never both.
type roundPhase int

const (
	phaseUnknown roundPhase = iota
	phaseOpen
	phaseSealed
	phaseAbandoned
	phaseReleased
)

// shardState is the state machine of an entry shard. Onions exist only in the Raft log and, as
// slices of its commands, in memory: a snapshot is taken at an index before every retained round.
type shardState struct {
	// Signal is broadcast after every command but an admission.
	notify.Signal
	// elementSize is the size of a member key and a slot.
	elementSize int

	mutex        sync.RWMutex
	appliedIndex uint64
	// rounds holds only rounds above releasedRound.
	rounds        map[uint64]*shardRound
	releasedRound uint64
	suspensions   *suspensionList
}

type shardRound struct {
	plan  *hushpb.RoundPlan
	phase roundPhase
	// baseIndex is the index of the last command before the one that opened the round.
	baseIndex uint64
	// lanes holds the elements of the Sealed stage, in log order.
	lanes      [dataflow.LaneCount][][]byte
	onionCount int // at most plan.ShardQuota
	admissions map[memberlink.Digest]admission
	slotCounts map[memberKey]int // each at most directory.MaxSlotsPerRound
}

// admission locates a saved submission. The zero value means none.
type admission struct {
	batch *admittedBatch
	// leafIndex is its index in batch.digests, and firstElement that of its first slot in the lane.
	leafIndex, firstElement int
}

// admittedBatch holds the submissions that one command added. They share a receipt root.
type admittedBatch struct {
	plan    *hushpb.RoundPlan
	lane    uint32
	digests []memberlink.Digest

	// receipts is a local cache, not replicated state.
	signOnce sync.Once
	receipts []*hushpb.Receipt
}

// candidate is what the admission rules need to know about a submission.
type candidate struct {
	member          memberKey
	digest          memberlink.Digest
	round           uint64
	directorySerial uint64
	slotCount       int
}

// suspensionList is immutable.
type suspensionList struct {
	signed    *hushpb.Signed
	version   uint64
	standings map[string]*hushpb.MemberStanding
}

// findStanding returns nil for a member without sanctions.
func (l *suspensionList) findStanding(member memberKey) *hushpb.MemberStanding {
	return l.standings[string(member[:])]
}

func newShardState(elementSize int) *shardState {
	return &shardState{elementSize: elementSize, rounds: map[uint64]*shardRound{}, suspensions: new(suspensionList)}
}

// Apply implements replica.StateMachine. Every command is idempotent.
func (s *shardState) Apply(index uint64, record []byte) ([]byte, error) {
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
		err = s.admitBatch(command.Admit, body)
	case *hushpb.EntryShardCommand_Seal:
		s.closeRound(command.Seal, phaseSealed)
	case *hushpb.EntryShardCommand_Abandon:
		s.closeRound(command.Abandon, phaseAbandoned)
	case *hushpb.EntryShardCommand_Release:
		s.releasedRound = max(s.releasedRound, command.Release)
		maps.DeleteFunc(s.rounds, func(number uint64, _ *shardRound) bool { return number <= s.releasedRound })
	case *hushpb.EntryShardCommand_Suspensions:
		err = s.updateSuspensions(command.Suspensions)
	default:
		err = errors.New("unknown entry shard command")
	}
	s.appliedIndex = index
	return nil, err
}

func (s *shardState) openRound(plan *hushpb.RoundPlan) {
	if plan.Round > s.releasedRound && s.rounds[plan.Round] == nil {
		s.rounds[plan.Round] = &shardRound{
			plan:       plan,
			phase:      phaseOpen,
			baseIndex:  s.appliedIndex,
			admissions: map[memberlink.Digest]admission{},
			slotCounts: map[memberKey]int{},
		}
	}
}

func (s *shardState) closeRound(number uint64, phase roundPhase) {
	if round := s.rounds[number]; round != nil && round.phase == phaseOpen {
		round.phase = phase
	}
}

func (s *shardState) admitBatch(header *hushpb.EntryAdmission, elements []byte) error {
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
	batch := &admittedBatch{plan: round.plan, lane: header.Lane, digests: make([]memberlink.Digest, 0, len(header.SlotCounts))}
	lane := &round.lanes[header.Lane]
	for index, slotCount := range header.SlotCounts {
		next := candidate{memberKey(elements), memberlink.Digest(header.Digests[index*digestSize:]), header.Round, round.plan.DirectorySerial, int(slotCount)}
		size := next.slotCount * s.elementSize
		if existing, refused := round.findOutcome(&next); existing.batch == nil && refused == nil {
			round.admissions[next.digest] = admission{batch, len(batch.digests), len(*lane)}
			round.slotCounts[next.member] += next.slotCount
			round.onionCount += next.slotCount
			batch.digests = append(batch.digests, next.digest)
			*lane = slices.AppendSeq(*lane, slices.Chunk(elements[:size], s.elementSize))
		}
		elements = elements[size:]
	}
	return nil
}

// findOutcome holds the admission rules. It returns neither value if c can be admitted now. Each
// refusal's condition stays true forever, so it is correct on a replica that lags.
func (r *shardRound) findOutcome(c *candidate) (admission, *refusal) {
	existing := r.admissions[c.digest]
	switch {
	case existing.batch != nil:
		return existing, nil
	case r.phase == phaseAbandoned:
		return admission{}, errOutcomeUnknown
	case r.phase == phaseSealed:
		return admission{}, errRoundSealed
	case c.directorySerial != r.plan.DirectorySerial:
		return admission{}, errStaleDirectory
	case r.onionCount+c.slotCount > int(r.plan.ShardQuota):
		return admission{}, errQuotaReached
	case r.slotCounts[c.member]+c.slotCount > directory.MaxSlotsPerRound:
		return admission{}, errSlotLimit
	default:
		return admission{}, nil
	}
}

func (s *shardState) updateSuspensions(signed *hushpb.Signed) error {
	list, err := hushpb.Unmarshal[hushpb.SuspensionList](signed.GetPayload())
	if err != nil || list.Version <= s.suspensions.version {
		return err
	}
	s.suspensions = &suspensionList{signed, list.Version, make(map[string]*hushpb.MemberStanding, len(list.Standings))}
	for _, standing := range list.Standings {
		s.suspensions.standings[string(standing.MemberKey)] = standing
	}
	return nil
}

// Snapshot implements replica.StateMachine. Its content is newer than its index. Replay converges
// nonetheless, because both fields only increase and rounds do not affect each other.
func (s *shardState) Snapshot() (replica.Snapshot, error) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	index := s.appliedIndex
	for _, round := range s.rounds {
		index = min(index, round.baseIndex)
	}
	state := &hushpb.EntryShardState{ReleasedRound: s.releasedRound, Suspensions: s.suspensions.signed}
	return replica.NewBytesSnapshot(index, encodeRecord(state, 0)), nil
}

// Restore implements replica.StateMachine.
func (s *shardState) Restore(index uint64, reader io.Reader) error {
	var state hushpb.EntryShardState
	if err := readSnapshot(reader, &state); err != nil {
		return err
	}
	defer s.Broadcast()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	clear(s.rounds)
	s.appliedIndex, s.releasedRound, s.suspensions = index, state.ReleasedRound, new(suspensionList)
	return s.updateSuspensions(state.Suspensions)
}

// Close implements replica.StateMachine.
func (s *shardState) Close() error { return nil }

// findOutcome is shardRound.findOutcome. For a round that is not held, it returns errOutcomeUnknown.
func (s *shardState) findOutcome(c *candidate) (admission, *refusal) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if round := s.rounds[c.round]; round != nil {
		return round.findOutcome(c)
	}
	return admission{}, errOutcomeUnknown
}

// roundView is an immutable view of a round. Only phase is set for a round that is not held.
type roundView struct {
	plan  *hushpb.RoundPlan
	phase roundPhase
	lanes [dataflow.LaneCount][][]byte
}

func (s *shardState) viewRound(number uint64) roundView {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if round := s.rounds[number]; round != nil {
		return roundView{round.plan, round.phase, round.lanes}
	}
	if number <= s.releasedRound {
		return roundView{phase: phaseReleased}
	}
	return roundView{}
}

func (s *shardState) listPlans() (plans []*hushpb.RoundPlan) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, round := range s.rounds {
		plans = append(plans, round.plan)
	}
	return plans
}

// buildReport returns the fields of a ShardReport that come from the replicated state.
func (s *shardState) buildReport() *hushpb.ShardReport {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	report := &hushpb.ShardReport{LastRound: s.releasedRound, SealedSizes: map[uint64]uint32{}}
	for number, round := range s.rounds {
		report.LastRound = max(report.LastRound, number)
		if round.phase == phaseSealed {
			report.SealedSizes[number] = uint32(round.onionCount)
		}
	}
	return report
}

func (s *shardState) getReleasedRound() uint64 {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.releasedRound
}

func (s *shardState) getSuspensions() *suspensionList {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.suspensions
}
