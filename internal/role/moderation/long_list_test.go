package moderation_test

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"sync/atomic"
	"testing"
	"time"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/node/server"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/role/moderation"
	"hushmarket.example/hush/internal/role/moderation/state"
	"hushmarket.example/hush/internal/testutil"
)

const seedBatchSize = 10_000

// sanctionNetwork runs every role, and can write to moderation's log directly.
type sanctionNetwork struct {
	*conversation
	replica atomic.Pointer[moderation.Moderation]
}

func startSanctionNetwork(t testing.TB, options nodetest.Options) *sanctionNetwork {
	n := new(sanctionNetwork)
	options.BuildRoles = func(env *role.Environment) ([]role.Role, error) {
		roles, err := server.BuildRoles(env)
		if err == nil && env.Operator == directory.Moderation {
			n.replica.Store(roles[0].(*moderation.Moderation))
		}
		return roles, err
	}
	n.conversation = &conversation{testCluster: startCluster(t, options), stopFunctions: map[*client.Client]func(){}}
	n.WaitReady()
	return n
}

func deriveMemberKey(index int) []byte {
	key := sha256.Sum256(binary.BigEndian.AppendUint64(nil, uint64(index)))
	return key[:]
}

// seedMembers admits the members from sanctionCount to memberCount, and adds the earlier ones with a warning and a suspension each.
func (n *sanctionNetwork) seedMembers(memberCount, sanctionCount int) {
	proposeCommand := func(command *hushpb.ModerationCommand) {
		testutil.RequireNoError(n.t, n.replica.Load().ProposeCommand(n.t.Context(), command))
	}
	invite := &hushpb.Invite{Id: "seed", UseLimit: uint64(memberCount), ExpiresUnixMs: math.MaxInt64}
	proposeCommand(&hushpb.ModerationCommand{Command: &hushpb.ModerationCommand_CreateInvite{CreateInvite: invite}})
	nowUnixMs := uint64(time.Now().UnixMilli())
	for start := 0; start < memberCount; start += seedBatchSize {
		list, certify := new(hushpb.SuspensionList), new(hushpb.ModerationCommand_Certify)
		for index := start; index < min(start+seedBatchSize, memberCount); index++ {
			if key := deriveMemberKey(index); index >= sanctionCount {
				certify.Joins = append(certify.Joins, &hushpb.ModerationCommand_Join{InviteId: invite.Id, MemberKey: key})
			} else {
				list.Standings = append(list.Standings, &hushpb.MemberStanding{
					MemberKey: key, Suspended: true, ChangedUnixMs: nowUnixMs, WarnedUnixMs: nowUnixMs, WarningReason: 1, SuspensionReason: 1,
				})
			}
		}
		proposeCommand(&hushpb.ModerationCommand{Command: &hushpb.ModerationCommand_MergeStandings{MergeStandings: list}})
		proposeCommand(&hushpb.ModerationCommand{Command: &hushpb.ModerationCommand_Certify_{Certify: certify}})
	}
}

func (n *sanctionNetwork) joinOnlineMember() *client.Client {
	member := n.joinMember()
	nodetest.WaitUntil(n.t, "the member is online", func() bool { return member.GetStatus().State == "online" })
	return member
}

func (n *sanctionNetwork) actOnMember(action hushpb.Action, fingerprint string) {
	_, err := n.admin.TakeAction(n.ctx, &hushpb.TakeActionRequest{Action: action, Member: fingerprint})
	testutil.RequireNoError(n.t, err)
}

// measureSuspension returns the time from the moderator's request until an online member learns of its suspension.
func (n *sanctionNetwork) measureSuspension() time.Duration {
	member := n.joinOnlineMember()
	start := time.Now()
	n.actOnMember(hushpb.Action_ACTION_SUSPEND, member.GetProfile().Member)
	nodetest.WaitUntil(n.t, "the member is suspended", func() bool { return member.GetStatus().State == "suspended" })
	defer n.stopMember(member)
	return time.Since(start)
}

func (n *sanctionNetwork) restartOperator(operator directory.Operator) {
	n.stopOperator(operator)
	n.startOperator(operator)
	n.WaitReady()
}

// runLongList passes the result of each step to report. The last step loses all of moderation's seeded rows.
func runLongList(t testing.TB, options nodetest.Options, memberCount, sanctionCount int, report func(step string, duration time.Duration)) {
	n := startSanctionNetwork(t, options)
	n.ctx = context.WithoutCancel(n.ctx) // The seed of the full size can exceed testTimeout.
	n.stopOperator(directory.Moderation)
	oldDisks := n.saveDisks()
	n.startOperator(directory.Moderation)
	n.WaitReady()
	n.seedMembers(memberCount, sanctionCount)
	report("seeded", n.measureSuspension())
	n.restartOperator(directory.Moderation)
	report("moderation-restarted", n.measureSuspension())
	n.restartOperator(directory.Entry)
	report("entry-restarted", n.measureSuspension())

	start := time.Now()
	n.rollBack(oldDisks)
	n.WaitReady()
	nodetest.WaitUntil(t, "moderation has recovered every sanction from the entry", func() (isRecovered bool) {
		_ = n.replica.Load().ReadState(func(view *state.View) { isRecovered = view.Totals.MemberCount == uint64(sanctionCount)+3 })
		return isRecovered
	})
	report("recovery", time.Since(start))
	n.actOnMember(hushpb.Action_ACTION_REINSTATE, franking.FormatFingerprint([32]byte(deriveMemberKey(0))))
	report("moderation-rolled-back", n.measureSuspension())
}

// As one message, these standings would exceed replica.MaxCommandSize.
func TestLongListIsEnforcedAcrossRestarts(t *testing.T) {
	if testing.Short() {
		t.Skip("it stores 300,000 sanctions")
	}
	t.Parallel()
	runLongList(t, nodetest.Options{IsUnreplicated: true, ReplicatedOperators: []directory.Operator{}}, 310_000, 300_000,
		func(step string, duration time.Duration) { t.Logf("%s: %v", step, duration) })
}

// BenchmarkLongList reports how long a suspension takes among 3 million members with 1 million sanctions.
func BenchmarkLongList(b *testing.B) {
	options := nodetest.Options{ReplicatedOperators: []directory.Operator{directory.Entry, directory.Moderation}, FrontCount: 1}
	runLongList(b, options, 3_000_000, 1_000_000, func(step string, duration time.Duration) { b.ReportMetric(duration.Seconds(), step+"-s") })
}
