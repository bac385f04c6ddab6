package simulation

import (
	"crypto/sha512"
	"errors"
	"fmt"
	"slices"
	"time"

	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/replica/kv"
	"hushmarket.example/hush/internal/role/mailbox/controlstate"
	"hushmarket.example/hush/internal/role/mailbox/mailboxtest"
	"hushmarket.example/hush/internal/role/mailbox/partitionmap"
	"hushmarket.example/hush/internal/role/mailbox/shardstate"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

const (
	lifetimeRounds = 200
	reportRounds   = 300
)

var (
	mailboxShardNumbers = []uint32{1, 2, 3}
	layout              = onion.Layout{RecordBodySize: 256, RecordsPerReply: 2, TrailerSize: 8}
)

type (
	controlMachine = mailboxtest.Machine[controlstate.Head]
	shardMachine   = mailboxtest.Machine[shardstate.Head]
)

type mailboxTier struct {
	mailboxControl *group[*controlMachine]
	mailboxShards  []*mailboxShard
	model          *mailboxtest.Model

	activeShards    []uint32
	topologyVersion uint64
	// queuedAnswers maps a body to its visible round.
	queuedAnswers map[string]uint64
}

type mailboxShard struct {
	*group[*shardMachine]
	config       shardstate.Config
	leaders      [replicaCount]shardLeader
	intakeCursor shardstate.IntakeCursor
	// checkedCount is the number of opened rounds whose decisions the shard has applied.
	checkedCount  int
	rowStepCount  int
	uncheckedRows []builtRows
}

// shardLeader is the memory of a replica that acts as the leader.
type shardLeader struct {
	*shardMachine
	streamCursor controlstate.ShardCursor
	assignments  []*hushpb.RoundAssignment
}

func signAcknowledgement(acknowledgement *hushpb.ReportAcknowledgement) []byte {
	digest := sha512.Sum512(hushpb.Marshal(acknowledgement))
	return digest[:]
}

func (n *network) addMailboxTier() {
	n.model = mailboxtest.NewModel(n, layout, lifetimeRounds, signAcknowledgement)
	n.queuedAnswers = map[string]uint64{}
	n.changeMailboxShards()
	n.mailboxControl = addGroup(n.schedule, "mailbox control", func() *controlMachine {
		return mailboxtest.NewMachine[controlstate.Head](n, controlstate.Config{RetentionRounds: 3 * controlstate.SegmentRounds, Padding: controlstate.DerivePadding(time.Second)}.Apply)
	})
	n.mailboxControl.checkCommit = n.checkDecisions
	for _, number := range mailboxShardNumbers {
		shard := &mailboxShard{config: shardstate.Config{
			Shard: number, Layout: layout, LifetimeRounds: lifetimeRounds, ReportRounds: reportRounds, BatchBytes: 800, BatchKeys: 7,
		}}
		shard.group = addGroup(n.schedule, fmt.Sprint("mailbox shard ", number), func() *shardMachine {
			return mailboxtest.NewMachine[shardstate.Head](n, shard.config.Apply)
		})
		shard.checkCommit = func() { n.checkAppliedDecisions(shard) }
		for index := range shard.leaders {
			shard.leaders[index] = shardLeader{shardMachine: shard.getReplica(index), streamCursor: controlstate.ShardCursor{Shard: number}}
		}
		n.mailboxShards = append(n.mailboxShards, shard)
	}
}

func (n *network) listMailboxSteps() []func() {
	steps := []func(){n.followPlans, n.abortOnTimeout}
	// Every shard follows control before any imports, because an export here does not wait for its source to catch up.
	for _, step := range []func(*mailboxShard, *shardLeader){n.followControl, n.importRecords, n.stageRounds, n.eraseExpired} {
		for _, shard := range n.mailboxShards {
			steps = append(steps, func() {
				step(shard, shard.drawLeader())
				n.buildRows(shard)
			})
		}
	}
	return append(steps, n.checkPastRound, n.readIntake)
}

func (s *mailboxShard) drawLeader() *shardLeader { return &s.leaders[s.drawReplicaIndex()] }

func (n *network) proposeToControl(command *controlstate.Command) (isConfirmed bool) {
	_, isConfirmed = n.mailboxControl.proposeCommand(hushpb.Marshal(command))
	return isConfirmed
}

func (s *mailboxShard) proposeToShard(command *shardstate.Command) (isConfirmed bool) {
	command.Version = shardstate.Version
	_, isConfirmed = s.proposeCommand(hushpb.Marshal(command))
	return isConfirmed
}

// followPlans is mailbox.Control.followPlans.
func (n *network) followPlans() {
	afterRound := controlstate.GetLastOpenedRound(n.mailboxControl.drawReplica().Head)
	for _, plan := range n.entryControl.drawReplica().GetState().Undecided {
		if plan.Round <= afterRound {
			continue
		}
		open := &hushpb.MailboxControlCommand_Open{
			Plan: plan, BucketBits: n.getRound(plan.Round).bucketBits, NoiseSeed: mailboxtest.GenerateBytes(n.random, controlstate.NoiseSeedSize),
			TopologyVersion: n.topologyVersion, ActiveShards: n.activeShards, PaddingLevel: 1,
		}
		if !n.proposeToControl(&controlstate.Command{Command: &hushpb.MailboxControlCommand_Open_{Open: open}}) && n.bug != bugPlansOutOfOrder {
			return
		}
	}
}

// abortOnTimeout is mailbox.Control.abortOnTimeout.
func (n *network) abortOnTimeout() {
	if n.bug == bugNoRetryOrTimeout {
		return
	}
	if pending := n.mailboxControl.drawReplica().Head.PendingRounds; len(pending) > 0 && pending[0].Open.Plan.Round+timeoutRounds < n.currentRound {
		n.counts["timeouts"]++
		n.requestAbort(pending[0].Open.Plan.Round)
	}
}

func (n *network) requestAbort(round uint64) {
	n.proposeToControl(&controlstate.Command{Command: &hushpb.MailboxControlCommand_AbortRound{AbortRound: round}})
}

// followControl is mailbox.Shard.followControl.
func (n *network) followControl(shard *mailboxShard, leader *shardLeader) {
	for control := n.mailboxControl.drawReplica(); !n.drawFault(15); {
		response := mailboxtest.ReadState(control, func(reader *kv.Reader) *hushpb.WatchShardRoundsResponse {
			return leader.streamCursor.ReadNext(reader, control.Head)
		})
		var command shardstate.Command
		switch {
		case response == nil:
			return
		case response.Assignment != nil:
			leader.assignments = append(leader.assignments, response.Assignment)
		case len(response.Decisions) > 0:
			for _, decision := range response.Decisions {
				if n.bug == bugAbortAppliedAsCommit && n.getRound(decision.Round).answers[shard.config.Shard] != nil {
					decision.MailboxShards = []uint32{shard.config.Shard}
				}
			}
			command.Command = &hushpb.MailboxShardCommand_Decide_{Decide: &hushpb.MailboxShardCommand_Decide{Decisions: response.Decisions}}
		case response.PartitionMap.Version > leader.Head.PartitionMap.GetVersion():
			command.Command = &hushpb.MailboxShardCommand_PartitionMap{PartitionMap: response.PartitionMap}
		}
		if command.Command != nil && !shard.proposeToShard(&command) {
			leader.reopenStream()
			return
		}
	}
}

func (l *shardLeader) reopenStream() {
	l.assignments, l.streamCursor = nil, controlstate.ShardCursor{Shard: l.streamCursor.Shard, DecidedRound: l.Head.LastDecision.GetRound()}
}

func (n *network) stageRounds(shard *mailboxShard, leader *shardLeader) {
	leader.assignments = slices.DeleteFunc(leader.assignments, func(assignment *hushpb.RoundAssignment) bool {
		round := assignment.Plan.Round
		return round <= leader.Head.LastDecision.GetRound() || round < n.currentRound && !n.drawFault(20) && n.stageRound(shard, assignment)
	})
}

// stageRound is one attempt of mailbox.Shard.stageRound. It proposes the chunks in a random order.
func (n *network) stageRound(shard *mailboxShard, assignment *hushpb.RoundAssignment) (isReported bool) {
	operations, err := n.fetchOperations(assignment.Plan)
	if errors.Is(err, errUnavailable) {
		return false
	}
	planDigest := dataflow.HashPlan(assignment.Plan)
	report := &hushpb.StagedReport{
		Shard: shard.config.Shard, Round: assignment.Plan.Round, PlanDigest: planDigest[:], AddressPartitions: assignment.AddressPartitions, Refused: err != nil,
	}
	if !report.Refused {
		input := n.selectInput(shard, operations, assignment.AddressPartitions)
		round, builders := shard.config.SplitStageCommands(assignment, input)
		for _, index := range n.random.Perm(len(builders)) {
			shard.proposeToShard(builders[index]())
		}
		if !shardstate.HasStaged(shard.current.Head, round) && n.bug != bugReportBeforeLastChunk {
			return false
		}
		n.getRound(round.Round).answers[report.Shard] = append([]*hushpb.AnswerRecord{}, assignment.Answers...)
		for _, staged := range input.Operations {
			report.Hints = controlstate.AppendStagedHint(report.Hints, &staged.Operation)
		}
	}
	return n.proposeToControl(&controlstate.Command{Command: &hushpb.MailboxControlCommand_Staged{Staged: report}}) || n.bug == bugNoRetryOrTimeout
}

func (n *network) selectInput(shard *mailboxShard, operations []mailboxtest.Operation, partitions []byte) *shardstate.Input {
	input, err := shard.config.ParseInput(n.model.SelectParts(operations, partitions))
	testutil.RequireNoError(n, err)
	return input
}

// importRecords is mailbox.Shard.runMigration.
func (n *network) importRecords(shard *mailboxShard, leader *shardLeader) {
	migration := leader.Head.PartitionMap.GetMigration()
	if migration == nil {
		return
	}
	for _, source := range n.mailboxShards {
		for !n.drawFault(40) {
			exporter, request := source.drawReplica(), shard.config.BuildExportRequest(leader.Head, source.config.Shard)
			if request == nil || request.LastRound > exporter.Head.LastDecision.GetRound() {
				break
			}
			batch := &hushpb.MailboxShardCommand_Import{MigrationId: migration.Id, Request: request, DefersLoss: true}
			batch.Response = mailboxtest.ReadState(exporter, func(reader *kv.Reader) *hushpb.ExportRecordsResponse {
				return source.config.ExportRecords(reader, exporter.Head, request)
			})
			n.counts["exported records"] += len(batch.Response.Records)
			shard.proposeToShard(&shardstate.Command{Command: &hushpb.MailboxShardCommand_Import_{Import: batch}})
		}
	}
	if migration.HandoverRound == 0 && shard.config.HasCaughtUp(leader.Head) {
		report := &hushpb.ImportedReport{Shard: shard.config.Shard, MigrationId: migration.Id}
		n.proposeToControl(&controlstate.Command{Command: &hushpb.MailboxControlCommand_Imported{Imported: report}})
	}
}

func (n *network) eraseExpired(shard *mailboxShard, leader *shardLeader) {
	if shard.config.IsEraseDue(leader.Head) {
		n.counts["erase commands"]++
		shard.proposeToShard(&shardstate.Command{Command: &hushpb.MailboxShardCommand_Erase_{Erase: &hushpb.MailboxShardCommand_Erase{}}})
	}
}

func (n *network) changeMailboxShards() {
	kept := drawElement(n.schedule, mailboxShardNumbers)
	n.activeShards = slices.DeleteFunc(slices.Clone(mailboxShardNumbers), func(number uint32) bool { return number != kept && n.random.IntN(2) == 0 })
	n.topologyVersion++
}

// restartMailboxLeader reopens a shard's streams.
func (n *network) restartMailboxLeader() {
	shard := drawElement(n.schedule, n.mailboxShards)
	shard.drawLeader().reopenStream()
	shard.intakeCursor = shardstate.IntakeCursor{CompleteRound: shard.intakeCursor.CompleteRound}
}

// writeAnswer acts as moderation, which repeats the call until it succeeds.
func (n *network) writeAnswer() {
	address := mailboxtest.GenerateAddress(n.random)
	answer := &hushpb.AnswerRecord{
		Address: address[:], WriteId: mailboxtest.GenerateBytes(n.random, onion.WriteIDSize), Body: mailboxtest.GenerateBytes(n.random, layout.RecordBodySize),
		VisibleRound: n.currentRound + n.random.Uint64N(8) - 4,
	}
	n.queuedAnswers[string(answer.Body)] = answer.VisibleRound
	request := &hushpb.WriteAnswersRequest{Answers: []*hushpb.AnswerRecord{answer}}
	n.mailboxControl.commitCommand(hushpb.Marshal(&controlstate.Command{Command: &hushpb.MailboxControlCommand_Answers{Answers: request}}))
}

func (n *network) isMailboxSettled() bool {
	partitionMap := n.mailboxControl.current.Head.PartitionMap
	return partitionMap.Migration == nil && slices.Equal(partitionmap.Owners(partitionMap.Owners).ListShards(), n.activeShards) && len(n.queuedAnswers) == 0
}
