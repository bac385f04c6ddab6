package session

import (
	"crypto/ed25519"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/app/modclient"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/node/server"
	"hushmarket.example/hush/internal/protocol/digest"
	"hushmarket.example/hush/internal/protocol/digest/digesttest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

func TestIndexRequestDoesNotWaitForTheWelcome(t *testing.T) {
	t.Parallel()
	entry := startFakeEntry(t)
	entry.isIgnoringHello.Store(true)
	entry.startMember(10, fillNothing)
	if request := testutil.ReceiveValue(t, entry.subscriptions).message; request.FirstRound != 10 {
		t.Errorf("the request is %v, expected first_round 10", request)
	}
}

func TestDigestsAreVerifiedAndContiguous(t *testing.T) {
	t.Parallel()
	entry := startFakeEntry(t)
	spans, address := digest.NewSpans(entry.network), [onion.AddressSize]byte{1}
	first := spans.FindShort(entry.network.RoundAt(time.Now().Add(-time.Hour)))
	second := spans.FindShort(first.LastRound + 1)
	_, handler := entry.startMember(first.FirstRound+5, fillNothing)
	link := testutil.ReceiveValue(t, entry.subscriptions).link
	sendDigest := func(signer directory.Operator, document *hushpb.Digest) {
		link.sendFrame(&hushpb.ServerFrame{Digest: entry.signDocument(signer, document)})
	}
	buildDigest := func(span digest.Span, bucket uint32, directoryDigests ...[]byte) *hushpb.Digest {
		header := &hushpb.Digest{Bucket: bucket, BucketBits: 4, DirectoryDigests: directoryDigests}
		return digesttest.NewDraft(spans, span, address).BuildBucketDigest(header, []uint64{span.FirstRound + 1, span.FirstRound + 8}, 10)
	}
	held := entry.directoryDigest[:]
	sendDigest(directory.Mailbox, digesttest.NewDraft(spans, first, address).BuildGroupDigest(false))
	sendDigest(directory.Mailbox, buildDigest(first, 0xa, held))
	for _, isBroadcast := range []bool{true, false} {
		index := testutil.ReceiveValue(t, handler.Indexes)
		if index.IsBroadcast != isBroadcast || index.FirstRound != first.FirstRound+5 || index.LastRound != first.LastRound ||
			index.FollowsGap || !index.Digest.Contains(address) {
			t.Fatalf("the index is %+v, expected the rest of %v, with the address", index, first)
		}
		if isUncommitted := index.IsUncommitted; !isBroadcast &&
			(isUncommitted(first.FirstRound+1) || !isUncommitted(first.FirstRound+2) ||
				isUncommitted(first.FirstRound+8) || !isUncommitted(first.LastRound)) {
			t.Errorf("the index is %+v, expected that only its span's second and ninth rounds committed", index)
		}
	}

	// The group digests of both spans precede the invalid bucket digests, so each of those has only its own defect.
	third := spans.FindShort(second.LastRound + 1)
	both := digest.Span{FirstRound: second.FirstRound, LastRound: third.LastRound}
	sendDigest(directory.Mailbox, digesttest.NewDraft(spans, both).BuildGroupDigest(false))
	testutil.ReceiveValue(t, handler.Indexes)
	fifth := spans.FindShort(spans.FindShort(third.LastRound+1).LastRound + 1)
	for name, sendInvalid := range map[string]func(){
		"a withheld span":         func() { sendDigest(directory.Mailbox, buildDigest(third, 0xa, held)) },
		"a withheld group digest": func() { sendDigest(directory.Mailbox, digesttest.NewDraft(spans, fifth).BuildGroupDigest(false)) },
		"another bucket":          func() { sendDigest(directory.Mailbox, buildDigest(second, 0xb, held)) },
		"a forgery":               func() { sendDigest(directory.Entry, buildDigest(second, 0xa, held)) },
		"a withheld directory":    func() { sendDigest(directory.Mailbox, buildDigest(second, 0xa, held, make([]byte, 32))) },
	} {
		sendInvalid()
		subscription := testutil.ReceiveValue(t, entry.subscriptions)
		if link = subscription.link; subscription.message.FirstRound != second.FirstRound || len(handler.Indexes) > 0 {
			t.Fatalf("after %s, the request is %v, expected first_round %d and no index", name, subscription.message, second.FirstRound)
		}
	}
}

// With the real roles: a member returns after two days, and after a restart of the mailbox tier and the entry.
func TestReturningMemberFindsItsMailboxesInDigests(t *testing.T) {
	cluster := nodetest.Start(t, nodetest.Options{BuildRoles: server.BuildRoles, ShardCount: 2})
	cluster.WaitReady()
	token := modclient.DeriveAdminToken(cluster.IdentityKeys[directory.Moderation])
	console := testutil.RequireValue(modclient.New(modclient.NewCredential(cluster.Store, token)))
	defer console.Close()
	invitation := testutil.RequireValue(console.CreateInvite(t.Context(), &hushpb.CreateInviteRequest{UseLimit: 2}))
	joinNetwork := func() Config {
		_, memberKey, _ := ed25519.GenerateKey(nil)
		shared := NewShared()
		membership := testutil.RequireValue(Join(t.Context(), shared, invitation.Code, memberKey))
		return Config{Shared: shared, MemberKey: memberKey, Membership: membership}
	}
	absent := joinNetwork()

	var nextSlot atomic.Pointer[Slot]
	_, writer := runSession(t, joinNetwork(), newRecordingHandler(func(uint64) []Slot {
		if slot := nextSlot.Swap(nil); slot != nil {
			return []Slot{*slot}
		}
		return nil
	}))
	buckets := []uint32{0, onion.BucketBroadcast}
	for index, bucket := range buckets {
		write := onion.Operation{
			Kind: onion.OperationWrite, Address: [onion.AddressSize]byte{byte(index)}, Bucket: bucket,
			Body: make([]byte, cluster.Network.OnionLayout.RecordBodySize),
		}
		for isStored := false; !isStored; {
			nextSlot.Store(&Slot{Seed: franking.NewSeed(), Operation: write})
			outcome := testutil.ReceiveValue(t, writer.Outcomes)
			isStored = outcome.Kind == OutcomeReplied && outcome.Results[0].Kind == onion.ResultStored
		}
	}
	const absence = 49 * time.Hour
	cluster.SetClockOffset(absence)
	for testutil.ReceiveValue(t, writer.Indexes).LastRound < cluster.Network.CountRounds(absence) {
		continue
	}
	restarted := cluster.ListNodes(directory.Mailbox, directory.Entry)
	for _, name := range restarted {
		cluster.StopNode(name)
	}
	for _, name := range restarted {
		cluster.StartNode(name)
	}
	// Until then, a replica may serve the few rounds before the absence from its memory.
	for _, shard := range cluster.Store.Topology(directory.Entry).Shards {
		for _, name := range shard.Replicas {
			nodetest.WaitUntil(t, "the replica has loaded an issue", func() bool {
				return cluster.GetMetric(name, "hush_entry_digest_cache_bytes", "") > 0
			})
		}
	}

	_, handler := runSession(t, absent, newRecordingHandler(fillNothing))
	var isListed [2]bool
	for lastRound, indexCount := uint64(0), 0; lastRound < cluster.Network.CountRounds(absence); indexCount++ {
		index := testutil.ReceiveValue(t, handler.Indexes)
		if index.FollowsGap || indexCount > 200 {
			t.Fatalf("index %d is %+v, expected no gap and few indexes", indexCount, index)
		}
		kind := slices.Index([]bool{false, true}, index.IsBroadcast)
		isListed[kind] = isListed[kind] || index.Digest != nil && index.Digest.Contains([onion.AddressSize]byte{byte(kind)})
		if !index.IsBroadcast {
			lastRound = index.LastRound
		}
	}
	if !isListed[0] || !isListed[1] {
		t.Errorf("the bucket's digests list its mailbox: %t; the group digests list theirs: %t", isListed[0], isListed[1])
	}
}
