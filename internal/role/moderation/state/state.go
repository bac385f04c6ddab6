// Package state is moderation's replicated state machine: keys, directories, members, invites,
// moderators, cases and the audit log, as tables in Pebble.
//
// It reads no clock and does no I/O beyond the batch or reader that it is given. Every command is
// idempotent, also when it is applied again after later commands.
package state

import (
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/replica/kv"
)

// Version is the version of the commands, and of the tables that they write. A command of an
// earlier version is applied under that version's rules, so that a log replays to the same state.
const Version = 5

// Machine applies commands.
type Machine struct {
	// Sign signs a document as moderation. It must be deterministic.
	Sign func(proto.Message) *hushpb.Signed
}

// transaction is the execution of one command. A method that returns an error refuses the command,
// and must do so before its first write. Storage failures are recorded in writer instead.
type transaction struct {
	*View
	Machine
	writer  kv.Writer
	command *hushpb.ModerationCommand
	// output is what an accepted command returns to its proposer.
	output []byte
	// hasIndexes is true once the tables have indexedVersion.
	hasIndexes bool
	// countDeltas holds the unwritten changes of countCase, by key.
	countDeltas map[string]counts
}

// Apply implements pebblestate.Config.Apply. ParseResult decodes the result.
func (m Machine) Apply(batch *pebble.Batch, _ uint64, encoded []byte) (result []byte, err error) {
	command, err := hushpb.Unmarshal[hushpb.ModerationCommand](encoded)
	if err != nil {
		return nil, err
	}
	if command.Version == 0 || command.Version > Version || command.Command == nil {
		return nil, fmt.Errorf("moderation command of version %d is unknown to this program, which has version %d", command.Version, Version)
	}
	err = kv.Write(batch, func(writer kv.Writer) {
		t := &transaction{View: newView(writer.Reader), Machine: m, writer: writer, command: command, countDeltas: map[string]counts{}}
		defer t.flushCounts()
		t.migrateTables()
		requestKey := requestTable.buildKey(command.RequestId)
		if result = t.getBytes(requestKey); result != nil {
			return
		}
		refusal := status.Convert(t.executeCommand())
		result = slices.Concat([]byte{byte(refusal.Code())}, []byte(refusal.Message()), t.output)
		if len(command.RequestId) > 0 {
			t.putBytes(requestKey, result)
		}
		t.putMessage(totalsTable.buildKey(), t.Totals)
	})
	return result, err
}

// ParseResult returns a command's output, or the gRPC status with which it was refused.
func ParseResult(result []byte) (output []byte, err error) {
	if code := codes.Code(result[0]); code != codes.OK {
		return nil, status.Error(code, string(result[1:]))
	}
	return result[1:], nil
}

func (t *transaction) executeCommand() error {
	switch command := t.command.Command.(type) {
	case *hushpb.ModerationCommand_AddRatchets_:
		return t.importBatch(command.AddRatchets)
	case *hushpb.ModerationCommand_PublishKeys_:
		return t.publishKeys(command.PublishKeys)
	case *hushpb.ModerationCommand_Expire_:
		t.expireEpochs(command.Expire)
	case *hushpb.ModerationCommand_Certify_:
		t.applyFallbackExpiries() // A join can precede the leader's timer.
		t.output = t.certifyMembers(command.Certify.Joins)
	case *hushpb.ModerationCommand_MergeStandings:
		t.mergeStandings(command.MergeStandings)
	case *hushpb.ModerationCommand_MergePages_:
		t.mergePages(command.MergePages.Pages)
	case *hushpb.ModerationCommand_FileReports_:
		t.fileReports(command.FileReports.Reports)
	case *hushpb.ModerationCommand_RetainFile_:
		t.retainFile(command.RetainFile)
	case *hushpb.ModerationCommand_AdvanceCursor_:
		return t.advanceCursor(command.AdvanceCursor)
	case *hushpb.ModerationCommand_ConfirmDeliveries:
		for _, delivery := range command.ConfirmDeliveries.Deliveries {
			t.confirmDelivery(delivery)
		}
	case *hushpb.ModerationCommand_TakeAction:
		return t.takeAction(command.TakeAction)
	case *hushpb.ModerationCommand_ClaimCase_:
		t.claimCase(command.ClaimCase.CaseIds)
	case *hushpb.ModerationCommand_RenewClaim:
		t.renewClaim(command.RenewClaim)
	case *hushpb.ModerationCommand_FileAppeal:
		t.fileAppeal(command.FileAppeal)
	case *hushpb.ModerationCommand_CreateInvite:
		return t.createInvite(command.CreateInvite)
	case *hushpb.ModerationCommand_LimitInvite:
		return t.limitInvite(command.LimitInvite)
	case *hushpb.ModerationCommand_RevokeInvite:
		return t.revokeInvite(command.RevokeInvite)
	case *hushpb.ModerationCommand_AddModerator_:
		return t.addModerator(command.AddModerator)
	case *hushpb.ModerationCommand_RevokeModerator:
		return t.revokeModerator(command.RevokeModerator)
	case *hushpb.ModerationCommand_RunTimers_:
		t.runTimers()
	case *hushpb.ModerationCommand_ResolveHeartbeatGap:
		t.resolveHeartbeatGap(command.ResolveHeartbeatGap)
	case *hushpb.ModerationCommand_SetContact:
		t.setContact(command.SetContact)
	case *hushpb.ModerationCommand_Audit:
		t.appendAudit(command.Audit)
	}
	return nil
}

func (t *transaction) putMessage(key []byte, value proto.Message) {
	t.putBytes(key, hushpb.Marshal(value))
}

func (t *transaction) putBytes(key, value []byte) {
	delete(t.prefetched, string(key))
	t.writer.Set(key, value)
}

func (t *transaction) deleteKey(key []byte) {
	delete(t.prefetched, string(key))
	t.writer.Delete(key)
}

// deleteRange removes the keys from start to before end.
func (t *transaction) deleteRange(start, end []byte) {
	t.prefetched = nil
	t.writer.DeleteRange(start, end)
}
