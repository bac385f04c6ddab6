package franking

import (
	"bytes"
	"crypto/sha256"
	"slices"

	"hushmarket.example/hush/internal/crypto/symmetric"
)

const (
	// SaltSize is the size of PairOpening.Salt.
	SaltSize = 16
	// PairOpeningSize is the number of bytes that a PairOpening adds to an encoded Report.
	PairOpeningSize = 1 + SaltSize + sha256.Size

	// pairVersion starts the input of a pair's tag. It differs from contentVersion, so that input is no Content.
	pairVersion = 2
)

// Pair is two contents that one onion franks. Each has its own Report, which reveals nothing of the
// other content, not even whether that is empty. A client franks a text together with its author's name,
// and pairs a name with nothing else, so a name's report does show that some text came with it.
type Pair struct {
	// Secret is sent inside the end-to-end ciphertext, in place of a seed. No report holds it.
	Secret Seed
	// Contents holds results of [Content.Encode]. An empty one has no valid report.
	Contents [2][]byte
}

// PairOpening places the content of a Report in its Pair.
type PairOpening struct {
	// Index is that of the content in Pair.Contents.
	Index uint8
	Salt  [SaltSize]byte
	// OtherDigest is a hiding commitment to the other content.
	OtherDigest [sha256.Size]byte
}

// Commit returns the seed and the content that stand for p in [Seed.ComputeTag] and [Verifier.VerifyMessage].
func (p Pair) Commit() (Seed, []byte) {
	return symmetric.ComputeMAC(p.Secret[:], []byte(labelPairSeed)), p.buildOpening(0).commitContent(p.Contents[0])
}

// Open returns the Report of p.Contents[index]. verified is what [Verifier.VerifyMessage] returned for the results of Commit.
func (p Pair) Open(verified Report, index uint8) Report {
	verified.Content, verified.Opening = bytes.Clone(p.Contents[index]), p.buildOpening(index)
	return verified
}

func (p Pair) buildOpening(index uint8) *PairOpening {
	other := 1 - index
	return &PairOpening{index, p.deriveSalt(index), hashPairContent(other, p.deriveSalt(other), p.Contents[other])}
}

func (p Pair) deriveSalt(index uint8) [SaltSize]byte {
	mac := symmetric.ComputeMAC(p.Secret[:], []byte(labelPairSalt), []byte{index})
	return [SaltSize]byte(mac[:])
}

func hashPairContent(index uint8, salt [SaltSize]byte, content []byte) [sha256.Size]byte {
	return sha256.Sum256(slices.Concat([]byte(labelPairContent), []byte{index}, salt[:], content))
}

// commitContent returns the input of the tag for a report of content. A nil opening means that content has no pair.
func (o *PairOpening) commitContent(content []byte) []byte {
	if o == nil {
		return content
	}
	digest := hashPairContent(o.Index, o.Salt, content)
	if o.Index == 0 {
		return slices.Concat([]byte{pairVersion}, digest[:], o.OtherDigest[:])
	}
	return slices.Concat([]byte{pairVersion}, o.OtherDigest[:], digest[:])
}

// encodeOpening returns no bytes for a nil opening.
func (o *PairOpening) encodeOpening() []byte {
	if o == nil {
		return nil
	}
	return slices.Concat([]byte{o.Index}, o.Salt[:], o.OtherDigest[:])
}
