package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"lukechampine.com/adiantum"
	"pgregory.net/rapid"

	"hushmarket.example/hush/internal/testutil"
)

func TestBackendsMatchAMap(t *testing.T) {
	disk := testutil.RequireValue(Open(t.TempDir(), "passphrase", Create))
	defer disk.Close()
	backends, model := []Store{NewMemory(), disk}, map[string]string{}
	keyGenerator := rapid.SliceOfN(rapid.SampledFrom([]byte{0, 1, 0xff}), 1, 3)
	rapid.Check(t, func(t *rapid.T) {
		for range 20 {
			key, value := keyGenerator.Draw(t, "key"), rapid.StringN(0, 3, -1).Draw(t, "value")
			span := Span{keyGenerator.Draw(t, "start"), keyGenerator.Draw(t, "end"), rapid.Bool().Draw(t, "isDescending")}
			if model[string(key)] = value; value == "" {
				delete(model, string(key))
			}
			expected := slices.DeleteFunc(slices.Sorted(maps.Keys(model)), func(key string) bool {
				return key < string(span.Start) || key >= string(span.End)
			})
			if span.IsDescending {
				slices.Reverse(expected)
			}
			for _, backend := range backends {
				if backend.Delete(key); value != "" {
					backend.Put(key, []byte("replaced"))
					backend.Put(key, []byte(value))
				}
				var keys []string
				for key, value := range backend.Scan(span) {
					if keys = append(keys, string(key)); string(value) != model[string(key)] || !bytes.Equal(backend.Get(key), value) {
						t.Fatalf("%T has %q at %q, expected %q", backend, value, key, model[string(key)])
					}
				}
				if testutil.PanicOnError(backend.Commit()); !slices.Equal(keys, expected) {
					t.Fatalf("%T scanned %q, expected %q", backend, keys, expected)
				}
			}
		}
	})
}

func TestOpenErrorsAndDurability(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "50% a#b&c")
	expectOpenError := func(passphrase string, expected error) {
		t.Helper()
		if _, err := Open(directory, passphrase, OpenExisting); !errors.Is(err, expected) {
			t.Fatalf("Open returned %v, expected %v", err, expected)
		}
	}
	expectOpenError("\u00f1", ErrNotFound)
	disk, memory := testutil.RequireValue(Open(directory, "\u00f1", Create)), NewMemory()
	testutil.PanicOnError(disk.Finish())
	expectOpenError("\u00f1", ErrLocked)
	for _, backend := range []Store{disk, memory} {
		backend.Put([]byte("key"), []byte("committed"))
		testutil.PanicOnError(backend.Commit())
		backend.Delete([]byte("key"))
		backend.Put([]byte("other"), []byte("uncommitted"))
		testutil.PanicOnError(backend.Close())
	}
	expectOpenError("n", ErrWrongPassphrase)
	for _, backend := range []Store{testutil.RequireValue(Open(directory, "n\u0303", OpenExisting)), memory} {
		if values := fmt.Sprintf("%s,%s", backend.Get([]byte("key")), backend.Get([]byte("other"))); values != "committed," {
			t.Errorf("%T has %q after reopening", backend, values)
		}
		testutil.PanicOnError(backend.Close())
	}
}

func TestFilesAreEncryptedErasedAndChecked(t *testing.T) {
	directory := t.TempDir()
	disk := testutil.RequireValue(Open(directory, "passphrase", Create))
	disk.Put([]byte("secret key"), bytes.Repeat([]byte("kept secret "), 1000))
	disk.Put([]byte("other"), bytes.Repeat([]byte("deleted secret "), 1000))
	testutil.PanicOnError(disk.Commit())
	disk.Delete([]byte("other"))
	testutil.PanicOnError(errors.Join(disk.Commit(), disk.Finish(), disk.Close()))

	key := testutil.RequireValue(readKeyFile(directory, "passphrase"))
	var plaintext []byte
	for _, file := range testutil.RequireValue(os.ReadDir(directory)) {
		contents := testutil.RequireValue(os.ReadFile(filepath.Join(directory, file.Name())))
		if bytes.Contains(contents, []byte("secret")) || bytes.Contains(contents, []byte("SQLite")) {
			t.Errorf("%s holds plaintext", file.Name())
		}
		for offset := 0; offset+4096 <= len(contents); offset += 4096 {
			plaintext = append(plaintext,
				adiantum.New(key[:]).Decrypt(contents[offset:][:4096], binary.LittleEndian.AppendUint64(nil, uint64(offset)))...)
		}
	}
	if hasKept, hasDeleted := bytes.Contains(plaintext, []byte("kept")), bytes.Contains(plaintext, []byte("deleted")); !hasKept || hasDeleted {
		t.Errorf("the decrypted files hold the kept value: %v, the deleted value: %v", hasKept, hasDeleted)
	}

	path := filepath.Join(directory, databaseFileName)
	contents := testutil.RequireValue(os.ReadFile(path))
	contents[bytes.LastIndex(plaintext, []byte("kept"))] ^= 1
	testutil.PanicOnError(os.WriteFile(path, contents, 0o600))
	disk = testutil.RequireValue(Open(directory, "passphrase", OpenExisting))
	defer disk.Close()
	if value := disk.Get([]byte("secret key")); value != nil || !errors.Is(disk.Commit(), ErrDamaged) {
		t.Errorf("a corrupt page gave %d bytes and the error %v", len(value), disk.Commit())
	}
}
