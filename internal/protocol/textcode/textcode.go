// Package textcode is the one encoding of the codes that people copy and paste.
//
// A code is "hush-KIND-" and then base32 of version || payload || checksum. The checksum is the
// first 4 bytes of SHA-256 over the kind, version and payload. Decoding finds a code anywhere in a text,
// and ignores letter case and all characters but ASCII letters and digits. The checksum determines where
// the code ends. No error contains the payload, which is often secret.
//
//	checksum = SHA-256(kind || 0x00 || version || payload)[:4]
//
// The base32 is unpadded. Package invite defines the payload of invites, client that of contact and group links, and
// modclient that of credentials. The payload of a key backup is an encoded hushpb.Keyring.
package textcode

import (
	"bytes"
	"crypto/sha256"
	"encoding/base32"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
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
	data, err := findData(kind, text)
	if err != nil {
		return nil, err
	}
	if data[0] != version {
		return nil, fmt.Errorf("this is %s of version %d, and this program reads version %d", descriptions[kind], data[0], version)
	}
	return slices.Clip(data[1:]), nil
}

// Extract returns the code of the given kind in text as Encode wrote it, whatever its version.
func Extract(kind Kind, text string) (string, error) {
	data, err := findData(kind, text)
	if err != nil {
		return "", err
	}
	return Encode(kind, data[0], data[1:]), nil
}

// findData returns the version and the payload of the only code of the given kind in text.
func findData(kind Kind, text string) ([]byte, error) {
	description := descriptions[kind]
	if len(text) > MaxTextSize {
		return nil, fmt.Errorf("this is not %s: it has %d bytes, and the limit is %d", description, len(text), MaxTextSize)
	}
	candidates := listCandidates(text)
	var data []byte
	for _, found := range candidates {
		if found.kind != kind || found.data == nil {
			continue
		}
		if data != nil && !bytes.Equal(data, found.data) {
			return nil, fmt.Errorf("this text contains %s more than once, and they differ: paste only one", description)
		}
		data = found.data
	}
	switch {
	case len(candidates) == 0:
		return nil, fmt.Errorf("this is not %s: it does not contain \"%s-%s-\"", description, scheme, kind)
	case !slices.ContainsFunc(candidates, func(found candidate) bool { return found.kind == kind }):
		return nil, fmt.Errorf("this is %s, not %s", descriptions[candidates[len(candidates)-1].kind], description)
	case data == nil:
		return nil, fmt.Errorf("this is %s with a missing, extra or mistyped character: copy all of it again", description)
	}
	return data, nil
}

// ListKinds returns the distinct kinds of the codes in text that have a valid checksum.
func ListKinds(text string) []Kind {
	kinds := map[Kind]bool{}
	for _, found := range listCandidates(text[:min(len(text), MaxTextSize)]) {
		if found.data != nil {
			kinds[found.kind] = true
		}
	}
	return slices.Sorted(maps.Keys(kinds))
}

// candidate is one occurrence of the scheme and a kind. data is the version and the payload, or nil if no valid checksum follows.
type candidate struct {
	kind Kind
	data []byte
}

// escapePattern matches the percent-encoded punctuation and spaces around a code in a share address.
var escapePattern = regexp.MustCompile(`%(25)*[[:xdigit:]]{2}`)

// Normalize returns the characters that decoding does not ignore in the first MaxTextSize bytes of text, in lower case.
func Normalize(text string) string {
	return strings.Join(splitWords(text[:min(len(text), MaxTextSize)]), "")
}

func splitWords(text string) []string {
	text = escapePattern.ReplaceAllString(text, " ")
	return strings.FieldsFunc(strings.ToLower(text), func(r rune) bool { return (r < 'a' || r > 'z') && (r < '0' || r > '9') })
}

// listCandidates returns the candidates in text, last first. Each starts and ends at a word boundary, and ends before the next.
func listCandidates(text string) (candidates []candidate) {
	words := splitWords(text)
	joined := strings.Join(words, "")
	start, wordCount := len(joined), 0
	for index, word := range slices.Backward(words) {
		start, wordCount = start-len(word), wordCount+1
		for kind := range descriptions {
			if strings.HasPrefix(joined[start:], scheme+string(kind)) {
				candidates = append(candidates, candidate{kind, decodeWords(kind, words[index:index+wordCount])})
				wordCount = 0
			}
		}
	}
	return candidates
}

// decodeWords returns the data of the code that consists of the first of words, or nil if there is none.
func decodeWords(kind Kind, words []string) []byte {
	joined, size := strings.Join(words, ""), 0
	for _, word := range words {
		size += len(word)
		encoded := strings.TrimPrefix(joined[:size], scheme+string(kind))
		data, err := encoding.DecodeString(encoded)
		end := len(data) - checksumSize
		if err == nil && end >= 1 && bytes.Equal(data[end:], computeChecksum(kind, data[:end])) && encoding.EncodeToString(data) == encoded {
			return data[:end]
		}
	}
	return nil
}

func computeChecksum(kind Kind, data []byte) []byte {
	sum := sha256.Sum256(slices.Concat([]byte(kind+"\x00"), data))
	return sum[:checksumSize]
}
