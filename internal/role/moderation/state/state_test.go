package state

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/reportwire"
	"hushmarket.example/hush/internal/replica/pebblestate"
)

const reviewMs = 72 * 3600_000

var (
	senior   = &hushpb.Moderator{Name: "senior", Senior: true}
	fullPage = &hushpb.Page{Size: 1000}
)

type failer interface {
	Helper()
	Fatalf(format string, arguments ...any)
}

// testMachine is a state machine without Raft.
type testMachine struct {
	t         failer
	database  *pebblestate.State
	nowUnixMs uint64
	// output is that of the last command.
	output []byte
}

func newTestMachine(t testing.TB) *testMachine {
	return &testMachine{t: t, database: openDatabase(t, t.TempDir()), nowUnixMs: 1_800_000_000_000}
}

func openDatabase(t testing.TB, directory string) *pebblestate.State {
	sign := func(document proto.Message) *hushpb.Signed {
		return &hushpb.Signed{Payload: hushpb.Marshal(document), Signature: []byte{1}}
	}
	database, err := pebblestate.Open(directory, pebblestate.Config{Apply: Machine{Sign: sign}.Apply})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { database.Close() })
	return database
}

// applyCommand completes command as a proposer does, unless it was applied before, and applies it.
func (m *testMachine) applyCommand(command *hushpb.ModerationCommand) codes.Code {
	m.t.Helper()
	if command.Version == 0 {
		command.Version, command.UnixMs = Version, m.nowUnixMs
		if command.Moderator != nil {
			command.RequestId = []byte(rand.Text())
		}
	}
	result, err := m.database.Apply(1, hushpb.Marshal(command))
	if err != nil {
		m.t.Fatalf("Apply: %v", err)
	}
	m.output, err = ParseResult(result)
	return status.Code(err)
}

func (m *testMachine) expectCode(expected codes.Code, command *hushpb.ModerationCommand) {
	m.t.Helper()
	if code := m.applyCommand(command); code != expected {
		m.t.Fatalf("command %v gave %v, expected %v", command, code, expected)
	}
}

func queryView[T any](m *testMachine, read func(*View) T) (result T) {
	m.t.Helper()
	if err := m.database.View(func(reader pebble.Reader) error { return Read(reader, func(view *View) { result = read(view) }) }); err != nil {
		m.t.Fatalf("View: %v", err)
	}
	return result
}

func (m *testMachine) getCase(number int) *hushpb.Case {
	return queryView(m, func(view *View) *hushpb.Case { return view.findCase(buildCaseID(number)) })
}

func hashNumber(number int) []byte {
	sum := sha256.Sum256(encodeUint64(uint64(number)))
	return sum[:]
}

func buildCaseID(number int) string      { return hex.EncodeToString(hashNumber(number)[:16]) }
func buildFingerprint(member int) string { return formatFingerprint(hashNumber(member)) }

func (m *testMachine) buildReport(caseNumber, sender, reporter int, category reportwire.Category, text string) *hushpb.FiledReport {
	return &hushpb.FiledReport{
		Case: &hushpb.Case{
			Id: buildCaseID(caseNumber), Category: uint32(category), ReportedUnixMs: m.nowUnixMs, DueUnixMs: m.nowUnixMs + reviewMs,
			Message: &hushpb.ReportedMessage{Sender: buildFingerprint(sender), Text: []byte(text)},
		},
		Reporter:  &hushpb.CaseReporter{AnswerSecret: hashNumber(reporter), Answer: &hushpb.ReportAnswer{ReportHash: hashNumber(caseNumber)}},
		Evidence:  &hushpb.CaseDetail{Report: []byte(text)},
		SenderKey: hashNumber(sender),
	}
}

func buildFileCommand(reports ...*hushpb.FiledReport) *hushpb.ModerationCommand {
	return &hushpb.ModerationCommand{Command: &hushpb.ModerationCommand_FileReports_{FileReports: &hushpb.ModerationCommand_FileReports{Reports: reports}}}
}

func buildCaseAction(moderator *hushpb.Moderator, action hushpb.Action, caseNumbers ...int) *hushpb.ModerationCommand {
	request := &hushpb.TakeActionRequest{Action: action}
	for _, number := range caseNumbers {
		request.CaseIds = append(request.CaseIds, buildCaseID(number))
	}
	return &hushpb.ModerationCommand{Moderator: moderator, Command: &hushpb.ModerationCommand_TakeAction{TakeAction: request}}
}

func buildMemberAction(moderator *hushpb.Moderator, action hushpb.Action, member int) *hushpb.ModerationCommand {
	command := buildCaseAction(moderator, action)
	command.GetTakeAction().Member = buildFingerprint(member)
	return command
}

func buildExpireCommand(epoch, startUnixMs uint64) *hushpb.ModerationCommand {
	return &hushpb.ModerationCommand{Command: &hushpb.ModerationCommand_Expire_{Expire: &hushpb.ModerationCommand_Expire{Epoch: epoch, StartUnixMs: startUnixMs}}}
}
