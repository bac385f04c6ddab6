package session

import (
	"crypto/ed25519"
	"runtime"
	"sync"
	"time"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/directory"
	"hushmarket.example/hush/internal/memberlink"
	"hushmarket.example/hush/onion"
)

// buildSemaphore makes batches finish in order when the CPU is short, instead of all finishing late,
// and leaves some cores to the sessions' other work.
var buildSemaphore = make(chan struct{}, (3*runtime.GOMAXPROCS(0)+3)/4)

// frankedSlot is a Slot after the only work that depends on the size of its content.
type frankedSlot struct {
	operation onion.Operation
	tag       [franking.TagSize]byte
	maskSeeds [onion.HopCount]franking.MaskSeed
}

func frankSlot(slot Slot, round uint64) frankedSlot {
	if slot.Seed == (franking.Seed{}) {
		slot.Seed = franking.NewSeed()
	}
	return frankedSlot{slot.Operation, slot.Seed.ComputeTag(round, slot.Content), slot.Seed.DeriveMaskSeeds(round)}
}

// builder builds onions and signs tags in batches across sessions, which fills the lanes of the
// vector kernels. The zero value is ready to use.
type builder struct {
	mutex sync.Mutex
	// open is the batch that accepts slots, or nil. Its timer is running.
	open *batch
}

// batch holds parallel slices with one element for each slot.
type batch struct {
	timer      *time.Timer
	requests   []onion.Request
	tags       []franking.SignedTag
	memberKeys []ed25519.PrivateKey

	// done is closed after the fields below, and the signatures in tags, are set.
	done      chan struct{}
	onions    []byte
	replyKeys []onion.ReplyKeys
	err       error
}

// buildSlots returns the value of Submission.slots, and the keys of the replies.
func (b *builder) buildSlots(network *directory.Network, keys *directory.Directory, round uint64, memberKey ed25519.PrivateKey, slots []frankedSlot) ([]byte, []onion.ReplyKeys, error) {
	b.mutex.Lock()
	if b.open == nil {
		b.openBatch(network)
	}
	batch := b.open
	start := len(batch.requests)
	for _, slot := range slots {
		batch.requests = append(batch.requests, onion.Request{
			Round: round, DirectoryDigest: keys.Digest, HopKeys: *keys.OnionKeys(round), MaskSeeds: slot.maskSeeds, Operation: slot.operation,
		})
		batch.tags = append(batch.tags, franking.SignedTag{Round: round, Tag: slot.tag})
		batch.memberKeys = append(batch.memberKeys, memberKey)
	}
	end := len(batch.requests)
	if end >= buildBatchSize {
		b.open = nil
		if batch.timer.Stop() {
			go batch.buildOnions(network)
		}
	}
	b.mutex.Unlock()

	<-batch.done
	if batch.err != nil {
		return nil, nil, batch.err
	}
	onionSize := network.OnionLayout.OnionSize(int(directory.Entry))
	return memberlink.EncodeSlots(batch.tags[start:end], batch.onions[start*onionSize:end*onionSize]), batch.replyKeys[start:end], nil
}

func (b *builder) openBatch(network *directory.Network) {
	opened := &batch{
		requests:   make([]onion.Request, 0, buildBatchSize),
		tags:       make([]franking.SignedTag, 0, buildBatchSize),
		memberKeys: make([]ed25519.PrivateKey, 0, buildBatchSize),
		done:       make(chan struct{}),
	}
	opened.timer = time.AfterFunc(buildLinger, func() {
		b.mutex.Lock()
		if b.open == opened {
			b.open = nil
		}
		b.mutex.Unlock()
		opened.buildOnions(network)
	})
	b.open = opened
}

func (b *batch) buildOnions(network *directory.Network) {
	defer close(b.done)
	buildSemaphore <- struct{}{}
	defer func() { <-buildSemaphore }()
	b.onions = make([]byte, len(b.requests)*network.OnionLayout.OnionSize(int(directory.Entry)))
	b.replyKeys = make([]onion.ReplyKeys, len(b.requests))
	franking.SignTags(network.ID, b.memberKeys, b.tags)
	b.err = network.OnionLayout.BuildOnions(network.ID, b.requests, b.onions, b.replyKeys)
}
