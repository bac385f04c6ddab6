// Package hpkebatch sets up many single-message HPKE contexts at once.
//
// It implements RFC 9180 in base mode for one cipher suite: DHKEM(X25519,
// HKDF-SHA256), HKDF-SHA256 and AES-128-GCM. It interoperates with crypto/hpke,
// and accepts the same inputs. No item affects another item's result.
// Before kernels.Enable, senders use crypto/hpke itself.
package hpkebatch

import (
	"crypto/hpke"
	"crypto/rand"
	"errors"
	"sync"

	"hushmarket.example/hush/internal/crypto/aes128"
	"hushmarket.example/hush/internal/crypto/curvebatch"
	"hushmarket.example/hush/internal/crypto/kernels"
)

// TagSize is the number of bytes that Seal adds.
const TagSize = aes128.TagSize

// chunkSize is the number of contexts that pass through each stage together.
const chunkSize = 128

// ErrLowOrderKey means that a recipient's public key yields an all-zero shared secret.
var ErrLowOrderKey = errors.New("hpkebatch: public key has low order")

// A Context protects one message, with sequence number 0 and no associated data.
type Context struct {
	// Enc is the encapsulated key.
	Enc [32]byte
	// ExportedSecret is Export(exporterContext, 32).
	ExportedSecret [32]byte

	key     [16]byte
	nonce   [12]byte
	isValid bool // false before setup, after Seal, and if the Diffie-Hellman output was zero
	// librarySender, if it is not nil, replaces key and nonce.
	librarySender *hpke.Sender
}

// Seal encrypts plaintext into sealed[:len(plaintext)+TagSize], which may start
// at the same address. A second call would reuse the nonce, so it panics.
func (c *Context) Seal(sealed, plaintext []byte) {
	if !c.isValid {
		panic("hpkebatch: Seal called on an invalid or used context")
	}
	c.isValid = false
	if c.librarySender != nil {
		sealWithLibrary(c.librarySender, sealed, plaintext)
		return
	}
	aes128.Seal(c.key, c.nonce, sealed, plaintext)
}

// Open decrypts sealed into plaintext[:len(sealed)-TagSize], and reports whether
// Enc and sealed are authentic. If they are not, it releases no plaintext.
func (c *Context) Open(plaintext, sealed []byte) bool {
	return c.isValid && aes128.Open(c.key, c.nonce, plaintext, sealed)
}

// A PublicKey is a recipient's key, prepared for many senders. It is immutable
// and occupies up to 100 KB.
type PublicKey struct {
	encoding [32]byte
	point    *curvebatch.FixedPoint
}

// NewPublicKey prepares an X25519 public key.
func NewPublicKey(encoding [32]byte) *PublicKey {
	return &PublicKey{encoding, curvebatch.NewFixedPoint(encoding)}
}

// SetupSenders sets contexts[i] to a new context for recipients[i] and parameters[i],
// with a random ephemeral key. It is fastest when equal recipients are adjacent.
// After an error, no context may be used.
func SetupSenders(contexts []Context, recipients []*PublicKey, parameters []*Parameters) error {
	if !kernels.AreEnabled() {
		return setupSendersWithLibrary(contexts, recipients, parameters)
	}
	w := workspacePool.Get().(*workspace)
	defer w.release()
	// One call computes both products of each ephemeral key, so that they share an inversion.
	for start := 0; start < len(contexts); start += chunkSize / 2 {
		count := min(chunkSize/2, len(contexts)-start)
		chunk := contexts[start:][:count]
		rand.Read(w.randomBytes[:32*count])
		for i := range chunk {
			ephemeralKey := [32]byte(w.randomBytes[32*i:])
			w.scalars[i], w.points[i] = ephemeralKey, recipients[i].point
			w.scalars[count+i], w.points[count+i] = ephemeralKey, curvebatch.BasePoint()
			w.inputs[i] = scheduleInput{&recipients[i].encoding, parameters[i]}
		}
		curvebatch.X25519Fixed(w.products[:2*count], w.scalars[:2*count], w.points[:2*count])
		for i := range chunk {
			chunk[i].Enc, chunk[i].librarySender = w.products[count+i], nil
		}
		runKeySchedule(chunk, w.products[:count], w.inputs[:count])
		for i := range chunk {
			if !chunk[i].isValid {
				return ErrLowOrderKey
			}
		}
		recipients, parameters = recipients[count:], parameters[count:]
	}
	return nil
}

// A PrivateKey is a recipient's key pair. It is immutable.
type PrivateKey struct {
	scalar, publicKey [32]byte
}

// NewPrivateKey returns the key pair of an X25519 private key. Any 32 bytes are valid.
func NewPrivateKey(scalar [32]byte) *PrivateKey {
	return &PrivateKey{scalar, curvebatch.DerivePublicKey(scalar)}
}

// PublicKey returns the encoded public key.
func (k *PrivateKey) PublicKey() [32]byte { return k.publicKey }

// SetupRecipients completes each context from its Enc, which the caller has set.
// A context whose Enc is invalid opens nothing.
func (k *PrivateKey) SetupRecipients(contexts []Context, parameters *Parameters) {
	w := workspacePool.Get().(*workspace)
	defer w.release()
	for start := 0; start < len(contexts); start += chunkSize {
		count := min(chunkSize, len(contexts)-start)
		chunk := contexts[start:][:count]
		for i := range chunk {
			w.scalars[i], w.encs[i], w.inputs[i] = k.scalar, chunk[i].Enc, scheduleInput{&k.publicKey, parameters}
		}
		curvebatch.X25519(w.products[:count], w.scalars[:count], w.encs[:count])
		runKeySchedule(chunk, w.products[:count], w.inputs[:count])
	}
}

// A workspace is pooled, so that a process with thousands of sending goroutines keeps small stacks.
type workspace struct {
	randomBytes             [chunkSize / 2 * 32]byte
	scalars, encs, products [chunkSize][32]byte
	points                  [chunkSize]*curvebatch.FixedPoint
	inputs                  [chunkSize]scheduleInput
}

var workspacePool = sync.Pool{New: func() any { return new(workspace) }}

// release erases the secrets in w and returns it to the pool.
func (w *workspace) release() {
	*w = workspace{}
	workspacePool.Put(w)
}
