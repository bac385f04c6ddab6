package ratelimit

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"hushmarket.example/hush/internal/testutil"
)

var (
	issuer, holder = NewIssuer([]byte("issuer")), NewHolder([]byte("holder"))
	scope, message = []byte("scope"), []byte("message")
)

func createToken(holder Holder, scope []byte) []byte {
	return testutil.RequireValue(holder.CreateToken(issuer.EncodeKey(), issuer.IssueCredential(holder.EncodeKey()), scope, message))
}

func TestTagDependsOnlyOnHolderAndScope(t *testing.T) {
	getTag := func(holder Holder, scope []byte) Tag {
		tag, isValid := issuer.VerifyToken(createToken(holder, scope), scope, message)
		if !isValid {
			t.Fatal("a genuine token is invalid")
		}
		return tag
	}
	tag := getTag(holder, scope)
	if tag != getTag(holder, scope) || tag == getTag(holder, []byte("other")) || tag == getTag(NewHolder([]byte("other")), scope) {
		t.Error("expected equal tags exactly for equal holders and scopes, under any credential")
	}
}

func TestTokensShareNoElement(t *testing.T) {
	credential := issuer.IssueCredential(holder.EncodeKey())
	seen := slices.Concat(credential, holder.EncodeKey())
	for index := range byte(3) {
		token := testutil.RequireValue(holder.CreateToken(issuer.EncodeKey(), credential, []byte{index}, message))
		for chunk := range slices.Chunk(token, challengeSize) {
			if bytes.Contains(seen, chunk) {
				t.Fatalf("token %d repeats %x", index, chunk)
			}
		}
		seen = append(seen, token...)
	}
}

func TestInvalidTokensAreRefused(t *testing.T) {
	token := createToken(holder, scope)
	expectInvalid := func(name string, issuer *Issuer, token, scope, message []byte) {
		if _, isValid := issuer.VerifyToken(token, scope, message); isValid {
			t.Errorf("%s: the token is valid", name)
		}
	}
	expectInvalid("other issuer", NewIssuer(nil), token, scope, message)
	expectInvalid("other scope", issuer, token, nil, message)
	expectInvalid("other message", issuer, token, scope, nil)
	for index := range token {
		altered := slices.Clone(token)
		altered[index] ^= 1
		expectInvalid("altered", issuer, altered, scope, message)
	}

	// Each of these has a correct proof of its secret.
	credential, scopeElement := decodeElements(issuer.IssueCredential(holder.EncodeKey())[:2*elementSize], 2), hashToElement(labelScope, scope)
	identity := multiplyElement(new(scalar), generatorG)
	for name, pair := range map[string][]*element{"another holder's credential": credential, "identity as credential": {identity, identity}} {
		secret := generateScalar()
		product, tag := multiplyElement(secret, pair[0]), multiplyElement(secret, scopeElement)
		proof := buildTokenStatement(pair[0], product, pair[1], scopeElement, tag, message).prove([]*scalar{secret})
		expectInvalid(name, issuer, slices.Concat(encodeElements(pair[0], product, tag), proof), scope, message)
	}
}

func TestSmallOrderComponentDoesNotChangeTheTag(t *testing.T) {
	token := createToken(holder, scope)
	expected, _ := issuer.VerifyToken(token, scope, message)
	tag := testutil.RequireValue(new(element).SetBytes(token[2*elementSize:][:elementSize]))
	orderFour := testutil.RequireValue(new(element).SetBytes(make([]byte, elementSize)))
	copy(token[2*elementSize:], tag.Add(tag, orderFour).Bytes())
	if actual, isValid := issuer.VerifyToken(token, scope, message); isValid && actual != expected {
		t.Errorf("tag is %x, expected %x", actual, expected)
	}
}

// An issuer could otherwise identify a holder by the key under which its tokens verify.
func TestCredentialUnderAnotherKeyIsRefused(t *testing.T) {
	for name, credential := range map[string][]byte{
		"other issuer":      NewIssuer(nil).IssueCredential(holder.EncodeKey()),
		"unpublished k0":    (&Issuer{[]*scalar{generateScalar(), issuer.secrets[1]}, issuer.publicKey}).IssueCredential(holder.EncodeKey()),
		"unpublished k1":    (&Issuer{[]*scalar{issuer.secrets[0], generateScalar()}, issuer.publicKey}).IssueCredential(holder.EncodeKey()),
		"other holder":      issuer.IssueCredential(NewHolder(nil).EncodeKey()),
		"malformed request": issuer.IssueCredential(make([]byte, HolderKeySize)),
	} {
		if _, err := holder.CreateToken(issuer.EncodeKey(), credential, scope, message); !errors.Is(err, ErrInvalidCredential) {
			t.Errorf("%s: error is %v, expected ErrInvalidCredential", name, err)
		}
	}
}

func FuzzDecode(f *testing.F) {
	genuine := createToken(holder, scope)
	expected, _ := issuer.VerifyToken(genuine, scope, message)
	f.Add(genuine)
	f.Add(holder.EncodeKey())
	f.Fuzz(func(t *testing.T, data []byte) {
		if tag, isValid := issuer.VerifyToken(data, scope, message); isValid && tag != expected {
			t.Fatalf("tag is %x, expected %x", tag, expected)
		}
		if _, err := holder.CreateToken(issuer.EncodeKey(), data, scope, message); err == nil {
			t.Fatal("the input is a valid credential")
		}
		if size := len(issuer.IssueCredential(data)); size != 0 && size != CredentialSize {
			t.Fatalf("the credential has %d bytes, expected %d", size, CredentialSize)
		}
	})
}

func BenchmarkVerifyToken(b *testing.B) {
	for token := createToken(holder, scope); b.Loop(); {
		issuer.VerifyToken(token, scope, message)
	}
}

func BenchmarkIssueCredential(b *testing.B) {
	for holderKey := holder.EncodeKey(); b.Loop(); {
		issuer.IssueCredential(holderKey)
	}
}
