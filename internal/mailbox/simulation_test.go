package mailbox_test

import (
	"crypto/sha512"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/hushpb"
	"hushmarket.example/hush/internal/mailbox/controlstate"
	"hushmarket.example/hush/internal/mailbox/kv"
	"hushmarket.example/hush/internal/mailbox/partitionmap"
	"hushmarket.example/hush/internal/mailbox/shardstate"
	"hushmarket.example/hush/onion"
)

const (
	simulatedLifetime     = 200
	simulatedReportWindow = 300
)

// simulation drives the production state machines one command at a time, in a seeded order.
type simulation struct {
	*model
	random  *rand.Rand
	control *machine[controlstate.Head]
	shards  []*simulatedShard

	isIdle                    bool
	activeShards              []uint32
	openedRound, decidedRound uint64
	bucketBits                map[uint64]uint32
	openedRounds              map[uint64][]operation
	committedRounds           map[uint64][]operation
	// assignedAnswers is by round and shard. queuedAnswers maps a body to its visible round.
	assignedAnswers map[[2]uint64][]*hushpb.AnswerRecord
	queuedAnswers   map[string]uint64
}

type simulatedShard struct {
	*machine[shardstate.Head]
	config       shardstate.Config
	streamCursor controlstate.ShardCursor
	intakeCursor shardstate.IntakeCursor
	assignments  []*hushpb.RoundAssignment
}

func newSimulation(t testingT, seed uint64) *simulation {
	layout := onion.Layout{RecordBodySize: 256, RecordsPerReply: 2, TrailerSize: 8}
	s := &simulation{
		model: newModel(t, layout, simulatedLifetime, func(acknowledgement *hushpb.ReportAcknowledgement) []byte {
			digest := sha512.Sum512(hushpb.Marshal(acknowledgement))
			return digest[:]
		}),
		random:          rand.New(rand.NewPCG(seed, 0)),
		control:         newMachine(t, controlstate.Config{RetentionRounds: 3 * controlstate.SegmentRounds}.Apply, controlstate.LoadHead),
		activeShards:    []uint32{1},
		openedRound:     controlstate.SegmentRounds - 50,
		bucketBits:      map[uint64]uint32{},
		openedRounds:    map[uint64][]operation{},
		committedRounds: map[uint64][]operation{},
		assignedAnswers: map[[2]uint64][]*hushpb.AnswerRecord{},
		queuedAnswers:   map[string]uint64{},
	}
	for number := uint32(1); number <= 3; number++ {
		config := shardstate.Config{Shard: number, Layout: layout, LifetimeRounds: simulatedLifetime, ReportRounds: simulatedReportWindow, BatchBytes: 800, BatchKeys: 7}
		s.shards = append(s.shards, &simulatedShard{
			machine: newMachine(t, config.Apply, shardstate.LoadHead), config: config, streamCursor: controlstate.ShardCursor{Shard: number},
		})
	}
	return s
}

// TestSimulation checks every result against the model while rounds abort, leaders restart, old commands
// are applied again, records expire and partitions move.
func TestSimulation(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		s := newSimulation(t, rapid.Uint64().Draw(t, "seed"))
		s.runSchedule()
		s.checkIntake()
		s.checkIndexes()
	})
}

func (s *simulation) runSchedule() {
	for range 300 {
		s.runStep()
		s.injectFault()
	}
	s.runUntil("the migration ends and all answers are stored", func() bool {
		partitionMap := s.control.head.PartitionMap
		return partitionMap.Migration == nil && slices.Equal(partitionmap.Owners(partitionMap.Owners).ListShards(), s.activeShards) && len(s.queuedAnswers) == 0
	})
}

func (s *simulation) runUntil(description string, condition func() bool) {
	for stepCount := 0; !condition(); stepCount++ {
		if s.runStep(); stepCount > 4000 {
			s.t.Fatalf("no progress while waiting until %s: control head is %v", description, s.control.head)
		}
	}
}

func (s *simulation) runStep() {
	if len(s.control.head.PendingRounds) < 3 {
		s.openRound()
	}
	shard := s.shards[s.random.IntN(len(s.shards))]
	for _, step := range []func(*simulatedShard){s.followControl, s.followControl, s.stageRound, s.importBatch, s.eraseExpired, s.checkPastRound, s.readIntake} {
		if s.random.IntN(4) != 0 {
			step(shard)
		}
	}
}

func (s *simulation) injectFault() {
	shard := s.shards[s.random.IntN(len(s.shards))]
	switch percentile := s.random.IntN(100); {
	case percentile < 1:
		s.activeShards = slices.DeleteFunc([]uint32{1, 2, 3}, func(number uint32) bool { return number != shard.config.Shard && s.random.IntN(2) == 0 })
	case percentile < 3:
		s.openedRound += s.random.Uint64N(simulatedLifetime)
	case percentile < 6:
		s.applyControl(&controlstate.Command{Command: &hushpb.MailboxControlCommand_AbortRound{AbortRound: s.openedRound - s.random.Uint64N(4)}})
	case percentile < 10:
		shard.assignments, shard.streamCursor = nil, controlstate.ShardCursor{Shard: shard.config.Shard, DecidedRound: shard.head.LastDecision.GetRound()}
		shard.intakeCursor = shardstate.IntakeCursor{CompleteRound: shard.intakeCursor.CompleteRound}
	case percentile < 15:
		address := generateAddress(s.random)
		answer := &hushpb.AnswerRecord{
			Address: address[:], WriteId: generateBytes(s.random, 16), Body: generateBytes(s.random, 256), VisibleRound: s.openedRound + s.random.Uint64N(8) - 4,
		}
		s.queuedAnswers[string(answer.Body)] = answer.VisibleRound
		s.applyControl(&controlstate.Command{Command: &hushpb.MailboxControlCommand_Answers{Answers: &hushpb.WriteAnswersRequest{Answers: []*hushpb.AnswerRecord{answer}}}})
	case percentile < 25:
		s.applyControl(s.control.history[s.drawRecentIndex(len(s.control.history))].(*controlstate.Command))
	case percentile < 45 && len(shard.history) > 0:
		shard.applyCommand(shard.history[s.drawRecentIndex(len(shard.history))])
	}
}

func (s *simulation) drawRecentIndex(count int) int {
	return count - 1 - s.random.IntN(1+s.random.IntN(1+s.random.IntN(count)))
}

// applyControl applies a command, and commits the rounds that it decides to the model.
func (s *simulation) applyControl(command *controlstate.Command) {
	s.control.applyCommand(command)
	for _, decision := range readState(s.control, func(reader *kv.Reader) []*hushpb.Decision {
		return controlstate.ListDecisions(reader, s.decidedRound, 10)
	}) {
		if oldestRound := slices.Min(slices.Collect(maps.Keys(s.openedRounds))); decision.Round != oldestRound || decision.PreviousRound != s.decidedRound {
			s.t.Fatalf("decision is %v, expected round %d after %d", decision, oldestRound, s.decidedRound)
		}
		var answers []*hushpb.AnswerRecord
		for _, shard := range decision.MailboxShards {
			answers = append(answers, s.assignedAnswers[[2]uint64{decision.Round, uint64(shard)}]...)
		}
		for _, answer := range answers {
			if visibleRound := s.queuedAnswers[string(answer.Body)]; visibleRound > decision.Round {
				s.t.Fatalf("round %d stored an answer with visible_round %d", decision.Round, visibleRound)
			}
			delete(s.queuedAnswers, string(answer.Body))
		}
		if decision.Committed {
			s.committedRounds[decision.Round] = s.openedRounds[decision.Round]
			s.commitRound(decision.Round, answers, s.openedRounds[decision.Round])
		}
		for _, index := range readState(s.control, func(reader *kv.Reader) []*hushpb.Index {
			return controlstate.BuildRoundIndexes(reader, s.control.head, decision)
		}) {
			s.checkIndex(index, map[uint64][]operation{decision.Round: s.committedRounds[decision.Round]})
		}
		s.decidedRound = decision.Round
		delete(s.openedRounds, decision.Round)
	}
}

func (s *simulation) openRound() {
	bucketBits := s.bucketBits[s.openedRound]
	if s.random.IntN(10) == 0 {
		bucketBits = s.random.Uint32N(3)
	}
	s.openedRound++
	s.openedRounds[s.openedRound], s.bucketBits[s.openedRound] = s.generateOperations(s.random, s.openedRound), bucketBits
	if s.isIdle {
		s.openedRounds[s.openedRound] = nil
	}
	s.applyControl(&controlstate.Command{Command: &hushpb.MailboxControlCommand_Open_{Open: &hushpb.MailboxControlCommand_Open{
		Plan: &hushpb.RoundPlan{Round: s.openedRound}, BucketBits: bucketBits, NoiseSeed: generateBytes(s.random, 32), ActiveShards: s.activeShards,
	}}})
}

func (s *simulation) followControl(shard *simulatedShard) {
	response := readState(s.control, func(reader *kv.Reader) *hushpb.WatchShardRoundsResponse {
		return shard.streamCursor.ReadNext(reader, s.control.head)
	})
	switch {
	case response.GetAssignment() != nil:
		shard.assignments = append(shard.assignments, response.Assignment)
		s.assignedAnswers[[2]uint64{response.Assignment.Plan.Round, uint64(shard.config.Shard)}] = response.Assignment.Answers
	case response.GetPartitionMap() != nil:
		shard.applyCommand(&shardstate.Command{Command: &hushpb.MailboxShardCommand_PartitionMap{PartitionMap: response.PartitionMap}})
	case response != nil:
		shard.applyCommand(&shardstate.Command{Command: &hushpb.MailboxShardCommand_Decide_{Decide: &hushpb.MailboxShardCommand_Decide{Decisions: response.Decisions}}})
		for _, decision := range response.Decisions {
			round := shardstate.FindRound(shard.head.CommittedRounds, decision.Round)
			if (round != nil) != slices.Contains(decision.MailboxShards, shard.config.Shard) {
				s.t.Fatalf("shard %d has committed round %v after decision %v", shard.config.Shard, round, decision)
			} else if round != nil {
				s.checkRound(shard, round)
			}
		}
	}
}

// stageRound stages an assignment's chunks in a random order, and sometimes stops partway.
func (s *simulation) stageRound(shard *simulatedShard) {
	shard.assignments = slices.DeleteFunc(shard.assignments, func(assignment *hushpb.RoundAssignment) bool { return assignment.Plan.Round <= s.decidedRound })
	if len(shard.assignments) == 0 {
		return
	}
	position := s.random.IntN(len(shard.assignments))
	assignment := shard.assignments[position]
	input, err := shard.config.ParseInput(s.selectParts(s.openedRounds[assignment.Plan.Round], assignment.AddressPartitions))
	requireNoError(s.t, err)
	round, builders := shard.config.SplitStageCommands(assignment, input)
	for _, index := range s.random.Perm(len(builders)) {
		if s.random.IntN(10) != 0 {
			shard.applyCommand(builders[index]())
		}
	}
	if !shardstate.HasStaged(shard.head, round) {
		return
	}
	shard.assignments = slices.Delete(shard.assignments, position, position+1)
	report := &hushpb.StagedReport{Shard: shard.config.Shard, Round: round.Round, PlanDigest: round.PlanDigest, AddressPartitions: round.AddressPartitions}
	for _, staged := range input.Operations {
		report.Hints = controlstate.AppendStagedHint(report.Hints, &staged.Operation)
	}
	s.applyControl(&controlstate.Command{Command: &hushpb.MailboxControlCommand_Staged{Staged: report}})
}

func (s *simulation) importBatch(shard *simulatedShard) {
	migration := shard.head.PartitionMap.GetMigration()
	for _, source := range slices.Repeat(s.shards, s.random.IntN(4)) {
		if request := shard.config.BuildExportRequest(shard.head, source.config.Shard); request != nil && request.LastRound <= source.head.LastDecision.GetRound() {
			response := readState(source.machine, func(reader *kv.Reader) *hushpb.ExportRecordsResponse {
				return source.config.ExportRecords(reader, source.head, request)
			})
			batch := &hushpb.MailboxShardCommand_Import{MigrationId: migration.Id, Request: request, Response: response}
			shard.applyCommand(&shardstate.Command{Command: &hushpb.MailboxShardCommand_Import_{Import: batch}})
		}
	}
	if migration != nil && migration.HandoverRound == 0 && shard.config.HasCaughtUp(shard.head) {
		s.applyControl(&controlstate.Command{Command: &hushpb.MailboxControlCommand_Imported{Imported: &hushpb.ImportedReport{Shard: shard.config.Shard, MigrationId: migration.Id}}})
	}
}

func (s *simulation) eraseExpired(shard *simulatedShard) {
	if shard.config.IsEraseDue(shard.head) {
		shard.applyCommand(&shardstate.Command{Command: &hushpb.MailboxShardCommand_Erase_{Erase: &hushpb.MailboxShardCommand_Erase{}}})
	}
}

func (s *simulation) checkPastRound(shard *simulatedShard) {
	if rounds := shard.head.CommittedRounds; len(rounds) > 0 {
		s.checkRound(shard, rounds[s.random.IntN(len(rounds))])
	}
}

func (s *simulation) checkRound(shard *simulatedShard, round *shardstate.Round) {
	input, err := shard.config.ParseInput(s.selectParts(s.committedRounds[round.Round], round.AddressPartitions))
	requireNoError(s.t, err)
	for _, part := range readState(shard.machine, func(reader *kv.Reader) dataflow.Parts {
		return shard.config.ComputeResults(reader, round.Round, input, s.sign)
	}) {
		s.checkResults(round.Round, s.committedRounds[round.Round], part.Elements)
	}
}

// readIntake never reads shard 1 until checkIntake, so that a report left behind on it is noticed.
func (s *simulation) readIntake(shard *simulatedShard) {
	if shard.config.Shard != 1 {
		s.readReports(shard)
	}
}

func (s *simulation) readReports(shard *simulatedShard) {
	if shard.intakeCursor.CompleteRound < shard.head.LastDecision.GetRound() {
		s.receiveReports(readState(shard.machine, func(reader *kv.Reader) *hushpb.WatchReportsResponse {
			return shard.config.ListReports(reader, shard.head, &shard.intakeCursor)
		}))
	}
}

// checkIntake reads the active shards from the live cursors, and then from the start.
func (s *simulation) checkIntake() {
	for range 2 {
		for _, number := range s.activeShards {
			shard := s.shards[number-1]
			for shard.intakeCursor.CompleteRound < s.decidedRound {
				s.followControl(shard)
				s.readReports(shard)
			}
			shard.intakeCursor = shardstate.IntakeCursor{}
		}
		s.checkReportsReceived(s.decidedRound - simulatedReportWindow)
	}
}

func (s *simulation) checkIndexes() {
	bucketPrefix := s.random.Uint32()
	for firstRound := max(1, s.control.head.FirstRetainedRound); firstRound <= s.decidedRound; {
		lastRound := firstRound + s.random.Uint64N(500)
		index := readState(s.control, func(reader *kv.Reader) *hushpb.Index {
			return controlstate.BuildRangeIndex(reader, s.control.head, bucketPrefix, firstRound, lastRound)
		})
		if index.GetFirstRound() != firstRound || index.LastRound < firstRound || index.LastRound > min(lastRound, s.decidedRound) {
			s.t.Fatalf("index is %v, expected a prefix of rounds %d to %d", index, firstRound, lastRound)
		}
		for round := range s.committedRounds {
			if firstRound <= round && round <= index.LastRound && s.bucketBits[round] != index.BucketBits {
				s.t.Fatalf("round %d is indexed with bucket_bits %d, expected %d", round, index.BucketBits, s.bucketBits[round])
			}
		}
		s.checkIndex(index, s.committedRounds)
		firstRound = index.LastRound + 1
	}
}
