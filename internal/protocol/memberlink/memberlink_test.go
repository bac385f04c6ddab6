package memberlink

import (
	"bytes"
	"crypto/ed25519"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/net/identitytls"
	"hushmarket.example/hush/internal/net/netpoll"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
)

func deriveKey[T ~int | ~int32](number T) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{byte(number)}, ed25519.SeedSize))
}

func newTestNetwork(t testing.TB) *directory.Network {
	var publicKeys []ed25519.PublicKey
	for _, operator := range directory.Operators {
		publicKeys = append(publicKeys, deriveKey(operator).Public().(ed25519.PublicKey))
	}
	network, err := directory.NewNetwork(time.Unix(0, 0), publicKeys, directory.NewDefaultParameters())
	testutil.RequireNoError(t, err)
	return network
}

type countingConn struct {
	net.Conn
	writeCount atomic.Int32
}

func (c *countingConn) Write(data []byte) (int, error) {
	c.writeCount.Add(1)
	return c.Conn.Write(data)
}

// serveOnce runs connect against a listener whose certificate issuer signed, and returns the server's end.
func serveOnce(t *testing.T, issuer directory.Operator, connect func(address string) error) (server *Conn, err error) {
	certificate, err := identitytls.IssueCertificate(deriveKey(issuer), "hop1-a")
	testutil.RequireNoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	defer listener.Close()
	var group errgroup.Group
	group.Go(func() error { return connect(listener.Addr().String()) })
	raw, err := listener.Accept()
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { raw.Close() })
	server, err = NewServer(t.Context(), &countingConn{Conn: raw}, certificate)
	return server, errors.Join(err, group.Wait())
}

func connectPair(t *testing.T, network *directory.Network) (client, server *Conn) {
	server, err := serveOnce(t, directory.Entry, func(address string) (err error) {
		client, err = Dial(t.Context(), address, network.IdentityKey(directory.Entry))
		return err
	})
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { client.Close() })
	return client, server
}

func TestFramesShareOneWrite(t *testing.T) {
	client, server := connectPair(t, newTestNetwork(t))
	writeCount := &server.stream.NetConn().(*countingConn).writeCount
	writeCount.Store(0)
	frames := []proto.Message{&hushpb.ServerFrame{}, &hushpb.ServerFrame{Replies: &hushpb.Replies{Data: bytes.Repeat([]byte{7}, 15_000)}}}
	testutil.RequireNoError(t, server.WriteFrame(frames...))
	for index, expected := range frames {
		var actual hushpb.ServerFrame
		if testutil.RequireNoError(t, client.ReadFrame(&actual)); !proto.Equal(&actual, expected) {
			t.Errorf("frame %d changed", index)
		}
	}
	if writeCount.Load() != 1 {
		t.Errorf("write count is %d, expected 1", writeCount.Load())
	}
}

func TestOversizedFrameIsRefusedFromItsHeader(t *testing.T) {
	client, server := connectPair(t, newTestNetwork(t))
	_, err := client.stream.Write(binary.BigEndian.AppendUint32(nil, MaxClientFrameSize+1))
	testutil.RequireNoError(t, err)
	if err := server.ReadFrame(new(hushpb.ClientFrame)); !errors.Is(err, ErrMalformedFrame) {
		t.Errorf("error is %v, expected ErrMalformedFrame", err)
	}
}

func TestHandshakeRequiresEntryKeyAndProtocol(t *testing.T) {
	entryKey := newTestNetwork(t).IdentityKey(directory.Entry)
	if _, err := serveOnce(t, directory.Exit, func(address string) error {
		_, err := Dial(t.Context(), address, entryKey)
		return err
	}); err == nil {
		t.Error("the client accepted another operator's certificate")
	}
	if _, err := serveOnce(t, directory.Entry, func(address string) error {
		_, err := tls.Dial("tcp", address, identitytls.NewClientTLSConfig(entryKey, ""))
		return err
	}); err == nil {
		t.Error("the server accepted a client without the protocol name")
	}
}

func TestHelloIsBoundToConnectionAndCertificate(t *testing.T) {
	network, memberKey := newTestNetwork(t), deriveKey(100)
	client, server := connectPair(t, network)
	_, otherServer := connectPair(t, network)
	buildHello := func(issuer directory.Operator, certifiedKey []byte, signingKey ed25519.PrivateKey) *hushpb.Hello {
		certificate := network.Sign(deriveKey(issuer), &hushpb.MemberCertificate{MemberKey: certifiedKey})
		return testutil.RequireValue(client.BuildHello(network, signingKey, certificate))
	}
	publicKey := memberKey[ed25519.SeedSize:]
	valid := buildHello(directory.Moderation, publicKey, memberKey)
	if actual, err := server.VerifyHello(network, valid); err != nil || !bytes.Equal(actual[:], publicKey) {
		t.Errorf("valid Hello gives key %x and error %v", actual, err)
	}
	if _, err := otherServer.VerifyHello(network, valid); err == nil {
		t.Error("Hello is valid on another connection")
	}
	for name, hello := range map[string]*hushpb.Hello{
		"absent":       nil,
		"empty":        {ProtocolVersion: ProtocolVersion},
		"wrong issuer": buildHello(directory.Entry, publicKey, memberKey),
		"wrong signer": buildHello(directory.Moderation, publicKey, deriveKey(101)),
		"short key":    buildHello(directory.Moderation, publicKey[1:], memberKey),
	} {
		if _, err := server.VerifyHello(network, hello); err == nil {
			t.Errorf("%s: Hello is valid", name)
		}
	}
	for version, expected := range map[uint32]string{0: "upgrade required", ProtocolVersion + 1: "earlier release"} {
		valid.ProtocolVersion = version
		if _, err := server.VerifyHello(network, valid); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("protocol version %d gives error %v, expected %q", version, err, expected)
		}
	}
}

func TestReceiptProvesOneSubmission(t *testing.T) {
	network := newTestNetwork(t)
	for _, count := range []int{1, 3, 1025} {
		digests := make([]Digest, count)
		for index := range digests {
			digests[index] = HashSubmission([32]byte{byte(index)}, &hushpb.Submission{Round: 9, Slots: []byte{byte(index >> 8)}})
		}
		receipts := SignReceipts(network, deriveKey(directory.Entry), 9, digests)
		for _, index := range []int{0, count / 2, count - 1} {
			receipt := receipts[index]
			testutil.RequireNoError(t, VerifyReceipt(network, receipt, digests[index]))
			otherRound, otherLeaf := proto.CloneOf(receipt), proto.CloneOf(receipt)
			otherRound.Round++
			otherLeaf.LeafIndex++
			if position := slices.Index([]error{
				VerifyReceipt(network, receipt, Digest{}),
				VerifyReceipt(network, otherRound, digests[index]),
				VerifyReceipt(network, otherLeaf, digests[index]),
				VerifyReceipt(network, SignReceipts(network, deriveKey(directory.Exit), 9, digests)[index], digests[index]),
				VerifyReceipt(network, nil, digests[index]),
			}, nil); position >= 0 {
				t.Errorf("altered receipt %d for leaf %d of %d is valid", position, index, count)
			}
		}
	}
}

func TestSeparateReceiptIsThatOfATreeWithOneLeaf(t *testing.T) {
	network, key, digests := newTestNetwork(t), deriveKey(directory.Entry), []Digest{{1}, {2}, {3}}
	for index, receipt := range SignSeparateReceipts(network, key, 9, digests) {
		if expected := SignReceipts(network, key, 9, digests[index:index+1])[0]; !proto.Equal(receipt, expected) {
			t.Errorf("receipt %d is %v, expected %v", index, receipt, expected)
		}
	}
}

// interruptedReader returns netpoll.ErrWouldBlock before each byte.
type interruptedReader struct {
	reader  io.Reader
	isReady bool
}

func (r *interruptedReader) Read(buffer []byte) (int, error) {
	if r.isReady = !r.isReady; !r.isReady {
		return 0, netpoll.ErrWouldBlock
	}
	return r.reader.Read(buffer[:1])
}

func FuzzReadFrame(f *testing.F) {
	f.Add([]byte{0, 0, 0, 2, 0x2a, 0})
	f.Add([]byte{0, 0, 0, 0})
	f.Add([]byte{0, 0, 0, 2, 0x2a})
	f.Add([]byte{0xff, 0xff, 0xff, 0xff})
	f.Fuzz(func(t *testing.T, input []byte) {
		const sizeLimit = 256
		reader := bytes.NewReader(input)
		var frame hushpb.ClientFrame
		err := new(partialFrame).readFrame(reader, sizeLimit, func(body []byte) error { return proto.Unmarshal(body, &frame) })
		size := len(input) - reader.Len() - headerSize
		if size > sizeLimit || err == nil && size != int(binary.BigEndian.Uint32(input)) {
			t.Fatalf("read %d bytes after header %x", size, input[:headerSize])
		}
		var partial partialFrame
		var resumed hushpb.ClientFrame
		interrupted, resumedErr := &interruptedReader{reader: bytes.NewReader(input)}, error(netpoll.ErrWouldBlock)
		for errors.Is(resumedErr, netpoll.ErrWouldBlock) {
			resumedErr = partial.readFrame(interrupted, sizeLimit, func(body []byte) error { return proto.Unmarshal(body, &resumed) })
		}
		if fmt.Sprint(resumedErr) != fmt.Sprint(err) || !proto.Equal(&resumed, &frame) {
			t.Fatalf("interrupted reads give %v and error %v, expected %v and error %v", &resumed, resumedErr, &frame, err)
		}
	})
}
