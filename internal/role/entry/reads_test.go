package entry_test

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"slices"
	"sync"
	"testing"
	"time"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/node/server"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/memberlink"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

// testReads is a submission of the read class.
type testReads struct {
	*hushpb.LaneSubmission
	layout    onion.Layout
	replyKeys []onion.ReplyKeys
}

func (l *testLink) getDirectory(round uint64) *directory.Directory {
	for l.store.FindNewestDirectory(round) == nil {
		l.takeFrame(func(frame *hushpb.ServerFrame) bool { return frame.PublicState != nil })
	}
	return l.store.FindNewestDirectory(round)
}

func (l *testLink) buildReads(round uint64, operations ...onion.Operation) *testReads {
	keys := l.getDirectory(round)
	built := &testReads{
		LaneSubmission: &hushpb.LaneSubmission{Round: round, DirectorySerial: keys.Serial},
		layout:         keys.GetLayout(onion.ClassRead), replyKeys: make([]onion.ReplyKeys, len(operations)),
	}
	var requests []onion.Request
	for _, operation := range operations {
		requests = append(requests, onion.Request{
			Round: round, Class: onion.ClassRead, DirectoryDigest: keys.Digest, HopKeys: *keys.OnionKeys(round), Operation: operation,
		})
	}
	built.Onions = make([]byte, len(requests)*built.layout.OnionSize(1))
	testutil.RequireNoError(l.t, built.layout.BuildOnions(l.cluster.Network.ID, requests, built.Onions, built.replyKeys))
	return built
}

func (l *testLink) sendReads(reads *testReads) {
	l.sendFrame(&hushpb.ClientFrame{Reads: reads.LaneSubmission})
}

// takePages returns the outcome of reads, and their pages, which must be authentic and state one earlier round.
func (l *testLink) takePages(round uint64, reads *testReads) (_ hushpb.LaneReplies_Outcome, pages []onion.Result) {
	l.t.Helper()
	answer := l.takeFrame(func(frame *hushpb.ServerFrame) bool { return frame.Pages.GetRound() == round }).Pages
	for reply := range slices.Chunk(answer.Data, reads.layout.ReplySize()) {
		page, err := reads.layout.OpenReply(reads.replyKeys[len(pages)], reply)
		if pages = append(pages, page); err != nil || page.AsOf == 0 || page.AsOf > round || page.AsOf != pages[0].AsOf {
			l.t.Fatalf("page %d of round %d is as of round %d, with error %v", len(pages)-1, round, page.AsOf, err)
		}
	}
	if isAnswered := answer.Outcome == hushpb.LaneReplies_OUTCOME_ANSWERED; isAnswered != (len(pages) > 0) {
		l.t.Fatalf("outcome %v has %d pages", answer.Outcome, len(pages))
	}
	return answer.Outcome, pages
}

// readPages submits to successive rounds until one answers.
func (l *testLink) readPages(operations ...onion.Operation) (pages []onion.Result) {
	l.t.Helper()
	nodetest.WaitUntil(l.t, "a read round answers", func() bool {
		l.updateClockOffset()
		reads := l.buildReads(l.getCurrentRound()+1, operations...)
		l.sendReads(reads)
		_, pages = l.takePages(reads.Round, reads)
		return len(pages) > 0
	})
	return pages
}

// appendRecord stores a record whose body repeats number, and returns its round.
func (l *testLink) appendRecord(address [onion.AddressSize]byte, number byte) (storedRound uint64) {
	network := l.cluster.Network
	write := onion.Operation{
		Kind: onion.OperationWrite, Address: address, WriteID: [onion.WriteIDSize]byte{number}, Bucket: onion.BucketNone,
		Body: bytes.Repeat([]byte{number}, network.OnionLayout.RecordBodySize),
	}
	nodetest.WaitUntil(l.t, "a record is stored", func() bool {
		l.updateClockOffset()
		round, seed := l.getCurrentRound()+1, franking.NewSeed()
		keys, tags := l.getDirectory(round), []franking.SignedTag{{Round: round}}
		franking.SignTags(network.ID, []ed25519.PrivateKey{l.key}, tags)
		request := onion.Request{
			Round: round, DirectoryDigest: keys.Digest, HopKeys: *keys.OnionKeys(round), MaskSeeds: seed.DeriveMaskSeeds(round), Operation: write,
		}
		packet, replyKeys := make([]byte, network.OnionLayout.OnionSize(1)), make([]onion.ReplyKeys, 1)
		testutil.RequireNoError(l.t, network.OnionLayout.BuildOnions(network.ID, []onion.Request{request}, packet, replyKeys))
		slots := slices.Concat(tags[0].Tag[:], tags[0].Signature[:], packet)
		if !l.trySave(&testSubmission{Submission: &hushpb.Submission{Round: round, DirectorySerial: keys.Serial, Slots: slots, FirstAttempt: true}}) {
			return false
		}
		replies := l.takeFrame(func(frame *hushpb.ServerFrame) bool { return frame.Replies.GetRound() == round }).Replies
		result, _ := network.OnionLayout.OpenReply(replyKeys[0], replies.Data) // Without a reply, the write is repeated.
		storedRound = result.Round
		return result.Kind == onion.ResultStored
	})
	return storedRound
}

func generateAddress() (address [onion.AddressSize]byte) {
	rand.Read(address[:])
	return address
}

// listRecordNumbers returns what appendRecord wrote to each record of page.
func listRecordNumbers(t testing.TB, page onion.Result) (numbers []byte) {
	for _, record := range page.Records {
		if numbers = append(numbers, record.Body[0]); record.Index != uint64(record.Body[0]) || record.Round > page.AsOf {
			t.Errorf("record %d has index %d and round %d, in a page as of round %d", record.Body[0], record.Index, record.Round, page.AsOf)
		}
	}
	return numbers
}

func TestReadClass(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 2, 250*time.Millisecond)
	newMember(t, cluster, 1).connectNode("hop1-1").deliverWrite()
	if count := cluster.SumMetric(directory.Entry, "hush_read_round_capacity", ""); count != 0 {
		t.Error("the entry planned a read round without a submission")
	}
	var running sync.WaitGroup
	for name, check := range map[string]func(*testing.T, *nodetest.Cluster){
		"pages": checkPages, "merged frame": checkMergedFrame, "refusals": checkReadRefusals, "budget": checkReadBudget,
		"overlaid reply": checkOverlaidReply,
	} {
		running.Go(func() { t.Run(name, func(t *testing.T) { check(t, cluster) }) })
	}
	running.Wait()
	checkEqualCap(t, cluster)
}

func checkPages(t *testing.T, cluster *nodetest.Cluster) {
	writer, reader := newMember(t, cluster, 1).connectNode("hop1-2"), newMember(t, cluster, 2).connectNode("hop1-5")
	address, lastRound := generateAddress(), uint64(0)
	for number := range byte(5) {
		lastRound = writer.appendRecord(address, number)
	}
	otherShardAddress := address
	otherShardAddress[0] ^= 0x80
	readFrom := func(index uint64) onion.Operation {
		return onion.Operation{Kind: onion.OperationRead, Address: address, StartIndex: index}
	}
	readNewest := func(index uint64) onion.Operation {
		return onion.Operation{Kind: onion.OperationReadNewest, Address: address, PageIndex: index}
	}
	pages := reader.readPages(readFrom(0), readFrom(3), readFrom(5), readNewest(0), readNewest(1), readNewest(2), readNewest(1<<64/3+1),
		onion.Operation{Kind: onion.OperationQuery, Address: address, WriteID: [onion.WriteIDSize]byte{4}},
		onion.Operation{Kind: onion.OperationReadNewest, Address: otherShardAddress}, onion.Operation{})
	if len(pages) != 10 || pages[0].AsOf < lastRound {
		t.Fatalf("got %d pages as of round %d, expected 10 as of round %d or later", len(pages), pages[0].AsOf, lastRound)
	}
	for index, expected := range [][]byte{{0, 1, 2}, {3, 4}, nil, {2, 3, 4}, {0, 1}, nil, nil} {
		page := pages[index]
		if actual := listRecordNumbers(t, page); page.Kind != onion.ResultRecords || page.RecordCount != 5 || !bytes.Equal(actual, expected) {
			t.Errorf("page %d has kind %d and records %v of %d, expected %v of 5", index, page.Kind, actual, page.RecordCount, expected)
		}
	}
	if query := pages[7]; query.Kind != onion.ResultStored || query.Round != lastRound || !bytes.Equal(query.Trailer, pages[1].Records[1].Trailer) {
		t.Errorf("the query has kind %d and round %d, expected the record of round %d with its trailer", query.Kind, query.Round, lastRound)
	}
	if empty, cover := pages[8], pages[9]; empty.Kind != onion.ResultRecords || empty.RecordCount != 0 || cover.Kind != onion.ResultNone {
		t.Errorf("the empty mailbox has %+v, and the cover slot has %+v", empty, cover)
	}
}

// sendBoth sends one frame, whose reads name no round and no directory.
func (l *testLink) sendBoth(write *testSubmission, reads *testReads) {
	l.sendFrame(&hushpb.ClientFrame{
		Frame: &hushpb.ClientFrame_Submission{Submission: write.Submission}, Reads: &hushpb.LaneSubmission{Onions: reads.Onions},
	})
}

func checkMergedFrame(t *testing.T, cluster *nodetest.Cluster) {
	link, layout := newMember(t, cluster, 1).connectNode("hop1-3"), cluster.Network.OnionLayout
	otherLink := newMember(t, cluster, 1).connectNode("hop1-3")
	nodetest.WaitUntil(t, "both slots of a frame are answered", func() bool {
		link.updateClockOffset()
		round := link.getCurrentRound() + 1
		write, reads := link.buildSubmission(round, 2), link.buildReads(round, onion.Operation{})
		write.AnswerDelayMs, write.ShortReplies, write.OmitsDecision = 1000, true, true
		otherLink.sendSubmission(otherLink.buildSubmission(round, 1)) // It shares the batch, whose tree would give write a path.
		link.sendBoth(write, reads)
		_, pages := link.takePages(round, reads)
		receipt := link.takeAnswer(round).Receipt
		if receipt == nil || len(pages) == 0 {
			return false
		}
		digest := memberlink.HashSubmission(link.getPublicKey(), write.Submission)
		if err := memberlink.VerifyReceipt(cluster.Network, receipt, digest); err != nil || len(receipt.Path) > 0 {
			t.Fatalf("the receipt has a path of %d bytes and the error %v, expected neither", len(receipt.Path), err)
		}
		frame := link.takeFrame(func(frame *hushpb.ServerFrame) bool { return frame.Replies.GetRound() == round })
		if len(frame.Replies.Data) == 0 {
			return false
		}
		if len(frame.Replies.Data) != 2*layout.ShortReplySize() || len(frame.Decisions) > 0 {
			t.Fatalf("got %d bytes of replies and %d decisions, expected two short replies only", len(frame.Replies.Data), len(frame.Decisions))
		}
		for slot, keys := range write.replyKeys {
			result, err := layout.OpenReply(keys, frame.Replies.Data[slot*layout.ShortReplySize():][:layout.ShortReplySize()])
			if err != nil || result.Kind != onion.ResultStored || len(result.Trailer) != layout.TrailerSize {
				t.Fatalf("reply %d has kind %d and error %v, expected an acknowledgement with its trailer", slot, result.Kind, err)
			}
		}
		return true
	})
}

func checkOverlaidReply(t *testing.T, cluster *nodetest.Cluster) {
	link, layout := newMember(t, cluster, 1).connectNode("hop1-3"), cluster.Network.OnionLayout
	nodetest.WaitUntil(t, "a reply and a page share a frame", func() bool {
		link.updateClockOffset()
		round := link.getCurrentRound() + 1
		write, reads := link.buildSubmission(round, 1), link.buildReads(round, onion.Operation{Kind: onion.OperationRead})
		// The hold starts up to two rounds before the close, and the race detector lengthens the rounds.
		write.AnswerDelayMs, write.OverlaysReply = uint32(4*cluster.Network.RoundInterval.Milliseconds()), true
		link.sendBoth(write, reads)
		frame := link.takeFrame(func(frame *hushpb.ServerFrame) bool { return frame.Pages.GetRound() == round })
		if !frame.Replies.GetIsOverlaid() {
			return false
		}
		reply := layout.SeparateReply(write.replyKeys[0], reads.replyKeys[0], frame.Replies.Data, frame.Pages.Data)
		stored, replyErr := layout.OpenReply(write.replyKeys[0], reply)
		page, pageErr := reads.layout.OpenReply(reads.replyKeys[0], frame.Pages.Data)
		if len(frame.Replies.Data) != layout.ShortReplySize() || stored.Kind != onion.ResultStored || page.Kind != onion.ResultRecords {
			t.Fatalf("got a reply of %d bytes with the error %v, and a page with %v", len(frame.Replies.Data), replyErr, pageErr)
		}
		return true
	})
}

func checkReadRefusals(t *testing.T, cluster *nodetest.Cluster) {
	link := newMember(t, cluster, 2).connectNode("hop1-4")
	for _, refusal := range []struct {
		name     string
		alter    func(*testReads)
		expected hushpb.LaneReplies_Outcome
	}{
		{"late", func(r *testReads) { r.Round = 1 }, hushpb.LaneReplies_OUTCOME_ROUND_CLOSED},
		{"too early", func(r *testReads) { r.Round = 1<<64 - 1 }, hushpb.LaneReplies_OUTCOME_ROUND_CLOSED},
		{"stale directory", func(r *testReads) { r.DirectorySerial-- }, hushpb.LaneReplies_OUTCOME_STALE_DIRECTORY},
		{"partial onion", func(r *testReads) { r.Onions = r.Onions[1:] }, hushpb.LaneReplies_OUTCOME_INVALID},
		{"too many onions", func(r *testReads) { r.Onions = bytes.Repeat(r.Onions, 385) }, hushpb.LaneReplies_OUTCOME_INVALID},
	} {
		nodetest.WaitUntil(t, refusal.name+" is refused, and the write of its frame is saved", func() bool {
			link.updateClockOffset()
			round := link.getCurrentRound() + 1
			write, reads := link.buildSubmission(round, 1), link.buildReads(round, onion.Operation{})
			refusal.alter(reads)
			link.sendFrame(&hushpb.ClientFrame{Frame: &hushpb.ClientFrame_Submission{Submission: write.Submission}, Reads: reads.LaneSubmission})
			outcome, pages := link.takePages(reads.Round, reads)
			if len(pages) > 0 {
				t.Fatalf("%s got pages", refusal.name)
			}
			if link.takeAnswer(round).Receipt == nil {
				return false
			}
			link.expectAcknowledgement(write)
			return outcome == refusal.expected
		})
	}
	nodetest.WaitUntil(t, "a second submission to one round is refused, and the first is answered", func() bool {
		link.updateClockOffset()
		reads := link.buildReads(link.getCurrentRound()+1, onion.Operation{})
		link.sendReads(reads)
		link.sendReads(reads)
		second, _ := link.takePages(reads.Round, reads)
		_, pages := link.takePages(reads.Round, reads)
		return second == hushpb.LaneReplies_OUTCOME_INVALID && len(pages) == 1
	})
}

func checkReadBudget(t *testing.T, cluster *nodetest.Cluster) {
	link := newMember(t, cluster, 1).connectNode("hop1-1")
	class, start := link.getDirectory(link.getCurrentRound()).GetClass(onion.ClassRead), time.Now()
	pageCount := 0
	for lastCount := class.MaxRoundSlots; lastCount == class.MaxRoundSlots; pageCount += lastCount {
		if pageCount > 4*class.BurstSlots {
			t.Fatalf("got %d pages without a limit", pageCount)
		}
		lastCount = len(link.readPages(make([]onion.Operation, class.MaxRoundSlots)...))
	}
	if limit := class.BurstSlots + int((time.Since(start)+time.Second)/class.SlotInterval); pageCount > limit {
		t.Errorf("got %d pages, expected at most %d", pageCount, limit)
	}
	link.deliverWrite()
}

func checkEqualCap(t *testing.T, cluster *nodetest.Cluster) {
	changeTopology(cluster, func(topology *hushpb.Topology) { topology.RoundCapacity = 21 })
	var links []*testLink
	for range 3 {
		links = append(links, newMember(t, cluster, 1).connectNode("hop1-1"))
	}
	nodetest.WaitUntil(t, "two catch-ups have one cap, and a single slot is answered", func() bool {
		round := links[0].getCurrentRound() + 2
		var submitted []*testReads
		for index, slotCount := range []int{1, 15, 40} {
			submitted = append(submitted, links[index].buildReads(round, make([]onion.Operation, slotCount)...))
			links[index].sendReads(submitted[index])
		}
		var pageCounts []int
		for index, reads := range submitted {
			_, pages := links[index].takePages(round, reads)
			pageCounts = append(pageCounts, len(pages))
		}
		return slices.Equal(pageCounts, []int{1, 10, 10})
	})
}

func TestModerationSetsThePageSizeOfLaterEpochs(t *testing.T) {
	t.Parallel()
	parameters := directory.NewDefaultParameters()
	parameters.RoundIntervalMs, parameters.OnionKeyRounds, parameters.EpochRounds = 250, 8, 8
	cluster := nodetest.Start(t, nodetest.Options{BuildRoles: server.BuildRoles, IsUnreplicated: true, Parameters: parameters})
	cluster.WaitReady()
	cluster.ChangeTopology(directory.Moderation, func(topology *hushpb.Topology) {
		topology.ReadClass = &hushpb.ClassParameters{RecordsPerReply: 2}
	})
	link, address := newMember(t, cluster, 1).connectNode("hop1-1"), generateAddress()
	for number := range byte(3) {
		link.appendRecord(address, number)
	}
	nodetest.WaitUntil(t, "a page has the newest 2 records", func() bool {
		return bytes.Equal(listRecordNumbers(t, link.readPages(onion.Operation{Kind: onion.OperationReadNewest, Address: address})[0]), []byte{1, 2})
	})
}
