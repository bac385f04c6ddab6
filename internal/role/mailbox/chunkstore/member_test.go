package chunkstore_test

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"sync"
	"testing"
	"time"

	"hushmarket.example/hush/internal/app/modclient"
	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/node/server"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/rendition"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

const testTimeout = 2 * time.Minute

// testMember is a running session, and its Handler.
type testMember struct {
	*session.Session
	t   testing.TB
	ctx context.Context

	// writes holds the write for the next slot, and outcomes gets its outcome.
	writes   chan onion.Operation
	outcomes chan session.Outcome

	mutex  sync.Mutex
	losses []*hushpb.AcceptedLoss
}

func startCluster(t testing.TB, options nodetest.Options) *nodetest.Cluster {
	options.BuildRoles = server.BuildRoles
	cluster := nodetest.Start(t, options)
	cluster.WaitReady()
	return cluster
}

func createInvite(t testing.TB, credential modclient.Credential, useLimit uint64) string {
	console, err := modclient.New(credential)
	testutil.RequireNoError(t, err)
	defer console.Close()
	invitation, err := console.CreateInvite(t.Context(), &hushpb.CreateInviteRequest{UseLimit: useLimit})
	testutil.RequireNoError(t, err)
	return invitation.Code
}

func joinCluster(t testing.TB, cluster *nodetest.Cluster) *testMember {
	credential := modclient.NewCredential(cluster.Store, modclient.DeriveAdminToken(cluster.IdentityKeys[directory.Moderation]))
	return startMember(t, session.NewShared(), createInvite(t, credential, 1), testTimeout)
}

func startMember(t testing.TB, shared *session.Shared, inviteCode string, timeout time.Duration) *testMember {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	m := &testMember{t: t, ctx: ctx, writes: make(chan onion.Operation, 1), outcomes: make(chan session.Outcome, 1)}
	_, key, _ := ed25519.GenerateKey(nil)
	membership, err := session.Join(ctx, shared, inviteCode, key)
	testutil.RequireNoError(t, err)
	m.Session, err = session.New(session.Config{Shared: shared, Membership: membership, MemberKey: key, Handler: m})
	testutil.RequireNoError(t, err)
	var running sync.WaitGroup
	running.Go(func() { _ = m.Run(ctx) })
	t.Cleanup(func() {
		cancel()
		running.Wait()
	})
	return m
}

func (m *testMember) FillSlots(offer session.Offer) (slots session.Slots, _ error) {
	if offer.SlotCounts[onion.ClassWrite] > 0 && len(m.writes) > 0 {
		slots[onion.ClassWrite] = []session.Slot{{Operation: <-m.writes}}
	}
	return slots, nil
}

func (m *testMember) HandleOutcome(outcome session.Outcome) error {
	if outcome.Class != onion.ClassWrite {
		m.t.Errorf("the Handler got an outcome of the %v class, in which it has no slot", outcome.Class)
		return nil
	}
	m.outcomes <- outcome
	return nil
}

func (m *testMember) HandleIndex(index session.Index) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.losses = append(m.losses, index.Losses...)
	return nil
}

func (m *testMember) HandleReceipt(session.Receipt) error       { return nil }
func (m *testMember) HandleOverdue(uint64) error                { return nil }
func (m *testMember) HandleDecision(*hushpb.Decision) error     { return nil }
func (m *testMember) HandleMembership(session.Membership) error { return nil }
func (m *testMember) HandleStatus(session.Status) error         { return nil }

// writeRecord retries until a record is stored, and returns its round, or 0 once the member has stopped.
func (m *testMember) writeRecord() (round uint64) {
	write := onion.Operation{Kind: onion.OperationWrite, Bucket: onion.BucketNone}
	write.Body = make([]byte, m.Store().Network.OnionLayout.RecordBodySize)
	rand.Read(write.Address[:])
	for {
		m.writes <- write
		select {
		case outcome := <-m.outcomes:
			if outcome.Kind == session.OutcomeReplied && outcome.Results[0].Kind == onion.ResultStored {
				return outcome.Results[0].Round
			}
		case <-m.ctx.Done():
			return 0
		}
	}
}

// sendMessage stands for the message that describes a file.
func (m *testMember) sendMessage() (round uint64) {
	m.t.Helper()
	if round = m.writeRecord(); round == 0 {
		m.t.Fatal("no record was stored")
	}
	return round
}

// testFile is a rendition of random bytes.
type testFile struct {
	*rendition.Sealed
	plaintext    []byte
	progress     session.UploadProgress
	messageRound uint64
}

func generateFile(size int) *testFile {
	plaintext := make([]byte, size)
	rand.Read(plaintext)
	return &testFile{Sealed: testutil.RequireValue(rendition.Seal(rendition.NewSeed(), plaintext)), plaintext: plaintext}
}

func (m *testMember) tryUpload(file *testFile, saveProgress func(session.UploadProgress) error) (err error) {
	operations := testutil.RequireValue(rendition.ListUploadSlots(file.Sealed))
	file.progress, err = m.UploadChunks(m.ctx, session.Upload{Operations: operations, SaveProgress: saveProgress})
	return err
}

func (m *testMember) sendFile(size int) *testFile {
	m.t.Helper()
	file := generateFile(size)
	testutil.RequireNoError(m.t, m.tryUpload(file, nil))
	file.messageRound = m.sendMessage()
	return file
}

func (m *testMember) tryDownload(file *testFile) ([]byte, error) {
	assembly := testutil.RequireValue(rendition.NewAssembly(file.Descriptor, file.Locator))
	return m.DownloadRendition(m.ctx, session.Download{Assembly: assembly, MessageRound: file.messageRound})
}

func (m *testMember) requireDownload(file *testFile) {
	m.t.Helper()
	if plaintext, err := m.tryDownload(file); err != nil || !bytes.Equal(plaintext, file.plaintext) {
		m.t.Fatalf("the download has %d bytes and error %v, expected the %d that were uploaded", len(plaintext), err, len(file.plaintext))
	}
}
