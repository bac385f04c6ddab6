package moderation_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/testutil"
)

func (n *sanctionNetwork) waitForDecision() {
	nodetest.WaitUntil(n.t, "a round is decided", func() bool { return n.GetMetric("mailbox-1", "hush_mailbox_decided_round", "") > 0 })
}

// No round commits after the entry's disk is copied, so the decisions do not show its rollback.
func TestRollbackWithoutALaterCommitAdmitsNoSuspendedMember(t *testing.T) {
	t.Parallel()
	for name, stopped := range map[string][]directory.Operator{
		"a hop is down":            {directory.Entry + 1},
		"the mailbox tier is down": {directory.Mailbox},
		"only one hop is running":  {directory.Entry + 1, directory.Entry + 2, directory.Exit, directory.Mailbox},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := startSanctionNetwork(t, nodetest.Options{IsUnreplicated: true, ReplicatedOperators: []directory.Operator{}})
			member, dataDirectory, oldDisk := n.joinOnlineMember(), n.GetDataDirectory("hop1-1"), filepath.Join(t.TempDir(), "disk")
			n.waitForDecision()
			for _, operator := range stopped {
				n.stopOperator(operator)
			}
			n.stopMember(member)
			n.stopOperator(directory.Entry)
			testutil.RequireNoError(t, os.CopyFS(oldDisk, os.DirFS(dataDirectory)))
			n.startOperator(directory.Entry)
			n.actOnMember(hushpb.Action_ACTION_SUSPEND, member.GetProfile().Member)

			n.stopOperator(directory.Moderation)
			for _, operator := range directory.Operators[:len(directory.Operators)-1] {
				n.stopOperator(operator)
			}
			testutil.RequireNoError(t, os.RemoveAll(dataDirectory))
			testutil.RequireNoError(t, os.Rename(oldDisk, dataDirectory))
			for _, operator := range directory.Operators[:len(directory.Operators)-1] {
				n.startOperator(operator)
			}
			n.startMember(member)
			nodetest.WaitUntil(t, "the entry names the cause of its wait", func() bool {
				if member.GetStatus().State == "online" {
					t.Fatal("the entry admitted a suspended member")
				}
				return strings.Contains(n.GetNode("hop1-1").GetStatus().RoleWait, "lacks a later sanction")
			})
			if testutil.PollUntil(2*time.Second, 20*time.Millisecond, func() bool { return member.GetStatus().State == "online" }) {
				t.Fatal("the entry admitted a suspended member")
			}
			n.startOperator(directory.Moderation)
			nodetest.WaitUntil(t, "the member is suspended", func() bool { return member.GetStatus().State == "suspended" })
		})
	}
}

func TestEntryThatHasEverySanctionRestartsWithoutModeration(t *testing.T) {
	t.Parallel()
	n := startSanctionNetwork(t, nodetest.Options{IsUnreplicated: true, ReplicatedOperators: []directory.Operator{}})
	member := n.joinOnlineMember()
	n.measureSuspension()
	n.waitForDecision()
	n.stopMember(member)
	n.stopOperator(directory.Moderation)
	n.restartOperator(directory.Entry)
	n.startMember(member)
	nodetest.WaitUntil(t, "the member is online", func() bool { return member.GetStatus().State == "online" })

	entry := n.GetNode("hop1-1")
	nodetest.WaitUntil(t, "the status shows a stale list", func() bool { return strings.Contains(entry.GetStatus().RoleProblem, "suspension list") })
	if age := n.GetMetric("hop1-1", "hush_entry_suspension_list_age_seconds", ""); age < 10 {
		t.Errorf("the list's age is %v s, expected at least 10 s", age)
	}
	n.startOperator(directory.Moderation)
	nodetest.WaitUntil(t, "the status has no problem", func() bool { return entry.GetStatus().RoleProblem == "" })
}

// No running server would know of this sanction after a rollback of the entry, so the moderator must not be told that it holds.
func TestSanctionWithoutAWitnessIsNotConfirmed(t *testing.T) {
	t.Parallel()
	n := startSanctionNetwork(t, nodetest.Options{IsUnreplicated: true, ReplicatedOperators: []directory.Operator{}})
	member := n.joinOnlineMember()
	for _, operator := range role.WitnessOperators {
		n.stopOperator(operator)
	}
	request := &hushpb.TakeActionRequest{Action: hushpb.Action_ACTION_SUSPEND, Member: member.GetProfile().Member}
	if _, err := n.admin.TakeAction(n.ctx, request); status.Code(err) != codes.Aborted || !strings.Contains(err.Error(), "not confirmed") {
		t.Fatalf("TakeAction returned %v, expected that the sanction is not confirmed", err)
	}
	nodetest.WaitUntil(t, "the running entry enforces the sanction", func() bool { return member.GetStatus().State == "suspended" })
	lacksWitness := func() bool {
		summary, err := n.admin.GetSummary(n.ctx, new(emptypb.Empty))
		testutil.RequireNoError(t, err)
		return summary.LacksWitness
	}
	if !lacksWitness() {
		t.Error("the summary does not show the unconfirmed sanction")
	}
	n.startOperator(directory.Exit)
	nodetest.WaitUntil(t, "a witness has confirmed the sanction", func() bool { return !lacksWitness() })
}
