package keyring

// A group that has lost every disk issues directories from a new ratchet, which is in no backup. So each such
// directory carries its epoch's chain key, sealed to a moderation key of the other ratchets.

import (
	"cmp"
	"crypto/rand"
	"slices"

	"hushmarket.example/hush/internal/crypto/sealbox"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

const (
	labelChainKey = "hush/v1/chain-key\x00"
	// maxRecipientCount keeps a directory small enough for a report's attachments. The first ratchets of a keyring are
	// its own and those of the imported backup, and any one of a backup's ratchets suffices.
	maxRecipientCount = 8
)

// SealChainKey returns Directory.SealedChainKeys for the ratchet at index of the keys of epoch. lost is
// the newest directory whose ratchet is missing, or nil.
func (k EpochKeys) SealChainKey(epoch uint64, index int, lost *directory.Directory) (boxes [][]byte, err error) {
	var recipients []*directory.Directory
	if lost != nil {
		recipients = append(recipients, lost)
	}
	for otherIndex, pair := range k.Sealing {
		if otherIndex != index && len(recipients) < maxRecipientCount {
			recipients = append(recipients, &directory.Directory{Epoch: epoch, ModerationKey: pair.Public})
		}
	}
	for _, recipient := range recipients {
		var ephemeralSecret [32]byte
		rand.Read(ephemeralSecret[:])
		box, err := sealbox.Seal(recipient, ephemeralSecret, []byte(labelChainKey), k.chainKeys[index])
		if err != nil {
			return nil, err
		}
		boxes = append(boxes, box)
	}
	return boxes, nil
}

// RecoverRatchets returns those of backup that derive the moderation key of one of directories or open
// one of their sealed chain keys, and the ratchets that are so opened, transitively. A ratchet may
// appear at several epochs.
func RecoverRatchets(backup []*hushpb.Ratchet, directories []*directory.Directory) (used []*hushpb.Ratchet) {
	directories = slices.SortedFunc(slices.Values(directories), func(a, b *directory.Directory) int { return cmp.Compare(a.Epoch, b.Epoch) })
	known := slices.Clone(backup)
	for index := 0; index < len(known); index++ {
		cache, isUsed := NewCache(known[index:index+1]), false
		for _, issued := range directories {
			opened := cache.openChainKey(issued)
			isUsed = isUsed || opened != nil || cache.HasKeys(issued)
			if opened != nil && !slices.ContainsFunc(known, func(held *hushpb.Ratchet) bool { return Derives(held, opened) }) {
				known = append(known, opened)
			}
		}
		if isUsed {
			used = append(used, known[index])
		}
	}
	return used
}

// HasKeys reports whether a ratchet derives the moderation key of issued.
func (c *Cache) HasKeys(issued *directory.Directory) bool {
	return c.DeriveKeys(issued.Epoch).FindIndex(issued.ModerationKey) >= 0
}

// openChainKey returns nil unless issued holds a chain key that is sealed to one of the cache's ratchets.
func (c *Cache) openChainKey(issued *directory.Directory) *hushpb.Ratchet {
	document, _ := hushpb.Unmarshal[hushpb.Directory](issued.Signed.Payload) // It was parsed before.
	boxes := document.GetSealedChainKeys()
	findKeys := func(epoch uint64) []sealbox.KeyPair { return c.DeriveKeys(epoch).Sealing }
	for _, chainKey := range sealbox.OpenBatch(findKeys, slices.Repeat([][]byte{[]byte(labelChainKey)}, len(boxes)), boxes) {
		if len(chainKey) == chainKeySize {
			return &hushpb.Ratchet{Epoch: issued.Epoch, ChainKey: chainKey}
		}
	}
	return nil
}
