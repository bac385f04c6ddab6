// Package ratelimit implements anonymous rate-limiting credentials. An [Issuer] certifies a [Holder]'s
// public key once. The holder can then make a token for any scope, offline. All of one holder's tokens
// for one scope have the same tag, and the issuer cannot link any other two tokens, nor a token to a holder.
//
// The credential is the algebraic MAC of Chase, Meiklejohn and Zaverucha on the holder's secret y, in the
// prime-order subgroup of edwards25519. Unlinkability rests on the decisional Diffie-Hellman assumption,
// so y must serve no other purpose.
//
//	issuer key   K0 = k0·H, K1 = k1·G
//	credential   U, V = k0·U + k1·y·U, and a proof that V uses the k0 and k1 of the issuer key
//	token        U' = r·U, X = y·U', tag = y·Hash(scope), and a proof of y whose challenge covers r·V
package ratelimit

import (
	"errors"
	"slices"

	"filippo.io/edwards25519"
)

// The sizes of the encodings, in bytes.
const (
	HolderKeySize  = elementSize
	IssuerKeySize  = 2 * elementSize
	CredentialSize = 2*elementSize + challengeSize + 2*scalarSize
	TokenSize      = 3*elementSize + challengeSize + scalarSize
)

// The labels carry the format version.
const (
	labelIssuerConstant = "hush/v1/ratelimit-k0\x00"
	labelIssuerFactor   = "hush/v1/ratelimit-k1\x00"
	labelHolderSecret   = "hush/v1/ratelimit-holder\x00"
	labelGenerator      = "hush/v1/ratelimit-generator\x00"
	labelScope          = "hush/v1/ratelimit-scope\x00"
	labelCredential     = "hush/v1/ratelimit-credential\x00"
	labelToken          = "hush/v1/ratelimit-token\x00"
)

// ErrInvalidCredential means that a credential was not issued to this holder under this issuer key.
var ErrInvalidCredential = errors.New("ratelimit: the credential does not match the issuer key and the holder")

var generatorG, generatorH = edwards25519.NewGeneratorPoint(), hashToElement(labelGenerator, nil)

// Tag identifies a pair of a holder and a scope.
type Tag [elementSize]byte

// Issuer issues credentials and verifies tokens. It is safe for concurrent use.
type Issuer struct {
	secrets   []*scalar  // k0 and k1
	publicKey []*element // K0 and K1
}

// NewIssuer derives an issuer from a secret seed.
func NewIssuer(seed []byte) *Issuer {
	constant, factor := hashToScalar(labelIssuerConstant, seed), hashToScalar(labelIssuerFactor, seed)
	return &Issuer{[]*scalar{constant, factor}, []*element{multiplyElement(constant, generatorH), multiplyElement(factor, generatorG)}}
}

// EncodeKey returns the issuer key. All holders must see the same one: a key that few use identifies them.
func (i *Issuer) EncodeKey() []byte { return encodeElements(i.publicKey...) }

// IssueCredential returns a credential for holderKey, or nil if that is malformed. Each distinct
// holderKey has its own tags, so the caller must accept only one from each party.
func (i *Issuer) IssueCredential(holderKey []byte) []byte {
	holder := decodeElements(holderKey, 1)
	if holder == nil {
		return nil
	}
	nonce := generateScalar()
	base, product := new(element).ScalarBaseMult(nonce), multiplyElement(nonce, holder[0])
	mac := i.computeMAC(base, product)
	return slices.Concat(encodeElements(base, mac), buildCredentialStatement(i.publicKey, base, product, mac).prove(i.secrets))
}

// VerifyToken returns the tag of a token that a holder with a credential made for scope and message.
func (i *Issuer) VerifyToken(token, scope, message []byte) (tag Tag, isValid bool) {
	if len(token) != TokenSize {
		return Tag{}, false
	}
	elements := decodeElements(token[:3*elementSize], 3)
	if elements == nil {
		return Tag{}, false
	}
	base, product, tagElement := elements[0], elements[1], elements[2]
	if !buildTokenStatement(base, product, i.computeMAC(base, product), hashToElement(labelScope, scope), tagElement, message).verify(token[3*elementSize:]) {
		return Tag{}, false
	}
	return Tag(tagElement.Bytes()), true
}

func (i *Issuer) computeMAC(base, product *element) *element {
	return new(element).MultiScalarMult(i.secrets, []*element{base, product})
}

// Holder makes tokens.
type Holder struct{ secret *scalar }

// NewHolder derives a holder from a secret seed.
func NewHolder(seed []byte) Holder { return Holder{hashToScalar(labelHolderSecret, seed)} }

// EncodeKey returns the argument of [Issuer.IssueCredential].
func (h Holder) EncodeKey() []byte { return encodeElements(new(element).ScalarBaseMult(h.secret)) }

// VerifyCredential reports whether credential was issued to this holder under issuerKey.
func (h Holder) VerifyCredential(issuerKey, credential []byte) bool {
	return h.parseCredential(issuerKey, credential) != nil
}

// parseCredential returns U and V, or nil if the issuer's proof is invalid.
func (h Holder) parseCredential(issuerKey, credential []byte) []*element {
	if len(credential) != CredentialSize {
		return nil
	}
	issuer, elements := decodeElements(issuerKey, 2), decodeElements(credential[:2*elementSize], 2)
	if issuer == nil || elements == nil ||
		!buildCredentialStatement(issuer, elements[0], multiplyElement(h.secret, elements[0]), elements[1]).verify(credential[2*elementSize:]) {
		return nil
	}
	return elements
}

// CreateToken verifies credential under issuerKey, and returns a token for scope that is bound to message.
func (h Holder) CreateToken(issuerKey, credential, scope, message []byte) ([]byte, error) {
	elements := h.parseCredential(issuerKey, credential)
	if elements == nil {
		return nil, ErrInvalidCredential
	}
	blind, scopeElement := generateScalar(), hashToElement(labelScope, scope)
	base, mac := multiplyElement(blind, elements[0]), multiplyElement(blind, elements[1])
	product, tag := multiplyElement(h.secret, base), multiplyElement(h.secret, scopeElement)
	proof := buildTokenStatement(base, product, mac, scopeElement, tag, message).prove([]*scalar{h.secret})
	return slices.Concat(encodeElements(base, product, tag), proof), nil
}

func buildCredentialStatement(issuerKey []*element, base, product, mac *element) statement {
	identity := edwards25519.NewIdentityPoint()
	return statement{[]byte(labelCredential), []equation{
		{issuerKey[0], []*element{generatorH, identity}},
		{issuerKey[1], []*element{identity, generatorG}},
		{mac, []*element{base, product}},
	}}
}

// buildTokenStatement puts mac in the context. It is not sent: only a holder and the issuer can compute it.
func buildTokenStatement(base, product, mac, scope, tag *element, message []byte) statement {
	return statement{slices.Concat([]byte(labelToken), mac.Bytes(), message), []equation{
		{product, []*element{base}},
		{tag, []*element{scope}},
	}}
}
