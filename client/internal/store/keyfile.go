package store

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/crypto/argon2"
	"golang.org/x/text/unicode/norm"

	"hushmarket.example/hush/internal/base/durable"
	"hushmarket.example/hush/internal/crypto/symmetric"
)

// A key file is version || salt || the database key, sealed under Argon2id(passphrase, salt).
// The version also fixes the Argon2id parameters, the page cipher and the SQL schema.
const (
	keyFileVersion    = 1
	keyFileHeaderSize = 1 + 16
	keyFileSize       = keyFileHeaderSize + symmetric.Overhead + 32

	argonPassCount = 3
	argonMemoryKiB = 64 << 10
	argonLaneCount = 4
)

// NormalizePassphrase makes a passphrase independent of how a keyboard composes accented letters.
func NormalizePassphrase(passphrase string) string { return norm.NFC.String(passphrase) }

func deriveWrappingKey(passphrase string, header []byte) [32]byte {
	return [32]byte(argon2.IDKey([]byte(NormalizePassphrase(passphrase)), header[1:], argonPassCount, argonMemoryKiB, argonLaneCount, 32))
}

func generateDatabaseKey() (key [32]byte) {
	rand.Read(key[:])
	return key
}

func writeKeyFile(path, passphrase string, databaseKey [32]byte) error {
	contents := make([]byte, keyFileSize)
	header, sealed := contents[:keyFileHeaderSize], contents[keyFileHeaderSize:]
	rand.Read(header)
	header[0] = keyFileVersion
	copy(sealed[symmetric.Overhead:], databaseKey[:])
	symmetric.Seal(deriveWrappingKey(passphrase, header), header, sealed)
	return durable.WriteFile(path, contents)
}

func readKeyFile(directory, passphrase string) (databaseKey [32]byte, err error) {
	contents, err := os.ReadFile(filepath.Join(directory, keyFileName))
	switch {
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return databaseKey, err
	case len(contents) > 0 && contents[0] != keyFileVersion:
		return databaseKey, fmt.Errorf("key file has version %d, expected %d", contents[0], keyFileVersion)
	case len(contents) != keyFileSize:
		return databaseKey, markDamaged(directory, keyFileName, fmt.Errorf("it has %d bytes, expected %d", len(contents), keyFileSize))
	}
	header, sealed := contents[:keyFileHeaderSize], contents[keyFileHeaderSize:]
	plaintext, ok := symmetric.Open(deriveWrappingKey(passphrase, header), header, sealed)
	if !ok {
		return databaseKey, ErrWrongPassphrase
	}
	return [32]byte(plaintext), nil
}
