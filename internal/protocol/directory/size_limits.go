package directory

// Every node retains the documents that other operators sign, and protobuf keeps unknown fields of any size.

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/protocol/hushpb"
)

const (
	// maxTopologySize holds about 10,000 nodes.
	maxTopologySize = 1 << 20
	// maxDecisionSize holds a shard for each address partition.
	maxDecisionSize = 16 << 10
	// maxEpochDirectoryCount is eight times the number that moderation issues in one epoch, which each of its rollbacks can repeat.
	maxEpochDirectoryCount = 256
)

func (n *Network) getMaxHopKeysSize() int { return n.OnionKeyCount()*(keySize+2) + 1<<10 }

// getMaxDirectorySize holds any HopKeys that ParseHopKeys accepts, and the sealed chain keys.
func (n *Network) getMaxDirectorySize() int { return len(Hops)*n.getMaxHopKeysSize() + 8<<10 }

// verifyWithin is Verify for a document of at most maxSize bytes, with its signature.
func (n *Network) verifyWithin(maxSize int, signer Operator, signed *hushpb.Signed, message proto.Message) error {
	if size := proto.Size(signed); size > maxSize {
		return fmt.Errorf("%s has %d bytes, expected at most %d", proto.MessageName(message).Name(), size, maxSize)
	}
	return n.Verify(signer, signed, message)
}

// ParseDecision verifies the mailbox tier's signature on a decision, and its size. The result is never nil.
func (n *Network) ParseDecision(signed *hushpb.Signed) (*hushpb.Decision, error) {
	decision := new(hushpb.Decision)
	return decision, n.verifyWithin(maxDecisionSize, Mailbox, signed, decision)
}

// dropExcess keeps the newest maxEpochDirectoryCount of each epoch. directories ascend by serial.
func dropExcess(directories []*Directory) []*Directory {
	counts := map[uint64]int{}
	for _, directory := range directories {
		counts[directory.Epoch]++
	}
	return slices.DeleteFunc(directories, func(directory *Directory) bool {
		counts[directory.Epoch]--
		return counts[directory.Epoch] >= maxEpochDirectoryCount
	})
}
