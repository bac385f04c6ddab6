package invite

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"hushmarket.example/hush/franking/frankingtest"
	"hushmarket.example/hush/internal/crypto/sealbox"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/textcode"
	"hushmarket.example/hush/internal/role/moderation/moderationtest"
)

func TestParseCode(t *testing.T) {
	code := Code{[32]byte{1}, bytes.Repeat([]byte{2}, 32), Secret([]byte("an invite secret")), []string{"entry.example:443", "[::1]:7000"}, nil}
	if parsed, err := ParseCode(" " + strings.ToUpper(code.Encode()) + "\r\n"); err != nil || !reflect.DeepEqual(parsed, code) {
		t.Fatalf("ParseCode = %v, %v; expected %v", parsed, err, code)
	}
	for _, code.Addresses = range [][]string{nil, {"no-port"}, {"\x1b]0;title:1"}, slices.Repeat([]string{"a:1"}, MaxAddresses+1)} {
		if _, err := ParseCode(code.Encode()); err == nil {
			t.Errorf("accepted the addresses %q", code.Addresses)
		}
	}
}

func TestAddressesAreIndependentOfTheInvite(t *testing.T) {
	const shardCount, drainingShard = 7, 2
	network, document := moderationtest.NewNetwork(512), &hushpb.Topology{Operator: directory.Entry, Version: 1, Control: []string{"hop1-1"}, Workers: []string{"hop1-1"}, PartitionCount: 1}
	shardOfAddress := map[string]uint32{}
	for number := uint32(1); number <= shardCount; number++ {
		shard := &hushpb.Shard{Number: number, Draining: number == drainingShard}
		for range 3 {
			name := fmt.Sprint("hop1-", len(document.Nodes)+1)
			document.Nodes = append(document.Nodes, &hushpb.Node{Name: name, Address: name + ":1", PublicAddress: name + ":2"})
			shard.Replicas, shardOfAddress[name+":2"] = append(shard.Replicas, name), number
		}
		document.Shards = append(document.Shards, shard)
	}
	topology, err := network.ParseTopology(network.Sign(moderationtest.DeriveIdentityKey(directory.Entry), document))
	if err != nil {
		t.Fatal(err)
	}
	expected, shards := NewCode(network, topology, Secret{}).Addresses, map[uint32]bool{}
	for _, address := range expected {
		shards[shardOfAddress[address]] = true
	}
	if len(shards) != MaxAddresses || shards[drainingShard] {
		t.Errorf("addresses are %v, expected one from each of %d active shards", expected, MaxAddresses)
	}
	for index := range byte(100) {
		if addresses := NewCode(network, topology, Secret{index}).Addresses; !slices.Equal(addresses, expected) {
			t.Fatalf("invite %d has the addresses %v, expected %v", index, addresses, expected)
		}
	}
}

func TestOpenRequests(t *testing.T) {
	network, secret := moderationtest.NewNetwork(512), Secret([]byte("an invite secret"))
	recipient, keys := moderationtest.NewRecipient(1)
	findKeys := func(uint64) []sealbox.KeyPair { return keys }
	privateKey, memberKey := frankingtest.NewMember()
	sealed, err := SealRequest(network, recipient, secret, privateKey)
	if err != nil {
		t.Fatal(err)
	}
	if OpenRequests(moderationtest.NewNetwork(256), findKeys, [][]byte{sealed})[0] != nil {
		t.Error("accepted a request for another network")
	}

	_, victimKey := frankingtest.NewMember()
	identityPoint := [32]byte{1}
	for name, fields := range map[string][]byte{
		"another member's key": slices.Concat(victimKey[:], ed25519.Sign(privateKey, slices.Concat(encodeContext(network), secret[:], victimKey[:]))),
		"a small-order key":    slices.Concat(identityPoint[:], identityPoint[:], make([]byte, 32)),
	} {
		forged, _ := sealbox.Seal(recipient, [32]byte{1}, encodeContext(network), slices.Concat(secret[:], fields))
		expected := []*Request{nil, nil, {Secret: secret, MemberKey: memberKey}, nil}
		if opened := OpenRequests(network, findKeys, [][]byte{nil, forged, sealed, sealed[1:]}); !reflect.DeepEqual(opened, expected) || len(forged) != SealedRequestSize {
			t.Errorf("a batch with a request of %d bytes with %s gave %v, expected %v", len(forged), name, opened, expected)
		}
	}
}

func FuzzParseCode(f *testing.F) {
	f.Add(append(make([]byte, codeHeaderSize), "a:1 b:2"...))
	f.Fuzz(func(t *testing.T, payload []byte) {
		text := textcode.Encode(textcode.Invite, codeVersion, payload)
		if code, err := ParseCode(text); err == nil && code.Encode() != text {
			t.Fatalf("accepted the non-canonical payload %x", payload)
		}
	})
}

func FuzzOpenRequest(f *testing.F) {
	network := moderationtest.NewNetwork(512)
	recipient, keys := moderationtest.NewRecipient(1)
	findKeys := func(uint64) []sealbox.KeyPair { return keys }
	f.Add(make([]byte, requestSize))
	f.Fuzz(func(t *testing.T, plaintext []byte) {
		sealed, _ := sealbox.Seal(recipient, [32]byte{1}, encodeContext(network), plaintext)
		if OpenRequests(network, findKeys, [][]byte{sealed})[0] != nil {
			t.Fatalf("accepted the unsigned plaintext %x", plaintext)
		}
	})
}
