package keyring

import (
	"reflect"
	"testing"

	"pgregory.net/rapid"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/textcode"
)

func TestBackupDerivesLaterKeysOnly(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		root := GenerateRatchet()
		backupEpoch := rapid.Uint64Range(0, 40).Draw(t, "backupEpoch")
		ratchets, err := ParseBackup(EncodeBackup(Advance(root, backupEpoch)))
		if err != nil || !Derives(root, ratchets[0]) || Derives(ratchets[0], root) != (backupEpoch == 0) || Derives(GenerateRatchet(), ratchets[0]) {
			t.Fatalf("the backup is not a later state of the root only: %v", err)
		}
		restored := NewCache(ratchets)
		for _, epoch := range rapid.SliceOfN(rapid.Uint64Range(0, 80), 1, 8).Draw(t, "epochs") {
			expected := NewCache([]*hushpb.Ratchet{root}).DeriveKeys(epoch)
			if next := NewCache([]*hushpb.Ratchet{root}).DeriveKeys(epoch + 1); next.Envelope[0] == expected.Envelope[0] || next.Sealing[0].Public == expected.Sealing[0].Public {
				t.Fatalf("epochs %d and %d share a key", epoch, epoch+1)
			}
			if epoch < backupEpoch {
				expected = EpochKeys{}
			}
			if !reflect.DeepEqual(restored.DeriveKeys(epoch), expected) {
				t.Fatalf("the backup gives unexpected keys for epoch %d", epoch)
			}
		}
	})
}

func FuzzParseBackup(f *testing.F) {
	f.Add(hushpb.Marshal(&hushpb.Keyring{Ratchets: []*hushpb.Ratchet{{Epoch: 1, ChainKey: make([]byte, chainKeySize)}}}))
	f.Fuzz(func(t *testing.T, payload []byte) {
		ratchets, _ := ParseBackup(textcode.Encode(textcode.KeyBackup, backupVersion, payload))
		for _, ratchet := range ratchets {
			if advanced := Advance(ratchet, 2); advanced.Epoch != max(ratchet.Epoch, 2) {
				t.Fatalf("a ratchet at epoch %d advanced to %d", ratchet.Epoch, advanced.Epoch)
			}
		}
	})
}
