package invite

import (
	"bytes"
	"crypto/ed25519"
	"reflect"
	"slices"
	"strings"
	"testing"

	"hushmarket.example/hush/franking/frankingtest"
	"hushmarket.example/hush/internal/moderation/moderationtest"
	"hushmarket.example/hush/internal/sealbox"
	"hushmarket.example/hush/internal/textcode"
)

func TestParseCode(t *testing.T) {
	code := Code{[32]byte{1}, bytes.Repeat([]byte{2}, 32), Secret([]byte("an invite secret")), []string{"entry.example:443", "[::1]:7000"}}
	if parsed, err := ParseCode(" " + strings.ToUpper(code.Encode()) + "\r\n"); err != nil || !reflect.DeepEqual(parsed, code) {
		t.Fatalf("ParseCode = %v, %v; expected %v", parsed, err, code)
	}
	for _, code.Addresses = range [][]string{nil, {"no-port"}, {"\x1b]0;title:1"}, slices.Repeat([]string{"a:1"}, MaxAddresses+1)} {
		if _, err := ParseCode(code.Encode()); err == nil {
			t.Errorf("accepted the addresses %q", code.Addresses)
		}
	}
}

func TestOpenRequest(t *testing.T) {
	network, secret := moderationtest.NewNetwork(512), Secret([]byte("an invite secret"))
	recipient, keys := moderationtest.NewRecipient(1)
	privateKey, memberKey := frankingtest.NewMember()
	sealed, err := SealRequest(network, recipient, secret, privateKey)
	if err != nil {
		t.Fatal(err)
	}
	if opened, err := OpenRequest(network, keys, sealed); err != nil || opened != (Request{secret, memberKey}) {
		t.Fatalf("OpenRequest = %v, %v", opened, err)
	}
	if _, err := OpenRequest(moderationtest.NewNetwork(256), keys, sealed); err == nil {
		t.Error("accepted a request for another network")
	}

	_, victimKey := frankingtest.NewMember()
	identityPoint := [32]byte{1}
	for name, fields := range map[string][]byte{
		"another member's key": slices.Concat(victimKey[:], ed25519.Sign(privateKey, slices.Concat(encodeContext(network), secret[:], victimKey[:]))),
		"a small-order key":    slices.Concat(identityPoint[:], identityPoint[:], make([]byte, 32)),
	} {
		forged, _ := sealbox.Seal(recipient, [32]byte{1}, encodeContext(network), slices.Concat(secret[:], fields))
		if _, err := OpenRequest(network, keys, forged); err == nil || len(forged) != len(sealed) {
			t.Errorf("a request of %d bytes with %s gave the error %v", len(forged), name, err)
		}
	}
}

func FuzzParseCode(f *testing.F) {
	f.Add(append(make([]byte, codeHeaderSize), "a:1 b:2"...))
	f.Fuzz(func(t *testing.T, payload []byte) {
		text := textcode.Encode(textcode.Invite, codeVersion, payload)
		if code, err := ParseCode(text); err == nil && code.Encode() != text {
			t.Fatalf("accepted the non-canonical payload %x", payload)
		}
	})
}

func FuzzOpenRequest(f *testing.F) {
	network := moderationtest.NewNetwork(512)
	recipient, keys := moderationtest.NewRecipient(1)
	f.Add(make([]byte, requestSize))
	f.Fuzz(func(t *testing.T, plaintext []byte) {
		sealed, _ := sealbox.Seal(recipient, [32]byte{1}, encodeContext(network), plaintext)
		if _, err := OpenRequest(network, keys, sealed); err == nil {
			t.Fatalf("accepted the unsigned plaintext %x", plaintext)
		}
	})
}
