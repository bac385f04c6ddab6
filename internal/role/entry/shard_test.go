package entry

import (
	"context"
	"crypto/ed25519"
	"errors"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/net/identitytls"
	"hushmarket.example/hush/internal/node/clock"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/memberlink"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/role/entry/entrystate"
	"hushmarket.example/hush/internal/testutil"
)

// newUnstartedShard returns a replica without a Raft group. All operators have its identity key.
func newUnstartedShard(t *testing.T) *Shard {
	publicKey, identityKey, _ := ed25519.GenerateKey(nil)
	network, err := directory.NewNetwork(time.Now(), slices.Repeat([]ed25519.PublicKey{publicKey}, len(directory.Operators)), directory.NewDefaultParameters())
	if err != nil {
		t.Fatal(err)
	}
	certificate, err := identitytls.IssueCertificate(identityKey, "hop1-1")
	if err != nil {
		t.Fatal(err)
	}
	env := &role.Environment{
		Operator: directory.Entry, Network: network, Store: directory.NewStore(network),
		IdentityKey: identityKey, Certificate: certificate, Clock: clock.New(),
	}
	slotSize := memberlink.GetSlotSize(network)
	s := assembleShard(env, &shardLog{env: env, number: 1, slotSize: slotSize, state: entrystate.NewShard(slotSize, network.Schedule)})
	s.admitter.queue, s.timer.listUnappliedCommands = newAdmissionQueue(1), func() [][]byte { return nil }
	t.Cleanup(s.port.workers.Wait)
	t.Cleanup(s.workers.Wait)
	return s
}

// pipeListener accepts in-memory connections.
type pipeListener chan net.Conn

type addressedConn struct {
	net.Conn
	address string
}

func (c addressedConn) RemoteAddr() net.Addr {
	return net.TCPAddrFromAddrPort(netip.MustParseAddrPort(c.address))
}

func (l pipeListener) Accept() (net.Conn, error) {
	if conn, isOpen := <-l; isOpen {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (l pipeListener) Close() error   { close(l); return nil }
func (l pipeListener) Addr() net.Addr { return nil }

func startPipeListener(t *testing.T, s *Shard) pipeListener {
	listener := make(pipeListener, 2*maxAnonymousCount)
	s.workers.Go(func() { s.port.acceptConnections(t.Context(), listener) })
	s.workers.Go(func() { s.server.joins.serveQueue(t.Context()) })
	return listener
}

func (l pipeListener) dialFrom(address string) net.Conn {
	client, server := net.Pipe()
	l <- addressedConn{server, address}
	return client
}

func TestOneSourceCannotExcludeOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newUnstartedShard(t)
		listener := startPipeListener(t, s)
		runHandshake := func(raw net.Conn) error {
			ctx, cancel := context.WithTimeout(t.Context(), helloTimeout/4)
			defer cancel()
			_, err := memberlink.NewClient(ctx, raw, s.env.Network.IdentityKey(directory.Entry))
			return err
		}
		for range maxAnonymousCount - 1 {
			listener.dialFrom("[2001:db8::1]:1")
		}
		if err := runHandshake(listener.dialFrom("[2001:db8::1]:1")); err != nil {
			t.Errorf("one source could not use all %d connections: %v", maxAnonymousCount, err)
		}
		other := listener.dialFrom("192.0.2.1:1")
		if runHandshake(listener.dialFrom("[2001:db8::2]:1")) == nil {
			t.Error("the source that fills the table opened another connection")
		}
		if err := runHandshake(other); err != nil {
			t.Errorf("the handshake of another source failed: %v", err)
		}
	})
}

func TestJoinGetsNoPastDirectory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newUnstartedShard(t)
		network, key := s.env.Network, make([]byte, 32)
		for epoch := range uint64(5) {
			keys := network.Sign(s.env.IdentityKey, &hushpb.HopKeys{Epoch: epoch, FrankingKey: key, OnionKeys: slices.Repeat([][]byte{key}, network.OnionKeyCount())})
			document := &hushpb.Directory{Serial: epoch + 1, Epoch: epoch, ModerationKey: key, HopKeys: slices.Repeat([]*hushpb.Signed{keys}, len(directory.Hops))}
			if err := s.env.Store.Merge(&hushpb.PublicState{Directories: []*hushpb.Signed{network.Sign(s.env.IdentityKey, document)}}); err != nil {
				t.Fatal(err)
			}
		}
		time.Sleep(3 * 24 * time.Hour)
		link, err := memberlink.NewClient(t.Context(), startPipeListener(t, s).dialFrom("192.0.2.1:1"), network.IdentityKey(directory.Entry))
		if err != nil {
			t.Fatal(err)
		}
		var answer hushpb.ServerFrame
		err = errors.Join(link.WriteFrame(&hushpb.ClientFrame{Frame: &hushpb.ClientFrame_Join{Join: &hushpb.JoinRequest{}}}), link.ReadFrame(&answer))
		if count := len(answer.PublicState.GetDirectories()); err != nil || count != 2 {
			t.Errorf("the answer has %d directories and error %v, expected those of epochs 3 and 4", count, err)
		}
	})
}

func TestClosedConnectionHoldsNoEarlySubmission(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, conn := newUnstartedShard(t), newPipeConnection(t)
		s.admitter.receiveSubmission(t.Context(), conn, &hushpb.Submission{Round: 1, Slots: make([]byte, s.log.slotSize)})
		if synctest.Wait(); len(s.admitter.queue.ready) != 0 {
			t.Fatal("the submission did not wait for its round")
		}
		conn.closeImmediately()
		time.Sleep(retryInterval)
		if synctest.Wait(); len(s.admitter.queue.ready) != 1 {
			t.Error("the submission of a closed connection still waits for its round")
		}
	})
}

// A recipient sees the root of the entry's commitment. Equal roots must not suggest one sender.
func TestSlotsOfOneMemberShareATreeOnlyByChance(t *testing.T) {
	const memberCount, treeSize = 1024, 16
	s, random := newUnstartedShard(t), rand.NewChaCha8([32]byte{})
	plan := &hushpb.RoundPlan{Round: 2, EntryShards: []uint32{1}, ShardQuota: 2 * memberCount}
	submissions := make([]*entrystate.Submission, memberCount)
	for index := range submissions {
		member := entrystate.MemberKey{byte(index), byte(index >> 8)}
		submissions[index] = &entrystate.Submission{Member: member, Digest: member, Round: plan.Round, SlotCount: 2, Slots: make([]byte, 2*s.log.slotSize)}
		_, _ = random.Read(submissions[index].Slots)
	}
	for index, command := range [][]byte{
		entrystate.EncodeCommand(&hushpb.EntryShardCommand{Command: &hushpb.EntryShardCommand_Open{Open: plan}}),
		entrystate.EncodeAdmission(submissions, 0, s.log.slotSize),
		entrystate.EncodeCommand(&hushpb.EntryShardCommand{Command: &hushpb.EntryShardCommand_Seal{Seal: plan.Round}}),
	} {
		if _, err := s.log.state.Apply(uint64(index+1), command); err != nil {
			t.Fatal(err)
		}
	}
	s.log.hasRecovered.Store(true)
	output, err := s.log.computeSealed(t.Context(), plan, 0)
	if err != nil {
		t.Fatal(err)
	}
	arrivals, _ := output.SelectPart(&hushpb.Selector{Index: dataflow.ArrivalOrderPart})
	for index := range 2 * memberCount {
		if entrystate.MemberKey(arrivals.Elements[index]) != submissions[index/2].Member {
			t.Fatalf("element %d of ArrivalOrderPart is out of order", index)
		}
	}
	part, _ := output.SelectPart(&hushpb.Selector{})
	treeIndexes, sharedCount := map[entrystate.MemberKey]int{}, 0
	for index, element := range part.Elements {
		if other, found := treeIndexes[entrystate.MemberKey(element)]; found && other == index/treeSize {
			sharedCount++
		}
		treeIndexes[entrystate.MemberKey(element)] = index / treeSize
	}
	// In a random order, the expected count is 7.5.
	if t.Logf("members with both slots in one tree: %d", sharedCount); len(treeIndexes) != memberCount || sharedCount > 20 {
		t.Errorf("%d of %d members have both slots in one tree, expected at most 20 of %d", sharedCount, len(treeIndexes), memberCount)
	}
}

// sendHello connects a member whose key is the identity key, and returns the first answer.
func sendHello(t *testing.T, s *Shard, isStandby bool, onRegistered func()) (*memberlink.Conn, *hushpb.ServerFrame) {
	network, publicKey := s.env.Network, s.env.Network.IdentityKey(directory.Entry)
	client, server := net.Pipe()
	t.Cleanup(func() { client.Close() })
	s.workers.Add(1)
	go s.port.startConnection(t.Context(), newMemberSocket(server), onRegistered, s.workers.Done)
	link, answer := testutil.RequireValue(memberlink.NewClient(t.Context(), client, publicKey)), new(hushpb.ServerFrame)
	certificate := network.Sign(s.env.IdentityKey, &hushpb.MemberCertificate{MemberKey: publicKey})
	hello := testutil.RequireValue(link.BuildHello(network, s.env.IdentityKey, certificate))
	hello.Standby = isStandby
	testutil.RequireNoError(t, errors.Join(link.WriteFrame(&hushpb.ClientFrame{Frame: &hushpb.ClientFrame_Hello{Hello: hello}}), link.ReadFrame(answer)))
	return link, answer
}

// A refused connection is not in the memberTable, so only the connlimit.Table bounds it.
func TestRefusedMemberStaysAnonymous(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, answer := sendHello(t, newUnstartedShard(t), false, func() { t.Error("a refused connection left the connlimit.Table") })
		if answer.Refusal.GetReason() != hushpb.Refusal_REASON_WRONG_SHARD {
			t.Errorf("the answer is %v, expected WRONG_SHARD", answer)
		}
	})
}

func newServingShard(t *testing.T) *Shard {
	s, nodeNames := newUnstartedShard(t), []string{"hop1-1"}
	topology := &hushpb.Topology{
		Operator: directory.Entry, Version: 1, PartitionCount: 1, Control: nodeNames, Workers: nodeNames,
		Nodes: []*hushpb.Node{{Name: "hop1-1", PublicAddress: "192.0.2.1:1"}}, Shards: []*hushpb.Shard{{Number: 1, Replicas: nodeNames}},
	}
	testutil.RequireNoError(t, s.env.Store.Merge(&hushpb.PublicState{Topologies: []*hushpb.Signed{s.env.Network.Sign(s.env.IdentityKey, topology)}}))
	s.registry.isServing.Store(true)
	return s
}

// The member provokes a refusal on each connection, and does not read it.
func TestClosingConnectionsCountAgainstTheirMember(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newServingShard(t)
		var links []*memberlink.Conn
		for range 2 * maxConnectionsPerMember {
			link, _ := sendHello(t, s, false, func() {})
			testutil.RequireNoError(t, link.WriteFrame(&hushpb.ClientFrame{}))
			links = append(links, link)
			time.Sleep(2 * closeDelay)
		}
		open := slices.DeleteFunc(links, func(link *memberlink.Conn) bool { return link.ReadFrame(new(hushpb.ServerFrame)) != nil })
		if len(open) != maxConnectionsPerMember {
			t.Errorf("the member holds %d connections, expected %d", len(open), maxConnectionsPerMember)
		}
	})
}

func TestFullReplicaRefusesAndEvictsOnlyUnusedStandbys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newServingShard(t)
		s.port.connections.Limit = 2
		connect := func(isStandby, isAccepted bool) *memberlink.Conn {
			link, answer := sendHello(t, s, isStandby, func() {})
			if (answer.Welcome != nil) != isAccepted {
				t.Fatalf("the answer is %v, expected acceptance: %t", answer, isAccepted)
			}
			return link
		}
		unused, promoted := connect(true, true), connect(true, true)
		connect(true, false)
		testutil.RequireNoError(t, promoted.WriteFrame(&hushpb.ClientFrame{Frame: &hushpb.ClientFrame_IndexRequest{IndexRequest: new(hushpb.IndexRequest)}}))
		synctest.Wait()
		connect(false, true)
		connect(false, true)
		var frame hushpb.ServerFrame
		if testutil.RequireNoError(t, unused.ReadFrame(&frame)); frame.Refusal.GetReason() != hushpb.Refusal_REASON_OVERLOADED {
			t.Errorf("the unused standby got %v, expected OVERLOADED", &frame)
		}
		testutil.RequireNoError(t, promoted.WriteFrame(&hushpb.ClientFrame{Frame: &hushpb.ClientFrame_Ping{Ping: new(hushpb.Ping)}}))
		if testutil.RequireNoError(t, promoted.ReadFrame(&frame)); frame.Pong == nil {
			t.Errorf("the promoted standby got %v, expected Pong", &frame)
		}
	})
}
