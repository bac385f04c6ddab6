// Package controlstate is the replicated state machine of the mailbox control group.
//
// It makes one decision for each opened round, in round order, and stores the decisions, the hints and
// digests of committed rounds, the partition map, the chunk stores' holdings and moderation's queued answers. It uses no
// clock, socket or randomness. Applying a command again, at any later time, is harmless.
package controlstate

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"hushmarket.example/hush/internal/protocol/digest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/replica/kv"
	"hushmarket.example/hush/internal/role/mailbox/statehead"
)

// Key tables. See kv.BuildKey.
const (
	answerTable     = 'a' // due round, address, write ID: body
	decisionTable   = 'd' // round: Decision
	indexTable      = 'i' // segment, bucket, offset of the round in the segment: sorted hints
	stagedHintTable = 's' // round, shard: StagedReport.hints

	stagedTokenTable = 't' // round, shard, part: StagedReport.tokens
	bucketTokenTable = 'b' // first round of the long span, slice, round: for each write, its bucket's prefix and its token
	groupTokenTable  = 'g' // round: the tokens of its broadcast writes
	digestLoadTable  = 'r' // committed round: the load that its digests are padded for
	longDigestTable  = 'l' // first round of the span: its bucket_bits. The same, bucket: Digest
)

// Short names for the generated types.
type (
	Head         = hushpb.MailboxControlHead
	PendingRound = hushpb.MailboxControlHead_PendingRound
	Open         = hushpb.MailboxControlCommand_Open
	Command      = hushpb.MailboxControlCommand
)

// resultRefused is the result of a command that was not executed. All other results are empty.
var resultRefused = []byte{1}

// Config must be the same on every replica.
type Config struct {
	// RetentionRounds is how long decisions and hints are kept.
	RetentionRounds uint64
	Padding         Padding
	// Spans and MinDigestLoad, which is like Padding.MinBucketLoad, apply once digests have started.
	Spans         digest.Spans
	MinDigestLoad int64
}

// NewConfig returns the configuration of network.
func NewConfig(network *directory.Network) Config {
	return Config{
		RetentionRounds: network.CountRounds(directory.ReportWindow), Padding: DerivePadding(network.RoundInterval),
		Spans: digest.NewSpans(network), MinDigestLoad: loadScale * network.RoundInterval.Milliseconds() / 1000, // One write a second.
	}
}

// transaction is the application of one command.
type transaction struct {
	Config
	kv.Writer
	head *Head
}

// Apply implements pebblestate.Config.Apply. The result is not empty if the command was refused,
// because the group is halted or the answer queue is full.
func (c Config) Apply(batch *pebble.Batch, _ uint64, encoded []byte) (result []byte, err error) {
	command, err := hushpb.Unmarshal[Command](encoded)
	if err != nil {
		return nil, err
	}
	err = kv.Write(batch, func(writer kv.Writer) {
		t := transaction{c, writer, statehead.Load[Head](writer.Reader)}
		if !t.executeCommand(command) {
			result = resultRefused
		}
		statehead.Store(writer, t.head)
	})
	return result, err
}

func (t transaction) executeCommand(command *Command) (isAccepted bool) {
	if t.head.LostDecision != nil && command.GetEvidence() == nil && command.GetResume() == nil {
		return false
	}
	switch command := command.Command.(type) {
	case *hushpb.MailboxControlCommand_Open_:
		t.openRound(command.Open)
	case *hushpb.MailboxControlCommand_Staged:
		t.recordStaged(command.Staged)
	case *hushpb.MailboxControlCommand_AbortRound:
		t.abortRound(command.AbortRound)
	case *hushpb.MailboxControlCommand_Answers:
		return t.enqueueAnswers(command.Answers.Answers)
	case *hushpb.MailboxControlCommand_Imported:
		t.recordImported(command.Imported)
	case *hushpb.MailboxControlCommand_Evidence:
		t.haltIfLost(command.Evidence)
	case *hushpb.MailboxControlCommand_Resume_:
		t.resumeAfterLoss(command.Resume)
	case *hushpb.MailboxControlCommand_Holdings:
		t.updateHoldings(command.Holdings)
	default:
		t.SetError(errors.New("mailbox control command has an unknown type: upgrade this node"))
	}
	return true
}
