package session

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"sync/atomic"
	"testing"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/app/modclient"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/node/server"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

// With the real roles: a member joins, writes, sees its hint, loses its replica and reads the record.
func TestWriteAndReadOnCluster(t *testing.T) {
	cluster := nodetest.Start(t, nodetest.Options{BuildRoles: server.BuildRoles, ReplicatedOperators: nodetest.ReplicateUnderRace(directory.Entry), ShardCount: 2, PartitionCount: 2})
	cluster.WaitReady()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	console, err := modclient.New(modclient.NewCredential(cluster.Store, modclient.DeriveAdminToken(cluster.IdentityKeys[directory.Moderation])))
	testutil.RequireNoError(t, err)
	defer console.Close()
	invitation, err := console.CreateInvite(ctx, &hushpb.CreateInviteRequest{UseLimit: 1})
	testutil.RequireNoError(t, err)

	shared := NewShared()
	publicKey, memberKey, _ := ed25519.GenerateKey(nil)
	membership, err := Join(ctx, shared, invitation.Code, memberKey)
	testutil.RequireNoError(t, err)
	_, otherKey, _ := ed25519.GenerateKey(nil)
	if _, err := Join(ctx, shared, invitation.Code, otherKey); !errors.Is(err, ErrJoinRefused) {
		t.Fatalf("a second use of the invite returned %v, expected ErrJoinRefused", err)
	}

	var nextSlots [onion.ClassCount]atomic.Pointer[Slot]
	takeSlot := func(class onion.Class) []Slot {
		if slot := nextSlots[class].Swap(nil); slot != nil {
			return []Slot{*slot}
		}
		return nil
	}
	handler := newRecordingHandler(func(uint64) []Slot { return takeSlot(onion.ClassWrite) })
	handler.FillReads = func(Offer) []Slot { return takeSlot(onion.ClassRead) }
	session, _ := runSession(t, Config{Shared: shared, Membership: membership, MemberKey: memberKey}, handler)
	performSlot := func(class onion.Class, slot Slot) onion.Result {
		for {
			testutil.RequireNoError(t, ctx.Err())
			nextSlots[class].Store(&slot)
			if outcome := testutil.ReceiveValue(t, handler.Outcomes); outcome.Kind == OutcomeReplied && outcome.Results[0].Kind != onion.ResultNone {
				return outcome.Results[0]
			}
		}
	}

	write := Slot{Seed: franking.NewSeed(), Content: []byte("content"), Operation: onion.Operation{
		Kind:    onion.OperationWrite,
		Address: [onion.AddressSize]byte{1},
		Hint:    [onion.HintSize]byte{1, 2, 3, 4},
		Body:    bytes.Repeat([]byte{7}, cluster.Network.OnionLayout.RecordBodySize),
	}}
	stored := performSlot(onion.ClassWrite, write)
	verifier := franking.Verifier{Network: cluster.Network.ID, HopKeys: session.Store().FindNewestDirectory(stored.Round).FrankingKeys}
	_, err = verifier.VerifyMessage(stored.Round, write.Seed, write.Content, stored.Trailer, [32]byte(publicKey))
	testutil.RequireNoError(t, err)
	for hasHint := false; !hasHint; {
		testutil.RequireNoError(t, ctx.Err())
		for _, hints := range testutil.ReceiveValue(t, handler.Indexes).Rounds {
			hasHint = hasHint || (hints.Round == stored.Round && bytes.Contains(hints.Hints, write.Operation.Hint[:]))
		}
	}

	var connected *connection
	nodetest.WaitUntil(t, "the session is connected", func() bool {
		session.mutex.Lock()
		defer session.mutex.Unlock()
		connected = session.uplink.connection
		return connected != nil
	})
	for _, node := range cluster.Store.Topology(directory.Entry).Nodes {
		if node.PublicAddress == connected.address {
			cluster.StopNode(node.Name)
		}
	}
	read := performSlot(onion.ClassRead, Slot{Operation: onion.Operation{Kind: onion.OperationRead, Address: write.Operation.Address}})
	if read.RecordCount != 1 || !bytes.Equal(read.Records[0].Body, write.Operation.Body) {
		t.Fatalf("the read returned %+v, expected the one record", read)
	}
}
