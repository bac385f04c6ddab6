// Package sha256batch computes SHA-256 and HMAC-SHA256 of many messages of equal length.
//
// On amd64 it hashes 16 messages at once with AVX-512, or two with SHA-NI.
// Elsewhere, and before kernels.Enable, it calls crypto/sha256, with identical results.
package sha256batch

//go:generate go run -C ../asmgen . -out ../sha256batch/avx512_amd64.s sha256-avx512
//go:generate go run -C ../asmgen . -out ../sha256batch/shani_amd64.s sha256-shani

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	"hushmarket.example/hush/internal/crypto/kernels"
)

const (
	// LaneCount is the number of messages that are hashed at once.
	LaneCount = 16

	blockSize = sha256.BlockSize
	innerPad  = 0x3636363636363636
	outerPad  = 0x5c5c5c5c5c5c5c5c
)

// A Batch collects messages until ComputeHashes or ComputeMACs consumes them.
// It allocates only to grow. It is not safe for concurrent use.
type Batch struct {
	group group

	// Message i starts at byte i*computePaddedSize(messageSize) of buffer.
	// Every byte up to the capacity that belongs to no message is zero.
	buffer                    []byte
	messageCount, messageSize int

	keys [][32]byte
	// The states after the key blocks. They are empty if the kernel is not used.
	innerStates, outerStates []laneStates
}

var batchPool = sync.Pool{New: func() any { return new(Batch) }}

// AcquireBatch returns an empty Batch from a pool.
func AcquireBatch() *Batch { return batchPool.Get().(*Batch) }

// Release erases b and returns it to the pool.
func (b *Batch) Release() {
	b.clearMessages()
	b.SetKeys(nil)
	b.group = group{}
	batchPool.Put(b)
}

// AddMessage copies the concatenation of parts into b. It panics if b holds a message of another length.
func (b *Batch) AddMessage(parts ...[]byte) {
	buffer := b.buffer
	for _, part := range parts {
		buffer = append(buffer, part...)
	}
	size := len(buffer) - len(b.buffer)
	if b.messageCount > 0 && size != b.messageSize {
		panic(fmt.Sprintf("sha256batch: message length is %d, expected %d", size, b.messageSize))
	}
	b.messageCount++
	b.messageSize = size
	b.buffer = extendBuffer(buffer, b.messageCount*computePaddedSize(size))
}

// ComputeHashes sets digests[i] to the SHA-256 of message i, and removes the messages.
func (b *Batch) ComputeHashes(digests [][32]byte) {
	b.requireMessageCount(len(digests))
	if canUseKernel(len(digests)) {
		b.finishHashes(digests, false)
		return
	}
	for i := range digests {
		digests[i] = sha256.Sum256(b.getMessage(i))
	}
	b.clearMessages()
}

// HashMessages sets digests[i] to the SHA-256 of the message that addMessage adds for index i.
// It hashes LaneCount messages at a time, so that their copies stay in the L1 cache.
func HashMessages(digests [][32]byte, addMessage func(batch *Batch, index int)) {
	batch := AcquireBatch()
	defer batch.Release()
	for start := 0; start < len(digests); start += LaneCount {
		end := min(start+LaneCount, len(digests))
		for i := start; i < end; i++ {
			addMessage(batch, i)
		}
		batch.ComputeHashes(digests[start:end])
	}
}

// SetKeys copies one HMAC key per message, for all later calls of ComputeMACs.
// A shorter key is equivalent to itself padded with zeros.
func (b *Batch) SetKeys(keys [][32]byte) {
	clear(b.keys)
	clear(b.innerStates)
	clear(b.outerStates)
	b.keys, b.innerStates, b.outerStates = append(b.keys[:0], keys...), b.innerStates[:0], b.outerStates[:0]
	if canUseKernel(len(keys)) {
		for groupKeys := range slices.Chunk(keys, LaneCount) {
			b.group.count = len(groupKeys)
			b.group.compressKeyBlocks(groupKeys, innerPad)
			b.innerStates = append(b.innerStates, b.group.states)
			b.group.compressKeyBlocks(groupKeys, outerPad)
			b.outerStates = append(b.outerStates, b.group.states)
		}
	}
}

// ComputeMACs sets macs[i] to the HMAC of message i under key i, and removes the messages.
func (b *Batch) ComputeMACs(macs [][32]byte) {
	b.requireMessageCount(len(macs))
	b.requireMessageCount(len(b.keys))
	if len(b.innerStates) > 0 {
		b.finishHashes(macs, true)
		return
	}
	for i := range macs {
		macs[i] = ComputeMAC(b.keys[i][:], b.getMessage(i))
	}
	b.clearMessages()
}

// ComputeMAC returns the HMAC of one message, the concatenation of parts.
// After kernels.Enable it does not allocate, unlike crypto/hmac.
func ComputeMAC(key []byte, parts ...[]byte) [32]byte {
	if !kernels.AreEnabled() {
		// The copies keep the arguments from escaping to the heap in the other branch.
		mac := hmac.New(sha256.New, append([]byte(nil), key...))
		mac.Write(slices.Concat(parts...))
		return [32]byte(mac.Sum(nil))
	}
	if len(key) > blockSize {
		hashedKey := sha256.Sum256(key)
		key = hashedKey[:]
	}
	inner := hashWithKeyBlock(key, innerPad, parts...)
	return hashWithKeyBlock(key, outerPad, inner[:])
}

func hashWithKeyBlock(key []byte, pad uint64, parts ...[]byte) (digest [32]byte) {
	var block [blockSize]byte
	copy(block[:], key)
	for i := 0; i < blockSize; i += 8 {
		binary.LittleEndian.PutUint64(block[i:i+8], binary.LittleEndian.Uint64(block[i:i+8])^pad)
	}
	hash := sha256.New()
	hash.Write(block[:])
	for _, part := range parts {
		hash.Write(part)
	}
	hash.Sum(digest[:0])
	return digest
}

// finishHashes pads the messages, and computes their hashes or HMACs with a kernel.
func (b *Batch) finishHashes(digests [][32]byte, isMAC bool) {
	stride, hashedSize := computePaddedSize(b.messageSize), b.messageSize
	if isMAC {
		hashedSize += blockSize
	}
	for i := range digests {
		b.buffer[i*stride+b.messageSize] = 0x80
		binary.BigEndian.PutUint64(b.buffer[(i+1)*stride-8:], 8*uint64(hashedSize))
	}
	groupCount := (len(digests) + LaneCount - 1) / LaneCount
	b.buffer = slices.Grow(b.buffer, groupCount*LaneCount*stride-len(b.buffer))
	for i := range groupCount {
		b.group.count = min(LaneCount, len(digests)-i*LaneCount)
		messages := b.buffer[i*LaneCount*stride : (i+1)*LaneCount*stride]
		if isMAC {
			b.group.compressBlocks(&b.innerStates[i], messages)
			b.group.compressDigests(&b.outerStates[i])
		} else {
			b.group.compressBlocks(b.group.getInitialStates(), messages)
		}
		copy(digests[i*LaneCount:], b.group.digests[:])
	}
	b.clearMessages()
}

func (b *Batch) getMessage(index int) []byte {
	return b.buffer[index*computePaddedSize(b.messageSize):][:b.messageSize]
}

func (b *Batch) clearMessages() {
	clear(b.buffer)
	b.buffer, b.messageCount = b.buffer[:0], 0
}

func (b *Batch) requireMessageCount(expected int) {
	if b.messageCount != expected {
		panic(fmt.Sprintf("sha256batch: batch holds %d messages, expected %d", b.messageCount, expected))
	}
}

// computePaddedSize adds the byte 0x80 and the 8-byte length, and rounds up to whole blocks.
func computePaddedSize(messageSize int) int {
	return (messageSize + 9 + blockSize - 1) &^ (blockSize - 1)
}

func extendBuffer(buffer []byte, length int) []byte {
	return slices.Grow(buffer, length-len(buffer))[:length]
}
