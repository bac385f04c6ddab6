package transport_test

import (
	"crypto/tls"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"hushmarket.example/hush/internal/net/identitytls"
	"hushmarket.example/hush/internal/net/transport"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/testutil"
)

func TestPeersAreAuthenticatedAndAuthorized(t *testing.T) {
	cluster := nodetest.Start(t, nodetest.Options{BuildRoles: func(env *role.Environment) ([]role.Role, error) {
		hushrpc.RegisterHopControlServer(env.Server.AllowCallers(env.Operator), hushrpc.UnimplementedHopControlServer{})
		return nil, nil
	}})
	nodetest.WaitUntil(t, "hop1-1 serves", cluster.GetNode("hop1-1").Clock.IsAgreed)
	issueCertificate := func(issuer directory.Operator, nodeName string) tls.Certificate {
		certificate, err := identitytls.IssueCertificate(cluster.IdentityKeys[issuer], nodeName)
		if err != nil {
			t.Fatal(err)
		}
		return certificate
	}
	for _, caller := range []struct {
		issuer   directory.Operator
		nodeName string
		expected codes.Code
	}{
		{directory.Entry, "hop1-2", codes.Unimplemented}, // The call reached the handler.
		{directory.Exit, "hop5-1", codes.PermissionDenied},
		{directory.Entry, "hop1-removed", codes.Unauthenticated},
		{directory.Exit, "hop1-2", codes.Unavailable}, // The handshake failed.
	} {
		var err error
		// A handshake that times out is neither an admission nor a refusal.
		nodetest.WaitUntil(t, "hop1-1 answers the call or rejects the certificate", func() bool {
			pool := transport.NewPool(cluster.Store, issueCertificate(caller.issuer, caller.nodeName))
			defer pool.Close()
			_, err = hushrpc.NewHopControlClient(testutil.RequireValue(pool.Dial("hop1-1"))).GetRoundKeys(t.Context(), &hushpb.GetRoundKeysRequest{})
			return status.Code(err) != codes.Unavailable || strings.Contains(err.Error(), "remote error: tls: bad certificate")
		})
		if status.Code(err) != caller.expected {
			t.Errorf("%+v: got %v", caller, err)
		}
	}
	for _, pinned := range []struct {
		operator   directory.Operator
		nodeName   string
		isAccepted bool
	}{{directory.Entry, "hop1-1", true}, {directory.Entry, "hop1-2", false}, {directory.Exit, "", false}} {
		config := identitytls.NewClientTLSConfig(cluster.Network.IdentityKey(pinned.operator), pinned.nodeName)
		var verificationErr error
		verifyConnection := config.VerifyConnection
		config.VerifyConnection = func(state tls.ConnectionState) error {
			verificationErr = verifyConnection(state)
			return verificationErr
		}
		nodetest.WaitUntil(t, "the client connects or rejects the certificate", func() bool {
			connection, err := tls.Dial("tcp", cluster.Store.Topology(directory.Entry).FindNode("hop1-1").Address, config)
			if err == nil {
				connection.Close()
			}
			return err == nil || verificationErr != nil
		})
		if (verificationErr == nil) != pinned.isAccepted {
			t.Errorf("%+v: got %v", pinned, verificationErr)
		}
	}
}

func TestRemovingANodeRevokesItsOpenStreams(t *testing.T) {
	serverStreams := make(chan grpc.ServerStream, 1)
	description := grpc.StreamDesc{StreamName: "Open", ClientStreams: true, ServerStreams: true, Handler: func(_ any, stream grpc.ServerStream) error {
		serverStreams <- stream
		<-stream.Context().Done()
		return nil
	}}
	cluster := nodetest.Start(t, nodetest.Options{BuildRoles: func(env *role.Environment) ([]role.Role, error) {
		env.Server.AllowCallers(env.Operator).RegisterService(&grpc.ServiceDesc{ServiceName: "Test", Streams: []grpc.StreamDesc{description}}, nil)
		return nil, nil
	}})
	pool := transport.NewPool(cluster.Store, testutil.RequireValue(identitytls.IssueCertificate(cluster.IdentityKeys[directory.Moderation], "moderation-3")))
	defer pool.Close()
	clientStream := testutil.RequireValue(testutil.RequireValue(pool.Dial("moderation-1")).NewStream(t.Context(), &description, "/Test/Open", grpc.WaitForReady(true)))
	serverStream := testutil.ReceiveValue(t, serverStreams)
	checkBothDirections := func(expected codes.Code) {
		t.Helper()
		testutil.RequireNoError(t, clientStream.SendMsg(&emptypb.Empty{}))
		if err := serverStream.RecvMsg(&emptypb.Empty{}); status.Code(err) != expected {
			t.Errorf("RecvMsg returned %v, expected %v", err, expected)
		}
		if err := serverStream.SendMsg(&emptypb.Empty{}); status.Code(err) != expected {
			t.Errorf("SendMsg returned %v, expected %v", err, expected)
		}
	}
	checkBothDirections(codes.OK)

	topology := proto.CloneOf(cluster.Store.Topology(directory.Moderation).Topology)
	topology.Control, topology.Nodes = topology.Control[:2], topology.Nodes[:2]
	topology.Version++
	cluster.PublishTopology(topology)
	nodetest.WaitUntil(t, "moderation-1 has the topology without moderation-3", func() bool {
		return cluster.GetNodeStore("moderation-1").Topology(directory.Moderation).FindNode("moderation-3") == nil
	})
	checkBothDirections(codes.Unauthenticated)
}
