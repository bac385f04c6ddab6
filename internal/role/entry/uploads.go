package entry

import (
	"context"
	"sync"

	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/memberlink"
	"hushmarket.example/hush/internal/role/entry/lane"
	"hushmarket.example/hush/onion"
)

// maxUnchargedCount bounds the charges that wait for the shard's log. Beyond it, the replica refuses uploads.
const maxUnchargedCount = 4096

// newUploadLane connects the lane of the upload class to the parts of s.
func newUploadLane(s *Shard) *lane.Lane[*connection] {
	budgets := &uploadBudgets{log: s.log, uncharged: map[lane.MemberKey]uint64{}}
	return lane.New(lane.Config[*connection]{
		Env: s.env, Class: onion.ClassUpload, Workers: &s.workers, Budgets: budgets,
		MaxLead: memberlink.MaxChunkLead, IsFailureFree: true,
		IsOverloaded:      budgets.isBacklogged,
		GetCommittedRound: func() uint64 { return findCommittedRound(s.decisions) },
		SendAnswers: func(answers []lane.Answer[*connection]) {
			sendToEach(answers, func(answer lane.Answer[*connection]) {
				if answer.IsIncomplete() {
					answer.Recipient.hasUnansweredChunks.Store(true)
				}
				answer.Recipient.sendAnswer(&hushpb.ServerFrame{ChunkReplies: answer.BuildMessage()})
			})
		},
		IsWaiting: (*connection).isOpen,
		SendPermit: func(conn *connection, slotCount int) {
			conn.sendAnswer(&hushpb.ServerFrame{PermittedChunkCount: uint32(slotCount)})
		},
	})
}

// receiveChunks handles a frame that has neither a Submission nor reads.
func (a *admitter) receiveChunks(ctx context.Context, conn *connection, frame *hushpb.ClientFrame) error {
	if frame.Chunks == nil && len(frame.ChunkFragment) == 0 {
		if frame.RequestedChunkCount == 0 {
			return errInvalidFrame
		}
		a.uploads.RequestPermit(conn, int(min(frame.RequestedChunkCount, memberlink.MaxPermittedChunks)), conn.hasUnansweredChunks.Swap(false))
		return nil
	}
	chunks, err := joinFragments(&conn.chunkFragments, frame)
	if chunks != nil && conn.isOpen() {
		a.uploads.Submit(ctx, conn.member, conn, chunks)
	}
	return err
}

// joinFragments returns nil unless frame completes a submission. fragments holds what the earlier frames have carried of it.
func joinFragments(fragments *[]byte, frame *hushpb.ClientFrame) (*hushpb.LaneSubmission, error) {
	chunks, joined := frame.Chunks, *fragments
	if *fragments = nil; frame.ChunkOffset == 0 {
		joined = nil
	}
	if uint64(frame.ChunkOffset) != uint64(len(joined)) || len(joined)+len(frame.ChunkFragment)+len(chunks.GetOnions()) > memberlink.MaxClientFrameSize {
		return nil, errInvalidFrame
	}
	if joined = append(joined, frame.ChunkFragment...); chunks == nil {
		*fragments = joined
	} else if len(joined) > 0 {
		chunks.Onions = append(joined, chunks.Onions...)
	}
	return chunks, nil
}

// uploadBudgets is the lane.Budgets that the shard's log replicates, so a member has one budget on all replicas and
// connections. It permits all of a submission or none. A round does not wait for the commit of its charges.
type uploadBudgets struct {
	log     *shardLog
	charged notify.Signal

	mutex sync.Mutex
	// uncharged holds the refill rounds that have not been proposed, of the rounds up to lastRound.
	uncharged map[lane.MemberKey]uint64
	lastRound uint64
}

func (b *uploadBudgets) countRefillRounds(class directory.Class, slotCount int) uint64 {
	return b.log.env.Network.CountRounds(class.SlotInterval) * uint64(slotCount)
}

func (b *uploadBudgets) PermitSlots(member lane.MemberKey, class directory.Class, round uint64, slotCount, laterCount int) (int, uint64) {
	fullRound := max(b.log.state.GetUploadFullRound(member), round)
	b.mutex.Lock()
	fullRound += b.uncharged[member] + b.countRefillRounds(class, slotCount+min(laterCount, class.BurstSlots))
	b.mutex.Unlock()
	if burstRounds := b.countRefillRounds(class, class.BurstSlots); fullRound > round+burstRounds {
		return 0, fullRound - burstRounds
	}
	return slotCount, 0
}

func (b *uploadBudgets) ChargeRound(round uint64, charges []lane.Charge) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, charge := range charges {
		b.uncharged[charge.Member] += b.countRefillRounds(charge.Class, charge.SlotCount)
	}
	if len(charges) > 0 { // Rounds end in any order, and each command needs a newer round than the last.
		b.lastRound = max(b.lastRound+1, round)
	}
	b.charged.Broadcast()
}

func (b *uploadBudgets) isBacklogged() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return len(b.uncharged) > maxUnchargedCount
}

// Run proposes one command at a time, each with a newer round than the last.
func (b *uploadBudgets) Run(ctx context.Context) {
	var charges *hushpb.UploadCharges
	takeCharges := func() bool {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		if b.lastRound <= charges.GetRound() {
			return false
		}
		charges = &hushpb.UploadCharges{Lane: b.log.getLane(), Round: b.lastRound}
		for member, refillRounds := range b.uncharged {
			charges.MemberKeys, charges.RefillRounds = append(charges.MemberKeys, member[:]...), append(charges.RefillRounds, refillRounds)
		}
		clear(b.uncharged)
		return true
	}
	for b.charged.WaitUntil(ctx, takeCharges) == nil {
		b.log.env.RetryStep(ctx, "charge the upload budgets", func(ctx context.Context) error {
			return b.log.proposeHeader(ctx, &hushpb.EntryShardCommand{Command: &hushpb.EntryShardCommand_UploadCharges{UploadCharges: charges}})
		})
	}
}
