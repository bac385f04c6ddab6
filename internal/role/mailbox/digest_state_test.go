package mailbox_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/protocol/digest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/replica"
	"hushmarket.example/hush/internal/replica/kv"
	"hushmarket.example/hush/internal/role/mailbox/controlstate"
	"hushmarket.example/hush/internal/role/mailbox/mailboxtest"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

// digestHistory drives a control state machine, and remembers what committed.
type digestHistory struct {
	*mailboxtest.Machine[controlstate.Head]
	t      testing.TB
	config controlstate.Config
	random *rand.Rand

	bucketBits uint32
	hasDigests bool
	round      uint64
	// committed holds each committed round's writes. A write's Address starts with its reader's bucket value.
	committed map[uint64][]onion.Operation
}

func newDigestHistory(t testing.TB, spans digest.Spans, seed uint64) *digestHistory {
	config := controlstate.Config{
		RetentionRounds: 6*controlstate.SegmentRounds + spans.DayRounds,
		Padding:         controlstate.DerivePadding(time.Second), Spans: spans, MinDigestLoad: 256,
	}
	return &digestHistory{
		Machine: mailboxtest.NewMachine[controlstate.Head](t, config.Apply), t: t, config: config, random: rand.New(rand.NewPCG(seed, 2)),
		bucketBits: 2, hasDigests: true, committed: map[uint64][]onion.Operation{},
	}
}

// drawWrite returns a write to a new mailbox, of the member with bucketValue or of a group.
func (h *digestHistory) drawWrite(bucketValue byte, isGroup bool) onion.Operation {
	write := onion.Operation{Kind: onion.OperationWrite, Bucket: directory.BucketOf(uint32(bucketValue)<<24, h.bucketBits)}
	copy(write.Address[:], mailboxtest.GenerateBytes(h.random, onion.AddressSize))
	if write.Address[0], write.Hint = bucketValue, [onion.HintSize]byte(write.Address[4:]); isGroup {
		write.Bucket = onion.BucketBroadcast
	}
	return write
}

func (h *digestHistory) decideRound(isCommitted bool, writes ...onion.Operation) {
	h.round++
	open := &controlstate.Open{
		Plan: &hushpb.RoundPlan{Round: h.round}, BucketBits: h.bucketBits, DirectoryDigest: []byte{byte(h.bucketBits)},
		HasDigests: h.hasDigests,
		NoiseSeed:  mailboxtest.GenerateBytes(h.random, controlstate.NoiseSeedSize), ActiveShards: []uint32{1}, PaddingLevel: 1,
	}
	h.ApplyCommand(&controlstate.Command{Command: &hushpb.MailboxControlCommand_Open_{Open: open}})
	planDigest := dataflow.HashPlan(open.Plan)
	report := &hushpb.StagedReport{Shard: 1, Round: h.round, PlanDigest: planDigest[:], AddressPartitions: allPartitions}
	report.Refused = !isCommitted
	for _, write := range writes {
		report.Hints = controlstate.AppendStagedHint(report.Hints, &write)
		report.Tokens = controlstate.AppendStagedToken(report.Tokens, &write)
	}
	for _, part := range controlstate.SplitReport(report) {
		h.ApplyCommand(&controlstate.Command{Command: &hushpb.MailboxControlCommand_Staged{Staged: part}})
	}
	if isCommitted {
		h.committed[h.round] = writes
	}
}

func (h *digestHistory) listIssue(lastRound uint64) []controlstate.SpanContent {
	return mailboxtest.ReadState(h.Machine, func(reader *kv.Reader) []controlstate.SpanContent {
		return h.config.ListBucketSpans(reader, h.Head, lastRound)
	})
}

func (h *digestHistory) listGroupSpans(lastRound uint64) []controlstate.SpanContent {
	return mailboxtest.ReadState(h.Machine, func(reader *kv.Reader) []controlstate.SpanContent {
		return h.config.ListGroupSpans(reader, h.Head, lastRound)
	})
}

func (h *digestHistory) readLongSpan(bucketValue byte, firstRound uint64) controlstate.SpanContent {
	return mailboxtest.ReadState(h.Machine, func(reader *kv.Reader) controlstate.SpanContent {
		return h.config.ReadLongSpan(reader, h.Head, uint32(bucketValue)<<24, firstRound, h.config.Spans.FindLong(h.round+1).FirstRound-1)
	})
}

// readAbsence returns what the entry would send of one bucket.
func (h *digestHistory) readAbsence(bucketValue byte, firstRound uint64) (contents []controlstate.SpanContent) {
	issueRound := h.config.Spans.FindIssueRound(h.round)
	for ; firstRound <= issueRound; firstRound = contents[len(contents)-1].LastRound + 1 {
		span := h.config.Spans.FindBucketSpan(firstRound, issueRound)
		if span == h.config.Spans.FindLong(firstRound) {
			contents = append(contents, h.readLongSpan(bucketValue, span.FirstRound))
			continue
		}
		issue := h.listIssue(span.LastRound)
		contents = append(contents, issue[slices.IndexFunc(issue, func(content controlstate.SpanContent) bool {
			return content.Bucket == directory.BucketOf(uint32(bucketValue)<<24, content.BucketBits) && !content.IsLong
		})])
	}
	return contents
}

// checkAbsence requires that a member who lacks the rounds from firstRound on learns which committed, and finds each of its writes.
func (h *digestHistory) checkAbsence(bucketValue byte, firstRound uint64) {
	h.t.Helper()
	spans, nextRound := h.config.Spans, max(firstRound, h.Head.FirstRetainedRound)
	for _, content := range h.readAbsence(bucketValue, nextRound) {
		if content.FirstRound > nextRound || content.Bucket != directory.BucketOf(uint32(bucketValue)<<24, content.BucketBits) {
			h.t.Fatalf("%v of bucket %d follows round %d of the bucket value %d", content.Span, content.Bucket, nextRound-1, bucketValue)
		}
		// finders has a function for each round that the content shows as committed.
		finders := map[uint64]func(onion.Operation) bool{}
		if content.Digest != nil {
			hints := testutil.RequireValue(spans.Parse(content.Digest))
			for round := range digest.ScanCommittedRounds(content.Digest) {
				finders[round] = func(write onion.Operation) bool { return hints.Contains(write.Address) }
			}
		}
		for _, index := range content.Indexes {
			for _, hints := range testutil.RequireValue(directory.SplitIndex(index)) {
				finders[hints.Round] = func(write onion.Operation) bool { return bytes.Contains(hints.Hints, write.Hint[:]) }
			}
		}
		for ; nextRound <= content.LastRound; nextRound++ {
			writes, isCommitted := h.committed[nextRound]
			if (finders[nextRound] != nil) != isCommitted {
				h.t.Fatalf("%v misstates round %d, for which committed is %t", content.Span, nextRound, isCommitted)
			}
			for _, write := range writes {
				if write.Bucket != onion.BucketBroadcast && write.Address[0] == bucketValue && !finders[nextRound](write) {
					h.t.Fatalf("%v omits a write of round %d", content.Span, nextRound)
				}
			}
		}
	}
	for nextRound = max(firstRound, h.Head.FirstRetainedRound); nextRound <= spans.FindIssueRound(h.round); {
		span := spans.FindGroupSpan(nextRound, spans.FindIssueRound(h.round))
		issue := h.listGroupSpans(span.LastRound)
		content := issue[slices.IndexFunc(issue, func(content controlstate.SpanContent) bool { return content.Span == span })]
		for hints := testutil.RequireValue(spans.Parse(content.Digest)); nextRound <= span.LastRound; nextRound++ {
			for _, write := range h.committed[nextRound] {
				if write.Bucket == onion.BucketBroadcast && !hints.Contains(write.Address) {
					h.t.Fatalf("the group digest of %v omits a write of round %d", span, nextRound)
				}
			}
		}
	}
}

var smallSpans = digest.Spans{ShortRounds: 4, LongRounds: 30, DayRounds: 100}

// The history has rounds of an earlier release, aborts, outages, changes of bucket_bits, and expiry.
func TestDigestsCoverEveryAbsence(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		h := newDigestHistory(t, smallSpans, seed)
		drawBucketValue := func() byte { return byte(h.random.IntN(4) * 0x55) }
		for step := range 700 {
			h.hasDigests = step >= int(seed)*70
			switch choice := h.random.IntN(100); {
			case choice < 4:
				h.round += h.random.Uint64N(1 << h.random.IntN(12))
			case choice < 7:
				h.bucketBits = h.random.Uint32N(6)
			}
			isCommitted, isGroup := h.random.IntN(8) != 0, h.random.IntN(2) == 0
			h.decideRound(isCommitted, h.drawWrite(drawBucketValue(), false), h.drawWrite(drawBucketValue(), isGroup))
			if step%5 == 0 {
				h.checkAbsence(drawBucketValue(), max(h.round-min(h.round, h.random.Uint64N(1<<h.random.IntN(12))), 1))
			}
		}
		h.checkAbsence(drawBucketValue(), 1)
	}
}

func TestDigestsAreImmutableAndReplaceTheRoundsHints(t *testing.T) {
	t.Parallel()
	h := newDigestHistory(t, smallSpans, 1)
	h.bucketBits = 5
	var issued, groups []controlstate.SpanContent
	const roundCount = 3 * controlstate.SegmentRounds
	for h.round < roundCount {
		if h.decideRound(true, h.drawWrite(0xff, false), h.drawWrite(0, true)); h.round == 59 {
			issued, groups = h.listIssue(h.round), h.listGroupSpans(h.round)
		}
		// The span is first built on demand, then while its slices are being stored, and then read from the disk.
		if 59 <= h.round && h.round < 100 && !proto.Equal(h.readLongSpan(0xff, 30).Digest, issued[len(issued)-1].Digest) {
			t.Fatalf("in round %d, the digest of rounds 30 to 59 differs from the issued one", h.round)
		}
	}
	isEqual := func(a, b controlstate.SpanContent) bool { return proto.Equal(a.Digest, b.Digest) }
	if !slices.EqualFunc(groups, h.listGroupSpans(59), isEqual) {
		t.Error("the group digests of round 59 differ from the issued ones")
	}
	if index := buildRangeIndex(h.Machine, 1, controlstate.SegmentRounds); len(index.Hints) > 0 || controlstate.HasRoundHints(h.Head, 1) {
		t.Errorf("%d bytes of per-round hints remain of the first segment, or are said to", len(index.Hints))
	}
	h.checkAbsence(0xff, 1)

	// Nothing outlives the retention period.
	for range 3 {
		h.round += 2 * h.config.RetentionRounds
		h.decideRound(true)
	}
	if keyCount := h.CountKeys(); keyCount > 2<<h.bucketBits {
		t.Errorf("%d keys remain, expected only those of the last round", keyCount)
	}
}

func TestDigestsAfterRollbackAnnounceTheLossAndShareNoHint(t *testing.T) {
	t.Parallel()
	h := newDigestHistory(t, smallSpans, 1)
	runUntil := func(round uint64) {
		for h.round < round {
			h.decideRound(true, h.drawWrite(0, false), h.drawWrite(0, true))
		}
	}
	runUntil(45)
	var backup bytes.Buffer
	testutil.RequireValue(testutil.RequireValue(h.Snapshot()).WriteTo(&backup))
	runUntil(62)
	before, evidence, partitionMap := h.readLongSpan(0, 30).Digest, h.Head.LastDecision, h.Head.PartitionMap

	testutil.RequireNoError(t, h.Restore(0, &backup))
	h.ApplyCommand(&controlstate.Command{Command: &hushpb.MailboxControlCommand_Evidence{Evidence: evidence}})
	h.ApplyCommand(&controlstate.Command{Command: &hushpb.MailboxControlCommand_Resume_{Resume: &hushpb.MailboxControlCommand_Resume{
		HaltCount: h.Head.HaltCount, PartitionMap: partitionMap, LastLostRound: h.round,
	}}})
	lostPost := h.committed[50][1]
	for round := uint64(46); round <= h.round; round++ {
		delete(h.committed, round)
	}
	runUntil(100)
	h.checkAbsence(0, 1)

	expected := &hushpb.AcceptedLoss{FirstRound: 46, LastRound: 62, AnnouncedRound: 63}
	if losses := h.readLongSpan(0, 63).Digest.Losses; len(losses) != 1 || !proto.Equal(losses[0], expected) {
		t.Errorf("the digest of round 63 lists the losses %v, expected %v", losses, expected)
	}
	if groups := h.listGroupSpans(99); !testutil.RequireValue(smallSpans.Parse(groups[len(groups)-1].Digest)).Contains(lostPost.Address) {
		t.Error("the day's group digest omits a post whose record its shard may still have")
	}
	if count := countSharedHints(before, h.readLongSpan(0, 30).Digest); count > 0 {
		t.Errorf("the two digests of rounds 30 to 59 share %d hints, which separates the real ones from the dummies", count)
	}
}

func TestTokensOfLargestRoundFitCommands(t *testing.T) {
	t.Parallel()
	write := &onion.Operation{Kind: onion.OperationWrite}
	for _, part := range controlstate.SplitReport(&hushpb.StagedReport{
		Hints:  slices.Repeat(controlstate.AppendStagedHint(nil, write), directory.RoundSizeLimit),
		Tokens: slices.Repeat(controlstate.AppendStagedToken(nil, write), directory.RoundSizeLimit),
	}) {
		if size := proto.Size(part); size > replica.MaxCommandSize-4096 {
			t.Fatalf("part %d has %d bytes, expected less than a command's %d", part.TokenPart, size, replica.MaxCommandSize)
		}
	}

	h, writes := newDigestHistory(t, smallSpans, 1), make([]onion.Operation, 70_000)
	for index := range writes {
		writes[index] = h.drawWrite(0, false)
	}
	h.decideRound(true, writes...)
	h.committed[1] = []onion.Operation{writes[0], writes[len(writes)-1]}
	h.round = 3
	h.decideRound(true)
	h.checkAbsence(0, 1)
}
