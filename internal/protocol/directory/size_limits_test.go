package directory

import (
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/protocol/hushpb"
)

func padMessage[M proto.Message](message M, size int) M {
	message.ProtoReflect().SetUnknown(protowire.AppendBytes(protowire.AppendTag(nil, 1000, protowire.BytesType), make([]byte, size)))
	return message
}

func TestPaddedDocumentsAreRefused(t *testing.T) {
	network := newTestNetwork(t, 0)
	for size, isValid := range map[int]bool{100: true, 2 << 20: false} {
		document := newTestDirectory(network, 1, 0)
		keys, _ := network.ParseHopKeys(Entry, document.HopKeys[0])
		_, keysErr := network.ParseHopKeys(Entry, network.Sign(getIdentityKey(Entry), padMessage(keys, size)))
		_, relayedErr := network.ParseDirectory(padMessage(network.Sign(getIdentityKey(Moderation), document), size))
		_, directoryErr := network.ParseDirectory(network.Sign(getIdentityKey(Moderation), padMessage(document, size)))
		_, topologyErr := network.ParseTopology(network.Sign(getIdentityKey(Mailbox), padMessage(newTestTopology(1, 1), size)))
		_, decisionErr := network.ParseDecision(network.Sign(getIdentityKey(Mailbox), padMessage(new(hushpb.Decision), size)))
		for index, err := range []error{keysErr, relayedErr, directoryErr, topologyErr, decisionErr} {
			if (err == nil) != isValid {
				t.Errorf("document %d with %d bytes of padding has error %v", index, size, err)
			}
		}
	}
}

// Otherwise a hop could make moderation issue a directory that no node accepts.
func TestDirectoryHoldsTheLargestHopKeys(t *testing.T) {
	network := newTestNetwork(t, 0)
	document := newTestDirectory(network, 1, 0)
	for index, signed := range document.HopKeys {
		const paddingOverhead = 4
		if padMessage(signed, network.getMaxHopKeysSize()-proto.Size(signed)-paddingOverhead); proto.Size(signed) != network.getMaxHopKeysSize() {
			t.Fatalf("the keys of hop %d have %d bytes, expected %d", index+1, proto.Size(signed), network.getMaxHopKeysSize())
		}
	}
	document.PriorityKey, document.SealedChainKeys = make([]byte, 1<<10), [][]byte{make([]byte, 4<<10)}
	if err := mergeDirectory(NewStore(network), document); err != nil {
		t.Error(err)
	}
}

func TestStoreBoundsTheDirectoriesOfOneEpoch(t *testing.T) {
	const lastSerial = maxEpochDirectoryCount + 10
	store := NewStore(newTestNetwork(t, 0))
	for serial := uint64(1); serial <= lastSerial; serial++ {
		if err := mergeDirectory(store, newTestDirectory(store.Network, serial, min(serial-1, 1))); err != nil {
			t.Fatal(err)
		}
	}
	count := len(store.ListAllDirectories())
	if count != maxEpochDirectoryCount+1 || store.FindDirectory(1) == nil || store.FindDirectory(lastSerial) == nil {
		t.Errorf("the store has %d directories, expected that of epoch 0 and the newest %d of epoch 1", count, maxEpochDirectoryCount)
	}
}
