package directory

import (
	"crypto/sha256"
	"fmt"
	"math/bits"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/onion"
)

const (
	// MaxBucketBits bounds Directory.BucketBits.
	MaxBucketBits = 16
	// minBucketSize is the least number of active members in one bucket.
	minBucketSize = 1000
)

// Directory is a verified set of public keys for one epoch. It is immutable.
type Directory struct {
	Signed *hushpb.Signed
	// Digest is the SHA-256 hash of Signed.Payload. Unlike Serial, it is unique even if moderation equivocates.
	Digest [32]byte
	Serial uint64
	Epoch  uint64
	// FrankingKeys holds the hops' Ed25519 commitment keys in chain order.
	FrankingKeys [Exit][32]byte
	// ModerationKey is the X25519 key to which reports and join requests are sealed.
	ModerationKey [32]byte
	// PriorityKey is the issuer key of priority credentials, or empty.
	PriorityKey []byte
	// BucketBits is the least max_bucket_bits that a hop signed.
	BucketBits uint32

	network   *Network
	onionKeys [][Exit][32]byte
	classes   [onion.ClassCount]Class
}

// ParseDirectory verifies moderation's signature on a directory, and each hop's signature on its keys.
func (n *Network) ParseDirectory(signed *hushpb.Signed) (*Directory, error) {
	var document hushpb.Directory
	if err := n.verifyWithin(n.getMaxDirectorySize(), Moderation, signed, &document); err != nil {
		return nil, err
	}
	if len(document.HopKeys) != len(Hops) || !haveKeySize(document.ModerationKey) {
		return nil, fmt.Errorf("directory %d is malformed", document.Serial)
	}
	classes, err := n.parseClasses(document.ReadClass, document.UploadClass)
	if err != nil {
		return nil, fmt.Errorf("directory %d: %w", document.Serial, err)
	}
	directory := &Directory{
		Signed:        signed,
		Digest:        sha256.Sum256(signed.Payload),
		Serial:        document.Serial,
		Epoch:         document.Epoch,
		ModerationKey: [32]byte(document.ModerationKey),
		PriorityKey:   document.PriorityKey,
		BucketBits:    MaxBucketBits,
		network:       n,
		onionKeys:     make([][Exit][32]byte, n.OnionKeyCount()),
		classes:       classes,
	}
	for hopIndex, hop := range Hops {
		keys, err := n.ParseHopKeys(hop, document.HopKeys[hopIndex])
		if err != nil {
			return nil, err
		}
		if keys.Epoch != document.Epoch {
			return nil, fmt.Errorf("directory for epoch %d holds keys for epoch %d", document.Epoch, keys.Epoch)
		}
		directory.FrankingKeys[hopIndex] = [32]byte(keys.FrankingKey)
		directory.BucketBits = min(directory.BucketBits, keys.MaxBucketBits)
		for keyIndex, key := range keys.OnionKeys {
			directory.onionKeys[keyIndex][hopIndex] = [32]byte(key)
		}
	}
	return directory, nil
}

// ParseHopKeys verifies hop's signature on its keys, and their number and sizes.
func (n *Network) ParseHopKeys(hop Operator, signed *hushpb.Signed) (*hushpb.HopKeys, error) {
	keys := new(hushpb.HopKeys)
	if err := n.verifyWithin(n.getMaxHopKeysSize(), hop, signed, keys); err != nil {
		return nil, err
	}
	if len(keys.OnionKeys) != n.OnionKeyCount() || !haveKeySize(keys.OnionKeys...) || !haveKeySize(keys.FrankingKey) {
		return nil, fmt.Errorf("keys of %s for epoch %d are malformed", FormatOperator(hop), keys.Epoch)
	}
	return keys, nil
}

// OnionKeys returns the hops' X25519 keys, in chain order, for a round of the directory's epoch.
func (d *Directory) OnionKeys(round uint64) *[Exit][32]byte {
	return &d.onionKeys[d.network.OnionKeyIndex(round)]
}

// ComputeBucketBits returns the highest bucket_bits at which a bucket has minBucketSize active members.
func ComputeBucketBits(activeMemberCount uint64) uint32 {
	return min(uint32(bits.Len64(max(activeMemberCount/minBucketSize, 1))-1), MaxBucketBits)
}

// BucketOf returns the bucket number of a member's 32-bit value: its top bucketBits bits.
func BucketOf(value, bucketBits uint32) uint32 {
	return value >> (32 - bucketBits)
}
