package node

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"io"
	"log/slog"
	"net"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/coder/websocket"

	"hushmarket.example/hush/internal/net/webpki"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
)

func createEntryTopology(t *testing.T, webSocketURL string) *directory.Topology {
	var publicKeys []ed25519.PublicKey
	privateKeys := map[directory.Operator]ed25519.PrivateKey{}
	for _, operator := range directory.Operators {
		publicKey, privateKey, _ := ed25519.GenerateKey(nil)
		publicKeys, privateKeys[operator] = append(publicKeys, publicKey), privateKey
	}
	network, names := testutil.RequireValue(directory.NewNetwork(time.Now(), publicKeys, directory.NewDefaultParameters())), []string{"hop1-1"}
	signed := network.Sign(privateKeys[directory.Entry], &hushpb.Topology{
		Operator: directory.Entry, Version: 1, PartitionCount: 1, Control: names, Workers: names,
		Shards: []*hushpb.Shard{{Number: 1, Replicas: names}},
		Nodes:  []*hushpb.Node{{Name: names[0], PublicAddress: "127.0.0.1:7401", WebsocketUrl: webSocketURL}},
	})
	store := directory.NewStore(network)
	testutil.RequireNoError(t, store.Merge(&hushpb.PublicState{Topologies: []*hushpb.Signed{signed}}))
	return store.Topology(directory.Entry)
}

func TestPublicListenerAcceptsSecureWebSockets(t *testing.T) {
	certified := httptest.NewTLSServer(nil)
	defer certified.Close()
	certificate, path := certified.TLS.Certificates[0], filepath.Join(t.TempDir(), "certificate.pem")
	testutil.RequireNoError(t, os.WriteFile(path, slices.Concat(
		pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate.Certificate[0]}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: testutil.RequireValue(x509.MarshalPKCS8PrivateKey(certificate.PrivateKey))}),
	), 0o600))
	boundAddresses := map[string]string{}
	n := &Node{config: Config{Name: "hop1-1", Logger: slog.New(slog.DiscardHandler), Listen: func(_, address string) (net.Listener, error) {
		listener := testutil.RequireValue(net.Listen("tcp", "127.0.0.1:0"))
		boundAddresses[address] = listener.Addr().String()
		return listener, nil
	}}}
	topology := createEntryTopology(t, "wss://entry.example")

	// Without a certificate, the node serves only its public address.
	testutil.RequireNoError(t, testutil.RequireValue(n.listenPublic(topology)).Close())
	if len(boundAddresses) != 1 {
		t.Fatalf("the node bound %v, expected only its public address", boundAddresses)
	}

	n.config.WebSocketCertificate = webpki.Source{CertificateFile: path, KeyFile: path}
	listener := testutil.RequireValue(n.listenPublic(topology))
	defer listener.Close()
	go func() {
		if conn, err := listener.Accept(); err == nil {
			_, _ = io.WriteString(conn, "entry")
			conn.Close()
		}
	}()
	options := &websocket.DialOptions{HTTPClient: certified.Client()}
	socket, _, err := websocket.Dial(t.Context(), "wss://"+boundAddresses[":443"], options)
	testutil.RequireNoError(t, err)
	defer func() { _ = socket.CloseNow() }()
	if _, data, err := socket.Read(t.Context()); string(data) != "entry" {
		t.Errorf("the tunnel carried %q and ended with %v, expected %q", data, err, "entry")
	}
}
