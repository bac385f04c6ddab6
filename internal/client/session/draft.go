package session

import (
	"crypto/ed25519"
	"time"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/memberlink"
	"hushmarket.example/hush/onion"
)

// draft is one round's slots until they are sent. A session has one at a time:
//
//	scheduleRound ─┬─▶ prepareDrafts: key set-up and cover ──┬─▶ sendDrafts ─▶ scheduleRound
//	               └─▶ requestFills ─▶ Handler.FillSlots ╌╌╌╌┘
//
// sendDrafts never waits for the Handler, and does the same work for a real slot as for cover (I10).
type draft struct {
	plan
	drafter        *drafter
	keys           *directory.Directory
	slotAllowance  uint32
	scheduledCount int
	// These are the fields of the Offer.
	acceptsReads, prefersWrites, overlaysReply bool
	// isWave means that reads is a wave of the catch-up. If that is not ready in time, only regularReadCount of its slots leave.
	isWave           bool
	regularReadCount int
	// output is the memory into which sealSlots writes.
	output *submission

	// These are nil if the round has no slots. The run of preparation sets the elements of the next two fields.
	fillRequest, preparation *batch[*draft]
	slots                    []preparedSlot
	reads                    []onion.Request
	// isPrepared stays false if a hop has published an invalid onion key.
	isPrepared bool

	// These fields are guarded by drafter.mutex, and do not change after isClosed.
	isClosed bool
	// filled and filledReads replace the first slots' cover.
	filled      []frankedSlot
	filledReads []Slot
}

type preparedSlot struct {
	request onion.Request
	tag     [franking.TagSize]byte
}

// frankedSlot is a Slot after the only work that depends on the size of its content.
type frankedSlot struct {
	operation onion.Operation
	tag       [franking.TagSize]byte
	maskSeeds [onion.HopCount]franking.MaskSeed
}

func frankSlot(slot Slot, round uint64) frankedSlot {
	if slot.Seed == (franking.Seed{}) {
		tag, maskSeeds := franking.DrawThrowawayTag()
		return frankedSlot{slot.Operation, tag, maskSeeds}
	}
	return frankedSlot{slot.Operation, slot.Seed.ComputeTag(round, slot.Content), slot.Seed.DeriveMaskSeeds(round)}
}

func (p *preparedSlot) setContent(content frankedSlot) {
	p.request.Operation, p.request.MaskSeeds, p.tag = content.operation, content.maskSeeds, content.tag
}

// resizeSlice returns spare, with its old contents, if it has the given length, and otherwise a new slice.
func resizeSlice[T any](spare []T, length int) []T {
	if len(spare) == length {
		return spare
	}
	return make([]T, length)
}

func prepareDrafts(drafts []*draft) {
	requests := make([]*onion.Request, 0, len(drafts))
	for _, d := range drafts {
		for index := range d.slots {
			request := &d.slots[index].request
			request.Round, request.DirectoryDigest, request.HopKeys = d.round, d.keys.Digest, *d.keys.OnionKeys(d.round)
			d.slots[index].setContent(frankSlot(Slot{}, d.round))
			requests = append(requests, request)
		}
	}
	for _, d := range drafts {
		for index := range d.reads {
			d.reads[index] = onion.Request{Class: onion.ClassRead, Round: d.round, DirectoryDigest: d.keys.Digest, HopKeys: *d.keys.OnionKeys(d.round)}
			requests = append(requests, &d.reads[index])
		}
	}
	err := onion.PrepareRequests(drafts[0].drafter.member.network.ID, requests)
	for _, d := range drafts {
		d.isPrepared = err == nil
	}
}

func requestFills(drafts []*draft) {
	for _, d := range drafts {
		d.drafter.requestFill(d)
	}
}

// waitForQueuedFills keeps a send from overtaking its fill in a process that is short of CPU time, which would
// waste the slot. It waits for no Handler call: only until earlier jobs have started, and then a fixed time.
func waitForQueuedFills(drafts []*draft) {
	for _, d := range drafts {
		if d.fillRequest != nil {
			d.fillRequest.run()
		}
	}
	drafts[0].drafter.member.shared.handlerWorkers.WaitUntilStarted()
	if readMonotonic()-drafts[0].sendAt > stallThreshold {
		time.Sleep(minFillAllowance)
	}
}

func sendDrafts(drafts []*draft) {
	waitForQueuedFills(drafts)
	tags, memberKeys := make([]franking.SignedTag, 0, len(drafts)), make([]ed25519.PrivateKey, 0, len(drafts))
	for _, d := range drafts {
		d.closeSlots()
		for index := range d.slots {
			tags = append(tags, franking.SignedTag{Round: d.round, Tag: d.slots[index].tag})
			memberKeys = append(memberKeys, d.drafter.member.privateKey)
		}
	}
	franking.SignTags(drafts[0].drafter.member.network.ID, memberKeys, tags)
	for _, d := range drafts {
		d.drafter.finishDraft(d, d.sealSlots(tags[:len(d.slots)]), d.sealReads())
		tags = tags[len(d.slots):]
	}
}

// closeSlots makes the content of the slots final.
func (d *draft) closeSlots() {
	if d.preparation != nil {
		d.preparation.run()
	}
	d.drafter.mutex.Lock()
	d.isClosed = true
	d.drafter.mutex.Unlock()
	for index, content := range d.filled {
		d.slots[index].setContent(content)
	}
	for index, slot := range d.filledReads {
		d.reads[index].Operation = slot.Operation
	}
}

// sealReads returns nil if there is nothing to send.
func (d *draft) sealReads() *readSubmission {
	if !d.isPrepared || len(d.reads) == 0 {
		return nil
	}
	layout := d.keys.GetLayout(onion.ClassRead)
	onionSize := layout.OnionSize(int(directory.Entry))
	sealed := &readSubmission{
		round: d.round, layout: layout, slotCount: len(d.reads), isWave: d.isWave,
		replyKeys: make([]onion.ReplyKeys, len(d.reads)), filledCount: len(d.filledReads),
		message: &hushpb.LaneSubmission{Round: d.round, DirectorySerial: d.keys.Serial, Onions: make([]byte, len(d.reads)*onionSize)},
	}
	for index := range d.reads {
		var err error
		if sealed.replyKeys[index], err = layout.SealOnion(sealed.message.Onions[index*onionSize:][:onionSize], &d.reads[index]); err != nil {
			return nil // fillSlots has already checked the operation.
		}
	}
	return sealed
}

// sealSlots returns nil if there is nothing to send.
func (d *draft) sealSlots(tags []franking.SignedTag) *submission {
	if !d.isPrepared || len(d.slots) == 0 {
		return nil
	}
	network := d.drafter.member.network
	slotSize := memberlink.GetSlotSize(network)
	sealed, slots := d.output, resizeSlice(d.output.message.Slots, len(tags)*slotSize)
	*sealed = submission{round: d.round, sendAt: d.sendAt, slotCount: len(tags), filledCount: len(d.filled), replyKeys: resizeSlice(sealed.replyKeys, len(tags))}
	sealed.message = hushpb.Submission{Round: d.round, DirectorySerial: d.keys.Serial, Slots: slots, ShortReplies: !d.acceptsReads}
	sealed.message.OverlaysReply = d.overlaysReply
	if int(d.slotAllowance) < d.scheduledCount*directory.AllowanceRounds {
		sealed.message.SlotAllowance, sealed.message.ScheduledSlotCount = d.slotAllowance, uint32(d.scheduledCount)
	}
	for index := range tags {
		var err error
		output := memberlink.EncodeSlotHeader(sealed.message.Slots[index*slotSize:][:slotSize], &tags[index])
		if sealed.replyKeys[index], err = network.OnionLayout.SealOnion(output, &d.slots[index].request); err != nil {
			return nil // fillSlots has already checked the operation.
		}
	}
	sealed.splitBoost(d.drafter.member.publicKey, network.Schedule.ForegroundSlots)
	sealed.digest = memberlink.HashSubmission(d.drafter.member.publicKey, &sealed.message)
	return sealed
}
