package memberlink

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/crypto/merkle"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// SlotHeaderSize is the size of the tag and the signature that precede the onion in a slot.
const SlotHeaderSize = franking.TagSize + franking.SignatureSize

const labelSubmission = "hush/v1/submission\x00"

// Digest identifies one member's Submission.
type Digest = [sha256.Size]byte

// GetSlotSize returns the size of each slot in Submission.slots.
func GetSlotSize(network *directory.Network) int {
	return SlotHeaderSize + network.OnionLayout.OnionSize(int(directory.Entry))
}

// EncodeSlots returns the value of Submission.slots. onions holds one onion for each tag.
func EncodeSlots(tags []franking.SignedTag, onions []byte) []byte {
	onionSize := len(onions) / len(tags)
	encoded := make([]byte, len(tags)*SlotHeaderSize+len(onions))
	for index := range tags {
		copy(EncodeSlotHeader(encoded[index*(SlotHeaderSize+onionSize):], &tags[index]), onions[index*onionSize:][:onionSize])
	}
	return encoded
}

// EncodeSlotHeader writes tag to the start of slot, and returns the rest, which is for the onion.
func EncodeSlotHeader(slot []byte, tag *franking.SignedTag) []byte {
	copy(slot, tag.Tag[:])
	copy(slot[franking.TagSize:], tag.Signature[:])
	return slot[SlotHeaderSize:]
}

// HashSubmission returns the digest that a Receipt proves.
func HashSubmission(memberKey [32]byte, submission *hushpb.Submission) (digest Digest) {
	header := append(append(make([]byte, 0, 96), labelSubmission...), memberKey[:]...)
	header = binary.BigEndian.AppendUint64(header, submission.GetRound())
	header = binary.BigEndian.AppendUint64(header, submission.GetDirectorySerial())
	hash := sha256.New()
	hash.Write(header)
	hash.Write(submission.GetSlots())
	hash.Sum(digest[:0])
	return digest
}

// SignReceipts returns a Receipt for each digest, with one signature for every 1,024 of them.
// The result is deterministic.
func SignReceipts(network *directory.Network, entryKey ed25519.PrivateKey, round uint64, digests []Digest) []*hushpb.Receipt {
	receipts := make([]*hushpb.Receipt, 0, len(digests))
	var tree merkle.Tree
	for chunk := range slices.Chunk(digests, 1<<merkle.MaxDepth) {
		leaves := make([]merkle.Hash, len(chunk))
		for index := range chunk {
			leaves[index] = merkle.HashLeaf(index, chunk[index][:])
		}
		tree.Build(merkle.ComputeDepth(len(leaves)), leaves)
		root := tree.Root()
		signed := &hushpb.Signed{Signature: network.Sign(entryKey, &hushpb.ReceiptRoot{Round: round, Root: root[:]}).Signature}
		for index := range chunk {
			receipts = append(receipts, &hushpb.Receipt{Round: round, Root: signed, LeafIndex: uint32(index), Path: tree.AppendPath(nil, index)})
		}
	}
	return receipts
}

// SignSeparateReceipts is SignReceipts with a signature for each digest, so that no Receipt has a path.
func SignSeparateReceipts(network *directory.Network, entryKey ed25519.PrivateKey, round uint64, digests []Digest) []*hushpb.Receipt {
	roots, receipts := make([]*hushpb.ReceiptRoot, len(digests)), make([]*hushpb.Receipt, len(digests))
	for index := range digests {
		leaf := merkle.HashLeaf(0, digests[index][:])
		roots[index] = &hushpb.ReceiptRoot{Round: round, Root: leaf[:]}
	}
	for index, signed := range directory.SignBatch(network, entryKey, roots) {
		receipts[index] = &hushpb.Receipt{Round: round, Root: &hushpb.Signed{Signature: signed.Signature}}
	}
	return receipts
}

// VerifyReceipt checks that the entry saved the submission with the given digest in receipt.Round.
func VerifyReceipt(network *directory.Network, receipt *hushpb.Receipt, digest Digest) error {
	signed, err := RebuildReceiptRoot(receipt, digest)
	if err != nil {
		return err
	}
	return network.Verify(directory.Entry, signed, new(hushpb.ReceiptRoot))
}

// RebuildReceiptRoot returns the signed ReceiptRoot to which receipt's path leads from digest. The caller must verify its signature.
func RebuildReceiptRoot(receipt *hushpb.Receipt, digest Digest) (*hushpb.Signed, error) {
	root, ok := merkle.ComputeRoot(int(receipt.GetLeafIndex()), digest[:], receipt.GetPath())
	if !ok {
		return nil, fmt.Errorf("receipt for round %d has an invalid path", receipt.GetRound())
	}
	payload := hushpb.Marshal(&hushpb.ReceiptRoot{Round: receipt.GetRound(), Root: root[:]})
	return &hushpb.Signed{Payload: payload, Signature: receipt.GetRoot().GetSignature()}, nil
}
