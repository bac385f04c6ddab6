package store

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/crypto/argon2"
	"golang.org/x/text/unicode/norm"

	"hushmarket.example/hush/internal/base/durable"
	"hushmarket.example/hush/internal/base/isolate"
	"hushmarket.example/hush/internal/crypto/symmetric"
)

// A key file is version || salt || the database key, sealed under Argon2id(passphrase, salt) || CRC-32 of all that.
// The checksum tells damage from a wrong passphrase, and ends the file in every version but 1, which lacks it.
// The version also fixes the Argon2id parameters, the page cipher and the SQL schema.
const (
	keyFileVersion    = 2
	keyFileHeaderSize = 1 + 16
	keyFileBodySize   = keyFileHeaderSize + symmetric.Overhead + 32

	argonPassCount = 3
	argonMemoryKiB = 64 << 10
	argonLaneCount = 4
)

// NormalizePassphrase makes a passphrase independent of how a keyboard composes accented letters.
func NormalizePassphrase(passphrase string) string { return norm.NFC.String(passphrase) }

type keyRequest struct{ Passphrase, Salt []byte }

var runArgon = isolate.Register("Argon2id", func(request keyRequest) [32]byte {
	return [32]byte(argon2.IDKey(request.Passphrase, request.Salt, argonPassCount, argonMemoryKiB, argonLaneCount, 32))
})

func deriveWrappingKey(passphrase string, header []byte) ([32]byte, error) {
	return runArgon(keyRequest{[]byte(NormalizePassphrase(passphrase)), header[1:]})
}

func generateDatabaseKey() (key [32]byte) {
	rand.Read(key[:])
	return key
}

func writeKeyFile(path, passphrase string, databaseKey [32]byte) error {
	header := make([]byte, keyFileHeaderSize)
	rand.Read(header)
	wrappingKey, err := deriveWrappingKey(passphrase, header)
	if err != nil {
		return err
	}
	return durable.WriteSecretFile(path, encodeKeyFile(header[1:], wrappingKey, databaseKey))
}

func encodeKeyFile(salt []byte, wrappingKey, databaseKey [32]byte) []byte {
	body := slices.Concat([]byte{keyFileVersion}, salt, make([]byte, symmetric.Overhead), databaseKey[:])
	symmetric.Seal(wrappingKey, body[:keyFileHeaderSize], body[keyFileHeaderSize:])
	return appendChecksum(body)
}

func appendChecksum(body []byte) []byte {
	return binary.BigEndian.AppendUint32(slices.Clip(body), crc32.ChecksumIEEE(body))
}

// readKeyFile also converts a file of version 1 to keyFileVersion.
func readKeyFile(directory, passphrase string) (databaseKey [32]byte, err error) {
	path := filepath.Join(directory, keyFileName)
	contents, err := os.ReadFile(path)
	isVersion1 := len(contents) == keyFileBodySize && contents[0] == 1
	switch {
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return databaseKey, err
	case isVersion1:
	case len(contents) < keyFileBodySize+crc32.Size || !bytes.Equal(contents, appendChecksum(contents[:len(contents)-crc32.Size])):
		return databaseKey, markDamaged(directory, keyFileName, fmt.Errorf("its %d bytes lack a valid checksum", len(contents)))
	case contents[0] != keyFileVersion:
		return databaseKey, fmt.Errorf("key file has version %d, expected %d", contents[0], keyFileVersion)
	}
	header := contents[:keyFileHeaderSize]
	wrappingKey, err := deriveWrappingKey(passphrase, header)
	if err != nil {
		return databaseKey, err
	}
	plaintext, ok := symmetric.Open(wrappingKey, header, slices.Clone(contents[keyFileHeaderSize:keyFileBodySize]))
	if !ok {
		return databaseKey, ErrWrongPassphrase
	}
	if isVersion1 {
		replaceUnchangedKeyFile(directory, contents, encodeKeyFile(header[1:], wrappingKey, [32]byte(plaintext)))
	}
	return [32]byte(plaintext), nil
}

// replaceUnchangedKeyFile does nothing during or after a ChangePassphrase. It ignores errors, because previous stays readable.
func replaceUnchangedKeyFile(directory string, previous, next []byte) {
	path, lock := filepath.Join(directory, keyFileName), newFileLock(filepath.Join(directory, keyLockFileName))
	defer lock.Close()
	isLocked, _ := lock.TryLock()
	if current, _ := os.ReadFile(path); isLocked && bytes.Equal(current, previous) {
		_ = durable.WriteSecretFile(path, next)
	}
}
