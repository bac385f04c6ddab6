package client

import (
	"slices"
	"testing"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
)

func TestRecordWaitsForAWithheldDirectory(t *testing.T) {
	s := newSimulation(t)
	alice, bob := s.addMember("Alice"), s.addMember("Bob")
	groupID := s.createGroup(alice, bob)

	second := testutil.RequireValue(hushpb.Unmarshal[hushpb.Directory](s.keys.Signed.Payload))
	entryKeys := testutil.RequireValue(s.network.ParseHopKeys(directory.Entry, second.HopKeys[0]))
	var frankingKey [32]byte
	s.chain.PrivateKeys[0], frankingKey = franking.GenerateKey()
	entryKeys.FrankingKey = frankingKey[:]
	second.Serial, second.HopKeys[0] = 2, s.network.Sign(s.identityKeys[directory.Entry], entryKeys)

	bob.isIndexRefused = true
	alice.sendText(groupID, "text")
	s.runRounds(10)
	expectEqual(t, "message count without the directory", len(bob.listTexts(groupID)), 0)
	testutil.PanicOnError(bob.session.Store().Merge(&hushpb.PublicState{
		Directories: []*hushpb.Signed{s.network.Sign(s.identityKeys[directory.Moderation], second)},
	}))
	bob.isIndexRefused = false
	s.runUntilIdle()
	if texts := bob.listTexts(groupID); !slices.Equal(texts, []string{"text"}) {
		t.Fatalf("the history is %q, expected the message that waited", texts)
	}
}
