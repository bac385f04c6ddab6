package suspensionlist

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"testing"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

func deriveKey(index int) [32]byte {
	return sha256.Sum256(binary.BigEndian.AppendUint64(nil, uint64(index)))
}

func findKeyPage(key [32]byte) uint32 { return FindMemberPage(franking.FormatFingerprint(key)) }

// listPageMembers returns count members of one page.
func listPageMembers(count int) (keys [][32]byte) {
	for index := 0; len(keys) < count; index++ {
		if key := deriveKey(index); findKeyPage(key) == findKeyPage(deriveKey(0)) {
			keys = append(keys, key)
		}
	}
	return keys
}

func wrapDocument(document proto.Message) *hushpb.Signed {
	return &hushpb.Signed{Payload: hushpb.Marshal(document)}
}

func buildRuling(key [32]byte, isSuspended bool, unixMs uint64) *hushpb.MemberStanding {
	return &hushpb.MemberStanding{MemberKey: key[:], Suspended: isSuspended, ChangedUnixMs: unixMs}
}

// buildDelta returns one page with standings, and a head, both of version.
func buildDelta(version uint64, standings ...*hushpb.MemberStanding) *hushpb.SuspensionDelta {
	page := &hushpb.SuspensionPage{Version: version, Number: FindMemberPage(FormatMember(standings[0])), Standings: standings}
	return &hushpb.SuspensionDelta{List: wrapDocument(&hushpb.SuspensionList{Version: version, IsPaged: true}), Pages: []*hushpb.Signed{wrapDocument(page)}}
}

func applyDelta(t rapid.TB, list *List, delta *hushpb.SuspensionDelta) Outcome {
	t.Helper()
	outcome, err := list.ApplyDelta(delta)
	if err != nil {
		t.Fatalf("ApplyDelta: %v", err)
	}
	return outcome
}

func TestDeltaSuspendsAndReinstates(t *testing.T) {
	keys := listPageMembers(2)
	byFingerprint := &hushpb.MemberStanding{Fingerprint: franking.FormatFingerprint(keys[1]), Suspended: true, ChangedUnixMs: 1}
	first := buildDelta(1, buildRuling(keys[0], true, 1), byFingerprint)
	suspended := applyDelta(t, new(List), first).List
	reinstated := applyDelta(t, suspended, buildDelta(2, buildRuling(keys[0], false, 2), buildRuling(keys[1], true, 1))).List
	if suspended.FindRefusal(keys[0]) == nil || suspended.FindRefusal(keys[1]) == nil || suspended.FindRefusal(deriveKey(1)) != nil {
		t.Error("the first list does not refuse exactly its two members")
	}
	if reinstated.FindRefusal(keys[0]) != nil || reinstated.FindRefusal(keys[1]) == nil || reinstated.Version != 2 {
		t.Error("the second list has not lifted exactly one suspension")
	}
	if outcome := applyDelta(t, reinstated, first); outcome.List != reinstated || outcome.IsIncomplete || len(outcome.Conflicts) != 1 {
		t.Errorf("an old delta gave %+v, expected the same list and one conflict", outcome)
	}
}

// Pages of any forks of moderation's state arrive in any order.
func TestNoDeltaLosesARow(t *testing.T) {
	keys := listPageMembers(3)
	rapid.Check(t, func(t *rapid.T) {
		list, deltas := new(List), []*hushpb.SuspensionDelta(nil)
		for _, version := range rapid.Permutation([]uint64{1, 2, 3, 4, 5, 6}).Draw(t, "versions") {
			var standings []*hushpb.MemberStanding
			for _, key := range keys {
				standings = append(standings, buildRuling(key, true, rapid.Uint64Range(0, 2).Draw(t, "changed")))
				standings[len(standings)-1].WarnedUnixMs = rapid.Uint64Range(0, 1).Draw(t, "warned")
			}
			deltas = append(deltas, buildDelta(version, standings...))
			outcome := applyDelta(t, list, deltas[len(deltas)-1])
			for index, key := range keys {
				held := outcome.List.FindStanding(key)
				if !CoversStanding(held, list.FindStanding(key)) {
					t.Fatalf("version %d replaced %v with %v", version, list.FindStanding(key), held)
				}
				if !CoversStanding(held, standings[index]) && (!outcome.IsIncomplete || len(outcome.Conflicts) == 0 || outcome.List != list) {
					t.Fatalf("version %d lost %v, and gave %+v", version, standings[index], outcome)
				}
			}
			list = outcome.List
		}
		for _, delta := range deltas {
			if !applyDelta(t, list, delta).List.HasSameRows(list) {
				t.Fatal("a repeated delta changed the rows")
			}
		}
	})
}

func TestPageWithoutAHeldRevocationConflicts(t *testing.T) {
	held := wrapDocument(&hushpb.SuspensionPage{Version: 1, Revocations: []*hushpb.Revocation{{Digest: []byte{0, 1}}}})
	list := applyDelta(t, new(List), &hushpb.SuspensionDelta{Pages: []*hushpb.Signed{held}}).List
	outcome := applyDelta(t, list, &hushpb.SuspensionDelta{Pages: []*hushpb.Signed{wrapDocument(&hushpb.SuspensionPage{Version: 2})}})
	if outcome.List != list || len(outcome.Conflicts) != 1 || outcome.Conflicts[0] != held {
		t.Errorf("the outcome is %+v, expected the held page as a conflict", outcome)
	}
}

func TestUnpagedListHoldsUntilPagesCoverIt(t *testing.T) {
	first, second := buildRuling(deriveKey(1), true, 1), buildRuling(deriveKey(2), true, 1)
	list, err := new(List).ReplaceHead(wrapDocument(&hushpb.SuspensionList{Version: 5, Standings: []*hushpb.MemberStanding{first, second}}))
	if err != nil {
		t.Fatal(err)
	}
	for index, standing := range []*hushpb.MemberStanding{first, second} {
		list = applyDelta(t, list, buildDelta(5, standing)).List
		if list.IsUnpaged() != (index == 0) || list.FindRefusal(deriveKey(1)) == nil || list.FindRefusal(deriveKey(2)) == nil {
			t.Errorf("after page %d, IsUnpaged is %v, or a suspension is lost", index, list.IsUnpaged())
		}
	}
}

func TestSelectPagesReturnsEachDifferingPageOnce(t *testing.T) {
	source, copied := new(List), new(List)
	for number := range uint32(3 * maxDeltaPageCount) {
		page := wrapDocument(&hushpb.SuspensionPage{Number: PageCount - 1 - 2*number, Version: 1})
		source = applyDelta(t, source, &hushpb.SuspensionDelta{Pages: []*hushpb.Signed{page}}).List
	}
	versions, callCount := copied.ListPageVersions(), 0
	for nextPage := uint32(0); callCount == 0 || nextPage != 0; callCount++ {
		delta := new(hushpb.SuspensionDelta)
		delta.Pages, nextPage = source.SelectPages(versions, nextPage)
		copied = applyDelta(t, copied, delta).List
	}
	if rest, _ := source.SelectPages(copied.ListPageVersions(), 0); callCount != 3 || len(rest) != 0 {
		t.Errorf("%d calls left %d pages, expected 3 and none", callCount, len(rest))
	}
}

func TestRowsLieWithinTheirPagesBounds(t *testing.T) {
	for index := range 50_000 {
		key := deriveKey(index)
		fingerprint, digest := []byte(franking.FormatFingerprint(key)), key[:16]
		firstFingerprint, _ := GetPageStart(findKeyPage(key))
		endFingerprint, _ := GetPageStart(findKeyPage(key) + 1)
		_, firstDigest := GetPageStart(FindRevocationPage(digest))
		_, endDigest := GetPageStart(FindRevocationPage(digest) + 1)
		if bytes.Compare(fingerprint, firstFingerprint) < 0 || bytes.Compare(fingerprint, endFingerprint) >= 0 ||
			bytes.Compare(digest, firstDigest) < 0 || bytes.Compare(digest, endDigest) >= 0 {
			t.Fatalf("fingerprint %s or digest %x is outside its page", fingerprint, digest)
		}
	}
}

func TestCheckpointShowsOnlyALaterVersion(t *testing.T) {
	key := DeriveCheckpointKey([]byte("seed"))
	list := &List{Version: 5, CheckpointKey: key}
	if list.IsBehind(SealVersion(key, 5)) || !list.IsBehind(SealVersion(key, 6)) || !new(List).IsBehind(SealVersion(key, 0)) {
		t.Error("IsBehind does not compare the versions")
	}
	if list.IsBehind(SealVersion(DeriveCheckpointKey([]byte("other")), 6)) || list.IsBehind(nil) {
		t.Error("IsBehind accepted a checkpoint that moderation did not seal")
	}
	if first, second := SealVersion(key, 5), SealVersion(key, 5); bytes.Equal(first, second) {
		t.Error("two checkpoints of one version are equal")
	}
}

func FuzzApplyDelta(f *testing.F) {
	delta := buildDelta(1, buildRuling(deriveKey(1), true, 1))
	f.Add(delta.List.Payload, delta.Pages[0].Payload)
	f.Add(delta.Pages[0].Payload, delta.Pages[0].Payload)
	f.Fuzz(func(t *testing.T, head, page []byte) {
		delta := &hushpb.SuspensionDelta{List: &hushpb.Signed{Payload: head}, Pages: []*hushpb.Signed{{Payload: page}}}
		if outcome, err := new(List).ApplyDelta(delta); err == nil {
			if outcome.List.FindStanding(deriveKey(1)); applyDelta(t, outcome.List, delta).List != outcome.List {
				t.Error("a repeated delta changed the list")
			}
		}
	})
}
