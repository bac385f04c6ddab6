package channel

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"slices"
)

const (
	// MaxEnvelopeSize exceeds the largest envelope, which is the snapshot of a full group.
	MaxEnvelopeSize = 128 << 10

	// A fragment is version and flags || generation || data length || [Next] || data || zeros.
	fragmentHeaderSize = 1 + 1 + 2
	fragmentVersion    = 1
	flagHead           = 1 << 0
	flagLast           = 1 << 1
	flagChannelBound   = 1 << 2
	versionShift       = 3

	labelFragment = "hush/v1/channel/fragment\x00"
)

// Digest identifies a fragment.
type Digest [16]byte

// Fragment is the part of an envelope that fits one record. Each names the next by its digest, so
// another writer on the channel cannot substitute a fragment, and the order of arrival is irrelevant.
type Fragment struct {
	IsHead, IsLast bool
	// IsChannelBound tells a reader of several channels to assemble the envelope from one of them only.
	IsChannelBound bool
	// Next is the digest of the following fragment. In the last of several it is random, which makes
	// the fragments of different envelopes distinct. An envelope's only fragment has none.
	Next Digest
	Data []byte
}

// Split returns the fragments of envelope, the head first, for records of bodySize bytes.
func Split(envelope []byte, bodySize int, isChannelBound bool) []Fragment {
	if len(envelope) <= bodySize-fragmentHeaderSize {
		return []Fragment{{IsHead: true, IsLast: true, IsChannelBound: isChannelBound, Data: envelope}}
	}
	var next Digest
	rand.Read(next[:])
	chunks := slices.Collect(slices.Chunk(envelope, bodySize-fragmentHeaderSize-len(next)))
	fragments := make([]Fragment, len(chunks))
	for i, chunk := range slices.Backward(chunks) {
		fragments[i] = Fragment{IsHead: i == 0, IsLast: i == len(chunks)-1, IsChannelBound: isChannelBound, Next: next, Data: chunk}
		next = fragments[i].ComputeDigest()
	}
	return fragments
}

// Assemble returns the envelope that starts at head. If findFragment returns nil for one of its
// fragments, it returns that digest instead. It returns neither for an envelope over MaxEnvelopeSize.
func Assemble(head Fragment, findFragment func(Digest) *Fragment) (envelope []byte, missing *Digest) {
	for fragment := &head; len(envelope)+len(fragment.Data) <= MaxEnvelopeSize; {
		envelope = append(envelope, fragment.Data...)
		if fragment.IsLast {
			return envelope, nil
		}
		next := fragment.Next
		if fragment = findFragment(next); fragment == nil {
			return nil, &next
		}
	}
	return nil, nil
}

// ComputeDigest returns the digest of f, which covers all later fragments.
func (f Fragment) ComputeDigest() Digest {
	sum := sha256.Sum256(slices.Concat([]byte(labelFragment), []byte{f.encodeFlags()}, f.Next[:], f.Data))
	return Digest(sum[:])
}

func (f Fragment) hasNext() bool { return !f.IsHead || !f.IsLast }

func (f Fragment) encodeFlags() byte {
	flags := byte(fragmentVersion << versionShift)
	if f.IsHead {
		flags |= flagHead
	}
	if f.IsLast {
		flags |= flagLast
	}
	if f.IsChannelBound {
		flags |= flagChannelBound
	}
	return flags
}

func (f Fragment) encodeBody(output []byte, generation uint8) {
	output[0], output[1] = f.encodeFlags(), generation
	binary.BigEndian.PutUint16(output[2:], uint16(len(f.Data)))
	output = output[fragmentHeaderSize:]
	if f.hasNext() {
		output = output[copy(output, f.Next[:]):]
	}
	copy(output, f.Data)
}

// parseFragment requires every fragment but the last to be full, which bounds their number.
func parseFragment(encoded []byte) (Fragment, bool) {
	if len(encoded) <= fragmentHeaderSize+len(Digest{}) || encoded[0]>>versionShift != fragmentVersion {
		return Fragment{}, false
	}
	f := Fragment{IsHead: encoded[0]&flagHead != 0, IsLast: encoded[0]&flagLast != 0, IsChannelBound: encoded[0]&flagChannelBound != 0}
	dataSize, data := int(binary.BigEndian.Uint16(encoded[2:])), encoded[fragmentHeaderSize:]
	if f.hasNext() {
		data = data[copy(f.Next[:], data):]
	}
	if dataSize > len(data) || !f.IsLast && dataSize < len(data) {
		return Fragment{}, false
	}
	f.Data = data[:dataSize]
	return f, true
}
