package state

import (
	"slices"
	"strconv"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/role/moderation/keyring"
)

func buildPublishCommand(hop directory.Operator, keys, moderationKey string, newest *hushpb.Signed) *hushpb.ModerationCommand {
	return &hushpb.ModerationCommand{RequestId: []byte(hop.String() + keys), Command: &hushpb.ModerationCommand_PublishKeys_{PublishKeys: &hushpb.ModerationCommand_PublishKeys{
		Hop: hop, Keys: &hushpb.Signed{Payload: []byte(keys), Signature: []byte{1}}, Newest: newest,
		Template: &hushpb.Directory{Serial: uint64(len(newest.GetPayload())), ModerationKey: []byte(moderationKey)},
	}}}
}

// describeDirectories returns the hop keys and moderation key of each directory.
func (m *testMachine) describeDirectories() (descriptions []string) {
	for _, signed := range queryView(m, (*View).ListDirectories) {
		document, _ := hushpb.Unmarshal[hushpb.Directory](signed.Payload)
		var hopKeys []byte
		for _, keys := range document.HopKeys {
			hopKeys = append(hopKeys, keys.Payload...)
		}
		descriptions = append(descriptions, string(hopKeys)+" "+string(document.ModerationKey))
	}
	return descriptions
}

func TestDirectoriesFollowHopKeys(t *testing.T) {
	m := newTestMachine(t)
	for _, hop := range directory.Hops {
		m.expectCode(codes.OK, buildPublishCommand(hop, "a", "old", nil))
	}
	m.expectCode(codes.OK, buildPublishCommand(directory.Exit, "b", "old", nil))
	m.expectCode(codes.OK, buildPublishCommand(directory.Exit, "a", "old", nil)) // A late duplicate.
	if actual, expected := m.describeDirectories(), []string{"aaaaa old", "aaaab old"}; !slices.Equal(actual, expected) {
		t.Fatalf("directories are %q, expected %q", actual, expected)
	}

	wiped, newest := newTestMachine(t), queryView(m, (*View).ListDirectories)[1]
	wiped.expectCode(codes.OK, buildPublishCommand(directory.Entry+1, "c", "new", newest))
	wiped.expectCode(codes.OK, buildPublishCommand(directory.Entry, "d", "new", newest))
	if actual, expected := wiped.describeDirectories(), []string{"aaaab old", "acaab old", "dcaab new"}; !slices.Equal(actual, expected) {
		t.Fatalf("after a wipe, directories are %q, expected %q", actual, expected)
	}
}

func TestImportRestartsIntakeAndCannotUndoErasure(t *testing.T) {
	m, root := newTestMachine(t), keyring.GenerateRatchet()
	addRatchet := func(ratchet *hushpb.Ratchet, onlyIfEmpty bool) {
		command := &hushpb.ModerationCommand_AddRatchets{Ratchets: []*hushpb.Ratchet{ratchet}, OnlyIfEmpty: onlyIfEmpty}
		m.expectCode(codes.OK, &hushpb.ModerationCommand{Command: &hushpb.ModerationCommand_AddRatchets_{AddRatchets: command}})
	}
	getCursor := func(view *View) *hushpb.IntakeCursor { return view.GetCursor(1) }
	getVerifiedCount := func(view *View) uint64 {
		return view.BuildIntakeChart(senior, m.nowUnixMs, 60, 2).Intervals[1].Counts[1]
	}
	addRatchet(root, true)
	advance := &hushpb.ModerationCommand{Command: &hushpb.ModerationCommand_AdvanceCursor_{AdvanceCursor: &hushpb.ModerationCommand_AdvanceCursor{
		Shard: 1, Previous: queryView(m, getCursor), Round: 7, Counts: []*hushpb.IntakeInterval{{StartUnixMs: m.nowUnixMs, Counts: []uint64{0, 3}}},
	}}}
	m.expectCode(codes.OK, advance)
	m.expectCode(codes.Unavailable, advance)
	m.expectCode(codes.OK, buildExpireCommand(5, 0))
	m.expectCode(codes.OK, buildExpireCommand(3, 0))
	addRatchet(root, false)
	addRatchet(keyring.GenerateRatchet(), true)
	if ratchets := queryView(m, (*View).ListRatchets); len(ratchets) != 1 || !proto.Equal(ratchets[0], keyring.Advance(root, 5)) {
		t.Fatalf("the keyring has %d ratchets, expected only the root at epoch 5", len(ratchets))
	}
	if round, count := queryView(m, getCursor).Round, queryView(m, getVerifiedCount); round != 7 || count != 3 {
		t.Fatalf("cursor is %d and count is %d, expected 7 and 3", round, count)
	}
	addRatchet(keyring.GenerateRatchet(), false)
	m.expectCode(codes.Unavailable, advance)
	if round, count := queryView(m, getCursor).Round, queryView(m, getVerifiedCount); round != 0 || count != 0 {
		t.Fatalf("after new keys, cursor is %d and count is %d, expected 0 and 0", round, count)
	}
}

// Every party retains each directory, and moderation tries each on every forged report.
func TestHopCannotCauseUnlimitedDirectories(t *testing.T) {
	m := newTestMachine(t)
	for _, hop := range directory.Hops {
		m.expectCode(codes.OK, buildPublishCommand(hop, "a", "key", nil))
	}
	for index := 1; index < maxDirectoriesPerEpoch; index++ {
		m.expectCode(codes.OK, buildPublishCommand(directory.Exit, strconv.Itoa(index), "key", nil))
	}
	m.expectCode(codes.FailedPrecondition, buildPublishCommand(directory.Exit, "excess", "key", nil))
	if count := len(m.describeDirectories()); count != maxDirectoriesPerEpoch {
		t.Errorf("the epoch has %d directories, expected %d", count, maxDirectoriesPerEpoch)
	}
}
