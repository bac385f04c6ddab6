package rendition

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"

	"hushmarket.example/hush/onion"
)

var (
	// ErrIncomplete means that some pages have not been added.
	ErrIncomplete = errors.New("the file is incomplete")
	// ErrDigestMismatch means that the sender or the exit has stored another file than the message describes.
	ErrDigestMismatch = errors.New("the file does not match the SHA-256 in its message")
)

// Page is a run of blocks of the ciphertext, within one chunk.
type Page struct {
	// BlockIndex counts from the start of the rendition.
	BlockIndex int
	Data       []byte
}

// Assembly collects the pages of one rendition. They may arrive in any order, repeatedly, and with
// different sizes. To resume a download, add its saved pages to a new Assembly. It is not safe for concurrent use.
type Assembly struct {
	descriptor Descriptor
	locator    Locator
	// blocks has a nil element for each missing block. It omits those that hold only padding.
	blocks       [][]byte
	missingCount int
}

// NewAssembly returns an empty Assembly. Its memory grows with the pages, and not with the size that a sender claims.
func NewAssembly(descriptor Descriptor, locator Locator) (*Assembly, error) {
	if err := validateSize(descriptor.Size); err != nil {
		return nil, err
	}
	blockCount := countUnits(descriptor.Size, onion.ChunkBlockSize)
	return &Assembly{descriptor, locator, make([][]byte, blockCount), blockCount}, nil
}

// ListMissingPages returns, in ascending order, the BlockIndex of the fewest pages of pageBlockCount blocks that complete the rendition.
func (a *Assembly) ListMissingPages(pageBlockCount int) (blockIndexes []int) {
	for index := 0; index < len(a.blocks); index++ {
		if a.blocks[index] == nil {
			blockIndexes = append(blockIndexes, index)
			index += max(min(pageBlockCount, onion.ChunkBlockCount-index%onion.ChunkBlockCount)-1, 0)
		}
	}
	return blockIndexes
}

// BuildRead is Locator.BuildRead.
func (a *Assembly) BuildRead(blockIndex int) onion.Operation { return a.locator.BuildRead(blockIndex) }

// BuildRead returns the operation, of the read class, whose result has the Data of the page at blockIndex.
func (l Locator) BuildRead(blockIndex int) onion.Operation {
	address := l.Commitment.DeriveAddress(l.deriveSalt(blockIndex / onion.ChunkBlockCount))
	return onion.Operation{Kind: onion.OperationReadChunk, Address: address, StartIndex: uint64(blockIndex % onion.ChunkBlockCount)}
}

// Validate returns nil if Assembly.AddPage accepts p for a rendition of renditionSize bytes.
func (p Page) Validate(renditionSize int) error {
	blockCount := len(p.Data) / onion.ChunkBlockSize
	if p.BlockIndex < 0 || p.BlockIndex >= countUnits(renditionSize, onion.ChunkBlockSize) || blockCount == 0 ||
		len(p.Data)%onion.ChunkBlockSize != 0 || p.BlockIndex%onion.ChunkBlockCount+blockCount > onion.ChunkBlockCount {
		return fmt.Errorf("a page of %d bytes at block %d is not a run of blocks in one chunk of the file", len(p.Data), p.BlockIndex)
	}
	return nil
}

// AddPage retains page.Data. It keeps the first copy of each block.
func (a *Assembly) AddPage(page Page) error {
	if err := page.Validate(a.descriptor.Size); err != nil {
		return err
	}
	for offset := range min(len(page.Data)/onion.ChunkBlockSize, len(a.blocks)-page.BlockIndex) {
		if block := &a.blocks[page.BlockIndex+offset]; *block == nil {
			*block = page.Data[offset*onion.ChunkBlockSize:][:onion.ChunkBlockSize]
			a.missingCount--
		}
	}
	return nil
}

// CountMissingBytes returns 0 once the rendition is complete.
func (a *Assembly) CountMissingBytes() int {
	return min(a.missingCount*onion.ChunkBlockSize, a.descriptor.Size)
}

// OpenRendition returns the plaintext only if it matches the descriptor.
func (a *Assembly) OpenRendition() ([]byte, error) {
	if a.missingCount > 0 {
		return nil, ErrIncomplete
	}
	plaintext := bytes.Join(a.blocks, nil)[:a.descriptor.Size]
	if a.locator.applyKeyStream(plaintext); sha256.Sum256(plaintext) != a.descriptor.Digest {
		return nil, ErrDigestMismatch
	}
	return plaintext, nil
}
