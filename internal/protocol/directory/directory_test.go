package directory

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"hushmarket.example/hush/internal/protocol/hushpb"
)

func getIdentityKey(operator Operator) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{byte(operator)}, ed25519.SeedSize))
}

func newTestNetwork(t testing.TB, startUnix int64) *Network {
	var publicKeys []ed25519.PublicKey
	for _, operator := range Operators {
		publicKeys = append(publicKeys, getIdentityKey(operator).Public().(ed25519.PublicKey))
	}
	network, err := NewNetwork(time.Unix(startUnix, 0), publicKeys, NewDefaultParameters())
	if err != nil {
		t.Fatal(err)
	}
	return network
}

func newTestDirectory(network *Network, serial, epoch uint64) *hushpb.Directory {
	key := make([]byte, keySize)
	document := &hushpb.Directory{Serial: serial, Epoch: epoch, ModerationKey: key}
	for _, hop := range Hops {
		keys := &hushpb.HopKeys{Epoch: epoch, FrankingKey: key, OnionKeys: slices.Repeat([][]byte{key}, network.OnionKeyCount())}
		document.HopKeys = append(document.HopKeys, network.Sign(getIdentityKey(hop), keys))
	}
	return document
}

func newTestTopology(version uint64, shardCount uint32) *hushpb.Topology {
	topology := &hushpb.Topology{Operator: Mailbox, Version: version, Control: []string{"mailbox-0"}}
	for index := range shardCount {
		name := fmt.Sprint("mailbox-", index)
		topology.Nodes = append(topology.Nodes, &hushpb.Node{Name: name})
		topology.Shards = append(topology.Shards, &hushpb.Shard{Number: index + 1, Replicas: []string{name}})
	}
	return topology
}

func mergeDirectory(store *Store, document *hushpb.Directory) error {
	return store.Merge(&hushpb.PublicState{Directories: []*hushpb.Signed{store.Network.Sign(getIdentityKey(Moderation), document)}})
}

func TestSignatureBindsSignerTypeAndNetwork(t *testing.T) {
	network := newTestNetwork(t, 1)
	signed := network.Sign(getIdentityKey(Mailbox), &hushpb.Decision{Round: 7})
	var decision hushpb.Decision
	if err := network.Verify(Mailbox, signed, &decision); err != nil || decision.Round != 7 {
		t.Fatalf("got round %d and error %v", decision.Round, err)
	}
	for name, err := range map[string]error{
		"another signer":  network.Verify(Entry, signed, &decision),
		"no signer":       network.Verify(0, signed, &decision),
		"another type":    network.Verify(Mailbox, signed, &hushpb.RoundPlan{}),
		"another network": newTestNetwork(t, 2).Verify(Mailbox, signed, &decision),
		"no document":     network.Verify(Mailbox, nil, &decision),
	} {
		if err == nil {
			t.Errorf("the signature verified with %s", name)
		}
	}
}

func TestModerationCannotSubstituteHopKeys(t *testing.T) {
	network := newTestNetwork(t, 1)
	for name, substitute := range map[string]*hushpb.Signed{
		"another hop's keys":   newTestDirectory(network, 1, 0).HopKeys[0],
		"another epoch's keys": newTestDirectory(network, 1, 1).HopKeys[2],
	} {
		document, store := newTestDirectory(network, 1, 0), NewStore(network)
		document.HopKeys[2] = substitute
		if mergeDirectory(store, document) == nil || store.FindDirectory(1) != nil {
			t.Errorf("the store admitted a directory with %s", name)
		}
	}
}

func TestOneHopBoundsBucketBits(t *testing.T) {
	network := newTestNetwork(t, 1)
	for _, honestHop := range Hops {
		document := newTestDirectory(network, 1, 0)
		for index, hop := range Hops {
			keys, _ := network.ParseHopKeys(hop, document.HopKeys[index])
			if keys.MaxBucketBits = 32; hop == honestHop {
				keys.MaxBucketBits = 4
			}
			document.HopKeys[index] = network.Sign(getIdentityKey(hop), keys)
		}
		if parsed, err := network.ParseDirectory(network.Sign(getIdentityKey(Moderation), document)); err != nil {
			t.Fatal(err)
		} else if parsed.BucketBits != 4 {
			t.Errorf("BucketBits is %d, expected the 4 that %s signed", parsed.BucketBits, FormatOperator(honestHop))
		}
	}
}

func TestComputeBucketBits(t *testing.T) {
	for memberCount, expected := range map[uint64]uint32{0: 0, 1999: 0, 2000: 1, 16_000: 4, 400_000: 8, 1 << 40: MaxBucketBits} {
		if actual := ComputeBucketBits(memberCount); actual != expected {
			t.Errorf("ComputeBucketBits(%d) = %d, expected %d", memberCount, actual, expected)
		}
	}
}

// The directories are the only state that any party needs in order to check a report's chain.
func TestRetainedDirectoriesCoverTheWindowInUnderOneMegabyte(t *testing.T) {
	const today = 100
	store := NewStore(newTestNetwork(t, 1))
	for epoch := range uint64(today + PublishedEpochs) {
		if err := mergeDirectory(store, newTestDirectory(store.Network, epoch+1, epoch)); err != nil {
			t.Fatal(err)
		}
	}
	oldestReportable := today*store.Network.Parameters.EpochRounds - store.Network.CountRounds(ReportWindow)
	if store.FindNewestDirectory(oldestReportable) == nil || store.FindNewestDirectory(0) != nil {
		t.Error("expected a directory for the oldest reportable round, and none for round 0")
	}
	size := len(hushpb.Marshal(store.Export(nil)))
	t.Logf("retained directories: %d bytes", size)
	if size > 1e6 {
		t.Errorf("retained directories take %d bytes, expected under 1 MB", size)
	}
}

func TestOlderTopologyIsIgnored(t *testing.T) {
	store := NewStore(newTestNetwork(t, 1))
	for _, version := range []uint64{2, 1} {
		signed := store.Network.Sign(getIdentityKey(Mailbox), newTestTopology(version, 1))
		if err := store.Merge(&hushpb.PublicState{Topologies: []*hushpb.Signed{signed}}); err != nil || store.Topology(Mailbox).Version != 2 {
			t.Fatalf("after version %d, the store has version %d and error %v", version, store.Topology(Mailbox).Version, err)
		}
	}
	if missing := store.Export(store.Summarize()); len(missing.Topologies) != 0 {
		t.Error("the store exported a topology that the peer holds")
	}
}

func TestNewShardTakesOnlyItsShare(t *testing.T) {
	const keyCount = 10_000
	before, after := &Topology{Topology: newTestTopology(1, 4)}, &Topology{Topology: newTestTopology(2, 5)}
	movedCount := 0
	for index := range uint32(keyCount) {
		key := binary.BigEndian.AppendUint32(nil, index)
		if number := after.AssignShard(key).Number; number == 5 {
			movedCount++
		} else if number != before.AssignShard(key).Number {
			t.Fatalf("key %d moved between existing shards", index)
		}
	}
	if movedCount < keyCount*18/100 || movedCount > keyCount*22/100 {
		t.Errorf("the fifth shard took %d of %d keys", movedCount, keyCount)
	}
}

// FuzzDocuments signs the input, as a dishonest operator could, so that it reaches the parsers.
func FuzzDocuments(f *testing.F) {
	network := newTestNetwork(f, 1)
	f.Add(network.Genesis)
	f.Add(hushpb.Marshal(newTestDirectory(network, 1, 0)))
	f.Add(hushpb.Marshal(newTestTopology(1, 2)))
	f.Fuzz(func(t *testing.T, payload []byte) {
		if parsed, err := ParseNetwork(payload); err == nil && (parsed.OnionLayout.Validate() != nil || parsed.OnionKeyCount() == 0) {
			t.Error("accepted a genesis with an invalid layout")
		}
		signature := ed25519.Sign(getIdentityKey(Moderation), network.hashDocument(&hushpb.Directory{}, payload))
		if parsed, err := network.ParseDirectory(&hushpb.Signed{Payload: payload, Signature: signature}); err == nil && len(parsed.onionKeys) != network.OnionKeyCount() {
			t.Error("accepted a directory without a key for every period")
		}
		signature = ed25519.Sign(getIdentityKey(Mailbox), network.hashDocument(&hushpb.Topology{}, payload))
		if parsed, err := network.ParseTopology(&hushpb.Signed{Payload: payload, Signature: signature}); err == nil && len(parsed.AssignShard(nil).GetReplicas()) == 0 {
			t.Error("accepted a topology without a usable shard")
		}
	})
}

// Other operators' nodes look up every listed name, whether or not the list applies to the topology's operator.
func TestTopologyWithAnUnknownNodeInAnyListIsRefused(t *testing.T) {
	network := newTestNetwork(t, 1)
	for listName, lists := range map[string]*hushpb.Topology{
		"workers":       {Workers: []string{"mailbox-9"}},
		"share_workers": {ShareWorkers: []string{"mailbox-9"}},
		"fronts":        {Fronts: []string{"mailbox-9"}},
	} {
		topology := newTestTopology(1, 1)
		topology.Workers, topology.ShareWorkers, topology.Fronts = lists.Workers, lists.ShareWorkers, lists.Fronts
		if _, err := network.ParseTopology(network.Sign(getIdentityKey(Mailbox), topology)); err == nil {
			t.Errorf("%s names an unknown node, expected an error", listName)
		}
	}
}
