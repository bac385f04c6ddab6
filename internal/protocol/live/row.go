package live

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"hushmarket.example/hush/internal/crypto/curvebatch"
	"hushmarket.example/hush/internal/crypto/symmetric"
	"hushmarket.example/hush/internal/crypto/xorpir"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/onion"
)

// A row is index (8) || later record count (3) || write ID || body || trailer || signature || zeros.
const (
	laterCountOffset = 8
	writeIDOffset    = laterCountOffset + 3
	bodyOffset       = writeIDOffset + onion.WriteIDSize
)

// A round's records, and so a row's later ones, can be counted in 3 bytes.
const _ uint = 1<<24 - directory.RoundSizeLimit

// GetRowSize returns the size of every row.
func GetRowSize(layout onion.Layout) int {
	return (getSignatureOffset(layout) + ed25519.SignatureSize + xorpir.RowAlignment - 1) / xorpir.RowAlignment * xorpir.RowAlignment
}

func getSignatureOffset(layout onion.Layout) int {
	return bodyOffset + layout.RecordBodySize + layout.TrailerSize
}

// A RoundKey opens a round's rows. The mailbox tier releases it only if the round commits (I6).
type RoundKey [16]byte

// DeriveRoundKey returns the key of round, from the mailbox tier's identity key.
func DeriveRoundKey(network *directory.Network, identityKey ed25519.PrivateKey, round uint64) RoundKey {
	mac := symmetric.ComputeMAC(identityKey.Seed(), []byte(labelRoundKey), network.ID[:], encodeUint64(round))
	return RoundKey(mac[:])
}

// A HintKey computes the hints of one address.
type HintKey [16]byte

// DeriveHintKey returns the hint key of address.
func DeriveHintKey(address [onion.AddressSize]byte) HintKey {
	mac := symmetric.ComputeMAC(address[:], []byte(labelHint))
	return HintKey(mac[:])
}

// OrdinalsPerBlock is the number of a round's hints that one AES block holds.
const OrdinalsPerBlock = 16 / HintSize

// FillHints overwrites output with one block for each round from firstRound on. A block holds the hints of
// the OrdinalsPerBlock ordinals from blockIndex*OrdinalsPerBlock on.
func (k HintKey) FillHints(output []byte, firstRound uint64, blockIndex int) {
	counter := buildCounter(uint64(blockIndex))
	binary.BigEndian.PutUint64(counter[8:], firstRound)
	clear(output)
	symmetric.XORKeyStream(k, counter, output)
}

// ComputeHint returns the hint of the row with the given ordinal in round.
func (k HintKey) ComputeHint(round uint64, ordinal int) [HintSize]byte {
	var block [OrdinalsPerBlock * HintSize]byte
	k.FillHints(block[:], round, ordinal/OrdinalsPerBlock)
	return [HintSize]byte(block[ordinal%OrdinalsPerBlock*HintSize:])
}

// A Row is a new record, with what its reader needs in order to place it in the mailbox.
type Row struct {
	Address [onion.AddressSize]byte
	// Ordinal is the number of records that Record.Round added to the mailbox before this one.
	Ordinal int
	// RecordCount is the size of the mailbox after Record.Round.
	RecordCount uint64
	Record      onion.Record
}

// RoundContext is what the rows of one round share.
type RoundContext struct {
	Network *directory.Network
	Round   uint64
	Key     RoundKey
	// DirectoryDigest identifies the directory under which the round ran.
	DirectoryDigest [32]byte
}

// SealRows signs and encrypts rows, whose records are of c.Round, and returns them concatenated.
func (c *RoundContext) SealRows(identityKey ed25519.PrivateKey, rows []Row) []byte {
	layout := c.Network.OnionLayout
	rowSize, signatureOffset := GetRowSize(layout), getSignatureOffset(layout)
	sealed, digests := make([]byte, len(rows)*rowSize), make([][]byte, len(rows))
	for index := range rows {
		row, encoded := &rows[index], sealed[index*rowSize:][:signatureOffset]
		binary.BigEndian.PutUint32(encoded[laterCountOffset-1:], uint32(row.RecordCount-row.Record.Index-1))
		binary.BigEndian.PutUint64(encoded, row.Record.Index)
		copy(encoded[writeIDOffset:], row.Record.WriteID[:])
		copy(encoded[bodyOffset:], row.Record.Body)
		copy(encoded[bodyOffset+layout.RecordBodySize:], row.Record.Trailer)
		digests[index] = c.hashRow(row.Address, encoded)
	}
	signatures := make([][ed25519.SignatureSize]byte, len(rows))
	curvebatch.Sign(signatures, slices.Repeat([]ed25519.PrivateKey{identityKey}, len(rows)), digests)
	for index := range rows {
		encoded := sealed[index*rowSize:][:rowSize]
		copy(encoded[signatureOffset:], signatures[index][:])
		c.xorRow(rows[index].Address, rows[index].Ordinal, encoded)
	}
	return sealed
}

// OpenRow decrypts sealed in place, and reports whether the mailbox tier made it for this address and ordinal
// in c.Round. If so, that round has committed, and ran under c.DirectoryDigest. The record aliases sealed.
func (c *RoundContext) OpenRow(address [onion.AddressSize]byte, ordinal int, sealed []byte) (Row, bool) {
	layout := c.Network.OnionLayout
	if len(sealed) != GetRowSize(layout) {
		return Row{}, false
	}
	c.xorRow(address, ordinal, sealed)
	encoded, rest := sealed[:getSignatureOffset(layout)], sealed[getSignatureOffset(layout):]
	var valid [1]bool
	curvebatch.VerifyFrequent(valid[:], [][ed25519.PublicKeySize]byte{[ed25519.PublicKeySize]byte(c.Network.IdentityKey(directory.Mailbox))},
		[][]byte{c.hashRow(address, encoded)}, [][ed25519.SignatureSize]byte{[ed25519.SignatureSize]byte(rest)})
	record := onion.Record{
		Index:   binary.BigEndian.Uint64(encoded),
		Round:   c.Round,
		WriteID: [onion.WriteIDSize]byte(encoded[writeIDOffset:]),
		Body:    encoded[bodyOffset:][:layout.RecordBodySize],
		Trailer: encoded[bodyOffset+layout.RecordBodySize:],
	}
	recordCount := record.Index + 1 + uint64(binary.BigEndian.Uint32(encoded[laterCountOffset-1:])&(1<<24-1))
	if !valid[0] || recordCount <= record.Index {
		return Row{}, false
	}
	return Row{address, ordinal, recordCount, record}, true
}

func (c *RoundContext) hashRow(address [onion.AddressSize]byte, encoded []byte) []byte {
	hash := sha256.New()
	for _, part := range [][]byte{[]byte(labelRowSignature), c.Network.ID[:], c.DirectoryDigest[:], address[:], encodeUint64(c.Round), encoded} {
		hash.Write(part)
	}
	return hash.Sum(nil)
}

func (c *RoundContext) xorRow(address [onion.AddressSize]byte, ordinal int, row []byte) {
	key := symmetric.ComputeMAC(address[:], []byte(labelRow), c.Key[:], encodeUint64(c.Round))
	symmetric.XORKeyStream([16]byte(key[:]), buildCounter(uint64(ordinal)), row)
}
