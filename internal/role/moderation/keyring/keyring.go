// Package keyring derives moderation's opening keys from forward hash ratchets.
//
// A ratchet's state at one epoch determines the keys of that epoch and of every later one, and of
// no earlier one. So any older disk or backup is enough to recover, and advancing it is erasure.
package keyring

import (
	"crypto/rand"
	"encoding/base64"
	"errors"
	"slices"
	"strings"
	"sync"

	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/crypto/sealbox"
	"hushmarket.example/hush/internal/crypto/symmetric"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/textcode"
)

const (
	chainKeySize  = 32
	backupVersion = 1
	// caseSendersMarker precedes a Keyring in base64, which can exceed the size of a text code.
	caseSendersMarker = "\nhush-case-senders-v1:"

	labelNext     = "hush/v1/ratchet-next\x00"
	labelEnvelope = "hush/v1/ratchet-envelope\x00"
	labelSealing  = "hush/v1/ratchet-sealing\x00"
)

var errMalformedBackup = errors.New("this key backup is malformed")

// GenerateRatchet returns a random ratchet at epoch 0.
func GenerateRatchet() *hushpb.Ratchet {
	ratchet := &hushpb.Ratchet{ChainKey: make([]byte, chainKeySize)}
	rand.Read(ratchet.ChainKey)
	return ratchet
}

// Advance returns the state of ratchet at epoch, or at its own epoch if that is later.
func Advance(ratchet *hushpb.Ratchet, epoch uint64) *hushpb.Ratchet {
	chainKey := [chainKeySize]byte(ratchet.ChainKey)
	for current := ratchet.Epoch; current < epoch; current++ {
		chainKey = symmetric.ComputeMAC(chainKey[:], []byte(labelNext))
	}
	return &hushpb.Ratchet{Epoch: max(epoch, ratchet.Epoch), ChainKey: chainKey[:]}
}

// Derives reports whether later is a state of the same ratchet, at the same or a later epoch.
func Derives(earlier, later *hushpb.Ratchet) bool {
	return proto.Equal(Advance(earlier, later.Epoch), later)
}

// EncodeBackup returns ratchets as a secret text code.
func EncodeBackup(ratchets ...*hushpb.Ratchet) string {
	return EncodeNetworkBackup(&hushpb.Keyring{Ratchets: ratchets})
}

// EncodeNetworkBackup is EncodeBackup for a backup that names its network.
func EncodeNetworkBackup(backup *hushpb.Keyring) string {
	return textcode.Encode(textcode.KeyBackup, backupVersion, hushpb.Marshal(backup))
}

// AppendCaseSenders adds senders to a result of EncodeBackup.
func AppendCaseSenders(backup string, senders []*hushpb.CaseSender) string {
	if len(senders) == 0 {
		return backup
	}
	return backup + caseSendersMarker + base64.StdEncoding.EncodeToString(hushpb.Marshal(&hushpb.Keyring{CaseSenders: senders}))
}

// ParseCaseSenders is the inverse of AppendCaseSenders.
func ParseCaseSenders(backup string) ([]*hushpb.CaseSender, error) {
	_, text, _ := strings.Cut(backup, caseSendersMarker)
	encoded, decodeErr := base64.StdEncoding.DecodeString(strings.TrimSpace(text))
	parsed, err := hushpb.Unmarshal[hushpb.Keyring](encoded)
	if decodeErr != nil || err != nil {
		return nil, errMalformedBackup
	}
	return parsed.CaseSenders, nil
}

// SplitBackup returns backups that each hold the ratchets of backup, and at most batchSize of its case senders.
// A malformed backup is returned whole.
func SplitBackup(backup string, batchSize int) (parts []string) {
	senders, _ := ParseCaseSenders(backup)
	if len(senders) == 0 {
		return []string{backup}
	}
	ratchets, _, _ := strings.Cut(backup, caseSendersMarker)
	for batch := range slices.Chunk(senders, batchSize) {
		parts = append(parts, AppendCaseSenders(ratchets, batch))
	}
	return parts
}

// ParseBackup is the inverse of EncodeBackup. It ignores appended case senders.
func ParseBackup(text string) ([]*hushpb.Ratchet, error) {
	backup, err := ParseNetworkBackup(text)
	return backup.GetRatchets(), err
}

// ParseNetworkBackup is ParseBackup that also returns the network's ID, if the backup names it.
func ParseNetworkBackup(text string) (*hushpb.Keyring, error) {
	text, _, _ = strings.Cut(text, caseSendersMarker)
	payload, err := textcode.Decode(textcode.KeyBackup, backupVersion, text)
	if err != nil {
		return nil, err
	}
	backup, err := hushpb.Unmarshal[hushpb.Keyring](payload)
	if err != nil || len(backup.Ratchets) == 0 ||
		slices.ContainsFunc(backup.Ratchets, func(ratchet *hushpb.Ratchet) bool { return len(ratchet.ChainKey) != chainKeySize }) {
		return nil, errMalformedBackup
	}
	return backup, nil
}

// EpochKeys holds one epoch's keys, with one element in each slice for each ratchet that reaches it.
type EpochKeys struct {
	// Envelope holds the keys that are shared with the entry.
	Envelope [][32]byte
	// Sealing holds the key pairs whose public halves are directories' moderation keys.
	Sealing []sealbox.KeyPair

	chainKeys [][]byte
}

// FindIndex returns the index of the keys that match a directory's moderation key, or -1.
func (k EpochKeys) FindIndex(moderationKey [32]byte) int {
	return slices.IndexFunc(k.Sealing, func(pair sealbox.KeyPair) bool { return pair.Public == moderationKey })
}

// Cache derives and remembers the keys of fixed ratchets. It is safe for concurrent use.
type Cache struct {
	// CaseSenders maps CaseSender.CaseId to CaseSender.MemberKey. It is set before the first use, if at all.
	CaseSenders map[string][]byte

	mutex sync.Mutex
	// states holds, for each ratchet, the states computed so far, ascending by epoch.
	states [][]*hushpb.Ratchet
	keys   map[uint64]EpochKeys
}

// NewCache returns a cache for ratchets.
func NewCache(ratchets []*hushpb.Ratchet) *Cache {
	cache := &Cache{keys: map[uint64]EpochKeys{}}
	for _, ratchet := range ratchets {
		cache.states = append(cache.states, []*hushpb.Ratchet{ratchet})
	}
	return cache
}

// DeriveKeys returns the keys of epoch. Its cost is linear in the distance from the nearest earlier
// epoch that was derived, so the caller must bound an epoch that comes from outside.
func (c *Cache) DeriveKeys(epoch uint64) EpochKeys {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	keys, found := c.keys[epoch]
	if found {
		return keys
	}
	for ratchetIndex, states := range c.states {
		next := len(states)
		for next > 0 && states[next-1].Epoch > epoch {
			next--
		}
		if next == 0 {
			continue
		}
		state := Advance(states[next-1], epoch)
		c.states[ratchetIndex] = slices.Insert(states, next, state)
		keys.chainKeys = append(keys.chainKeys, state.ChainKey)
		keys.Envelope = append(keys.Envelope, symmetric.ComputeMAC(state.ChainKey, []byte(labelEnvelope)))
		keys.Sealing = append(keys.Sealing, sealbox.NewKeyPair(symmetric.ComputeMAC(state.ChainKey, []byte(labelSealing))))
	}
	c.keys[epoch] = keys
	return keys
}
