// Package textcode is the one encoding of the codes that people copy and paste.
//
// A code is "hush-KIND-" and then base32 of version || payload || checksum. The checksum is the
// first 4 bytes of SHA-256 over the kind, version and payload. Decoding ignores letter case, white
// space, dashes and invisible formatting characters. No error contains the payload, which is often secret.
package textcode

import (
	"bytes"
	"crypto/sha256"
	"encoding/base32"
	"fmt"
	"slices"
	"strings"
	"unicode"
)

// Kind says what a code is for. No kind is a prefix of another.
type Kind string

// The kinds of code.
const (
	Invite              Kind = "invite"
	ContactLink         Kind = "contact"
	GroupLink           Kind = "group"
	ModeratorCredential Kind = "moderator"
	KeyBackup           Kind = "keys"
)

var descriptions = map[Kind]string{
	Invite:              "an invite code",
	ContactLink:         "a contact link",
	GroupLink:           "a group link",
	ModeratorCredential: "a moderator credential",
	KeyBackup:           "a key backup",
}

const (
	// MaxTextSize is the longest input of Decode, in bytes.
	MaxTextSize = 16 << 10

	scheme       = "hush"
	checksumSize = 4
)

var encoding = base32.NewEncoding("abcdefghijklmnopqrstuvwxyz234567").WithPadding(base32.NoPadding)

// Encode returns the code for payload. version is the version of the payload's format.
func Encode(kind Kind, version byte, payload []byte) string {
	data := slices.Concat([]byte{version}, payload)
	return scheme + "-" + string(kind) + "-" + encoding.EncodeToString(append(data, computeChecksum(kind, data)...))
}

// Decode returns the payload of text, which must have the given kind and version.
func Decode(kind Kind, version byte, text string) ([]byte, error) {
	description := descriptions[kind]
	if len(text) > MaxTextSize {
		return nil, fmt.Errorf("this is not %s: it has %d bytes, and the limit is %d", description, len(text), MaxTextSize)
	}
	actualKind, encoded := splitCode(text)
	if actualKind == "" {
		return nil, fmt.Errorf("this is not %s: it does not start with \"%s-%s-\"", description, scheme, kind)
	}
	if actualKind != kind {
		return nil, fmt.Errorf("this is %s, not %s", descriptions[actualKind], description)
	}
	data, err := encoding.DecodeString(encoded)
	end := len(data) - checksumSize
	if err != nil || end < 1 || encoding.EncodeToString(data) != encoded || !bytes.Equal(data[end:], computeChecksum(kind, data[:end])) {
		return nil, fmt.Errorf("this is %s with a missing, extra or mistyped character: copy all of it again", description)
	}
	if data[0] != version {
		return nil, fmt.Errorf("this is %s of version %d, and this program reads version %d", description, data[0], version)
	}
	return data[1:end:end], nil
}

// DetectKind returns the kind that text claims to have, or "" if it is not a code.
func DetectKind(text string) Kind {
	kind, _ := splitCode(text)
	return kind
}

func splitCode(text string) (kind Kind, encoded string) {
	normalized := strings.Map(func(character rune) rune {
		if unicode.In(character, unicode.White_Space, unicode.Dash, unicode.Cf) {
			return -1
		}
		return unicode.ToLower(character)
	}, text)
	for kind := range descriptions {
		if encoded, found := strings.CutPrefix(normalized, scheme+string(kind)); found {
			return kind, encoded
		}
	}
	return "", ""
}

func computeChecksum(kind Kind, data []byte) []byte {
	sum := sha256.Sum256(slices.Concat([]byte(kind+"\x00"), data))
	return sum[:checksumSize]
}
