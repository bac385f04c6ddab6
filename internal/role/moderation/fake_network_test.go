package moderation_test

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc"

	"hushmarket.example/hush/franking/frankingtest"
	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/base/parallel"
	"hushmarket.example/hush/internal/net/transport"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
	"hushmarket.example/hush/internal/protocol/invite"
	"hushmarket.example/hush/internal/protocol/reportwire"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/role/moderation"
	"hushmarket.example/hush/internal/role/moderation/moderationtest"
	"hushmarket.example/hush/internal/role/witness"
	"hushmarket.example/hush/internal/testutil"
)

// fakeNetwork runs the real moderation role. The test acts as the hops, so it holds their keys, and
// an in-memory mailbox accepts any record.
type fakeNetwork struct {
	*testCluster
	chain      *frankingtest.Chain
	mailbox    fakeMailbox
	entry      fakeEntry
	chunkStore fakeChunkStore
	// initialDisks holds copies of moderation's disks from before its first start.
	initialDisks string
	environments sync.Map
	// lastReplica is the replica of moderation that started last.
	lastReplica atomic.Pointer[moderation.Moderation]
}

func startFakeNetwork(t testing.TB) *fakeNetwork {
	return startFakeNetworkWithOptions(t, nodetest.Options{})
}

func startFakeNetworkWithOptions(t testing.TB, options nodetest.Options) *fakeNetwork {
	n := &fakeNetwork{initialDisks: t.TempDir()}
	n.mailbox.answers = map[[32]byte][]*hushpb.AnswerRecord{}
	options.BuildRoles = n.buildRoles
	n.testCluster = startCluster(t, options)
	n.chain = frankingtest.NewChain()
	n.chain.Network, n.chain.Layout = n.Network.ID, n.Network.FrankingLayout
	for _, hop := range slices.Backward(directory.Hops) {
		copy(n.chain.EnvelopeKey[:], n.publishKeys(hop))
	}
	return n
}

func (n *fakeNetwork) buildRoles(env *role.Environment) ([]role.Role, error) {
	_, isRestart := n.environments.Swap(env.NodeName, env)
	switch env.Operator {
	case directory.Entry:
		hushrpc.RegisterEntrySuspensionsServer(env.Server.AllowCallers(directory.Moderation), &n.entry)
	case directory.Mailbox:
		hushrpc.RegisterMailboxIntakeServer(env.Server.AllowCallers(directory.Moderation), &n.mailbox)
		hushrpc.RegisterReportCopiesServer(env.Server.AllowCallers(directory.Moderation), &n.chunkStore)
		hushrpc.RegisterMailboxAnswersServer(env.Server.AllowCallers(directory.Moderation), &n.mailbox)
		hushrpc.RegisterMailboxDecisionsServer(env.Server.AllowCallers(directory.Moderation), fakeDecisions{env: env, mailbox: &n.mailbox})
	case directory.Moderation:
		if !isRestart {
			if err := errors.Join(moderation.Bootstrap(env.DataDirectory), os.CopyFS(filepath.Join(n.initialDisks, env.NodeName), os.DirFS(env.DataDirectory))); err != nil {
				return nil, err
			}
		}
		built, err := moderation.New(env)
		n.lastReplica.Store(built)
		return []role.Role{built}, err
	case directory.Exit:
		return []role.Role{witness.New(env)}, nil
	}
	return nil, nil
}

func (n *fakeNetwork) getEnvironment(operator directory.Operator) *role.Environment {
	var env any
	nodetest.WaitUntil(n.t, "the node has started", func() (isStarted bool) {
		env, isStarted = n.environments.Load(n.ListNodes(operator)[0])
		return isStarted
	})
	return env.(*role.Environment)
}

func callModeration[T any](ctx context.Context, n *fakeNetwork, caller directory.Operator, call func(context.Context, grpc.ClientConnInterface) (T, error)) (T, error) {
	return transport.Call(ctx, n.getEnvironment(caller).Pool, n.ListNodes(directory.Moderation), call)
}

func (n *fakeNetwork) buildPublishRequest(hop directory.Operator, epoch uint64) *hushpb.PublishKeysRequest {
	return &hushpb.PublishKeysRequest{Keys: n.Network.Sign(n.IdentityKeys[hop], moderationtest.BuildHopKeys(n.Network, n.chain, hop, epoch))}
}

func (n *fakeNetwork) publishKeys(hop directory.Operator) (envelopeKey []byte) {
	response, err := callModeration(n.ctx, n, hop, func(ctx context.Context, connection grpc.ClientConnInterface) (*hushpb.PublishKeysResponse, error) {
		return hushrpc.NewModerationDirectoryClient(connection).PublishKeys(ctx, n.buildPublishRequest(hop, 0))
	})
	testutil.RequireNoError(n.t, err)
	return response.EnvelopeKey
}

// waitForDirectory returns the directory of n.chain, once every hop node holds it.
func (n *fakeNetwork) waitForDirectory() (newest *directory.Directory) {
	expectedKeys := n.chain.NewVerifier().HopKeys
	for _, name := range n.ListNodes(directory.Hops...) {
		store := n.GetNodeStore(name)
		testutil.RequireNoError(n.t, store.WaitUntil(n.ctx, func() bool {
			newest = store.FindNewestDirectory(0)
			return newest != nil && newest.FrankingKeys == expectedKeys
		}))
	}
	return newest
}

// certifyMember sends a request after an invalid one, in the same call.
func (n *fakeNetwork) certifyMember(ctx context.Context, recipient *directory.Directory, secret invite.Secret, memberKey ed25519.PrivateKey) (*hushpb.JoinResult, error) {
	sealed, err := invite.SealRequest(n.Network, recipient, secret, memberKey)
	if err != nil {
		return nil, err
	}
	response, err := callModeration(ctx, n, directory.Entry, func(ctx context.Context, connection grpc.ClientConnInterface) (*hushpb.CertifyResponse, error) {
		return hushrpc.NewModerationMembersClient(connection).Certify(ctx, &hushpb.CertifyRequest{SealedRequests: [][]byte{sealed[1:], sealed}})
	})
	if err != nil {
		return nil, err
	}
	if invalid := response.Results[0]; invalid.Certificate != nil || invalid.Refusal == "" {
		n.t.Errorf("an invalid request gave %v, expected a refusal", invalid)
	}
	return response.Results[1], nil
}

// sealedReport is a filing and the record that the mailbox streams for it.
type sealedReport struct {
	reportwire.Filing
	record *hushpb.ReportRecord
}

func (n *fakeNetwork) sealReports(reports ...[]byte) []sealedReport {
	recipient, sealed := n.waitForDirectory(), make([]sealedReport, len(reports))
	parallel.RunTasks(len(reports), func(index int) {
		sealed[index] = n.sealReport(recipient, reports[index], new(hushpb.ReportAttachments))
	})
	return sealed
}

func (n *fakeNetwork) sealReport(recipient *directory.Directory, report []byte, attachments *hushpb.ReportAttachments) sealedReport {
	filing := reportwire.Filing{Secret: reportwire.NewSecret(), Category: reportwire.CategoryThreat, Report: report, Attachments: hushpb.Marshal(attachments)}
	writes := testutil.RequireValue(filing.Seal(n.Network, recipient))
	record := &hushpb.ReportRecord{Address: writes[0].Address[:]}
	for _, write := range writes {
		record.Bodies = append(record.Bodies, write.Body)
	}
	return sealedReport{filing, record}
}

// waitForAnswer returns the answer at index of a report's answer address.
func (n *fakeNetwork) waitForAnswer(report sealedReport, index int) reportwire.Answer {
	n.t.Helper()
	testutil.RequireNoError(n.t, n.mailbox.changed.WaitUntil(n.ctx, func() bool { return len(n.mailbox.listAnswers(report)) > index }))
	answer, err := reportwire.OpenAnswer(n.Network, report.Secret.DeriveAnswerSecret(), report.Report, n.mailbox.listAnswers(report)[index].Body)
	testutil.RequireNoError(n.t, err)
	return answer
}

// fakeEntry holds no suspension list.
type fakeEntry struct {
	hushrpc.UnimplementedEntrySuspensionsServer
	isDown atomic.Bool
}

func (e *fakeEntry) GetHeldSuspensions(context.Context, *hushpb.GetHeldSuspensionsRequest) (*hushpb.GetHeldSuspensionsResponse, error) {
	if e.isDown.Load() {
		return nil, errors.New("the entry is down")
	}
	return &hushpb.GetHeldSuspensionsResponse{}, nil
}

type fakeMailbox struct {
	hushrpc.UnimplementedMailboxIntakeServer
	hushrpc.UnimplementedMailboxAnswersServer
	changed notify.Signal
	// isStalled stops the decisions.
	isStalled atomic.Bool

	mutex   sync.Mutex
	rounds  []*hushpb.WatchReportsResponse // Round r is at index r-1.
	answers map[[32]byte][]*hushpb.AnswerRecord
}

func (m *fakeMailbox) commitRound(reports ...sealedReport) {
	defer m.changed.Broadcast()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	response := &hushpb.WatchReportsResponse{CompleteRound: uint64(len(m.rounds) + 1)}
	for _, report := range reports {
		report.record.Round = response.CompleteRound
		response.Records = append(response.Records, report.record)
	}
	m.rounds = append(m.rounds, response)
}

func (m *fakeMailbox) listAnswers(report sealedReport) []*hushpb.AnswerRecord {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.answers[report.Secret.DeriveAnswerSecret().DeriveAddress()]
}

func (m *fakeMailbox) listRounds() []*hushpb.WatchReportsResponse {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.rounds
}

func (m *fakeMailbox) WatchReports(request *hushpb.WatchReportsRequest, stream grpc.ServerStreamingServer[hushpb.WatchReportsResponse]) error {
	for index := int(request.AfterRound); ; index++ {
		if err := m.changed.WaitUntil(stream.Context(), func() bool { return len(m.listRounds()) > index }); err != nil {
			return err
		}
		if err := stream.Send(m.listRounds()[index]); err != nil {
			return err
		}
	}
}

func (m *fakeMailbox) WriteAnswers(_ context.Context, request *hushpb.WriteAnswersRequest) (*hushpb.WriteAnswersResponse, error) {
	defer m.changed.Broadcast()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, answer := range request.Answers {
		address := [32]byte(answer.Address)
		if !slices.ContainsFunc(m.answers[address], func(stored *hushpb.AnswerRecord) bool { return bytes.Equal(stored.WriteId, answer.WriteId) }) {
			m.answers[address] = append(m.answers[address], answer)
		}
	}
	return &hushpb.WriteAnswersResponse{}, nil
}

// fakeDecisions aborts the next round whenever it is asked.
type fakeDecisions struct {
	hushrpc.UnimplementedMailboxDecisionsServer
	env     *role.Environment
	mailbox *fakeMailbox
}

func (d fakeDecisions) WatchDecisions(request *hushpb.WatchDecisionsRequest, stream grpc.ServerStreamingServer[hushpb.WatchDecisionsResponse]) error {
	if request.AfterRound > 0 && d.mailbox.isStalled.Load() {
		<-stream.Context().Done()
	}
	return stream.Send(&hushpb.WatchDecisionsResponse{Decision: d.env.Network.Sign(d.env.IdentityKey, &hushpb.Decision{Round: request.AfterRound + 1})})
}
