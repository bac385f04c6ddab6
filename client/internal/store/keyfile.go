package store

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"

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

func createKeyFile(path, passphrase string) (databaseKey [32]byte, err error) {
	contents := make([]byte, keyFileSize)
	rand.Read(contents)
	contents[0] = keyFileVersion
	header, sealed := contents[:keyFileHeaderSize], contents[keyFileHeaderSize:]
	databaseKey = [32]byte(sealed[symmetric.Overhead:])
	symmetric.Seal(deriveWrappingKey(passphrase, header), header, sealed)
	return databaseKey, durable.WriteFile(path, contents)
}

func readKeyFile(path, passphrase string) (databaseKey [32]byte, err error) {
	contents, err := os.ReadFile(path)
	switch {
	case err != nil:
		return databaseKey, err
	case len(contents) > 0 && contents[0] != keyFileVersion:
		return databaseKey, fmt.Errorf("key file has version %d, expected %d", contents[0], keyFileVersion)
	case len(contents) != keyFileSize:
		return databaseKey, errors.New("key file is corrupt")
	}
	header, sealed := contents[:keyFileHeaderSize], contents[keyFileHeaderSize:]
	plaintext, ok := symmetric.Open(deriveWrappingKey(passphrase, header), header, sealed)
	if !ok {
		return databaseKey, ErrWrongPassphrase
	}
	return [32]byte(plaintext), nil
}
