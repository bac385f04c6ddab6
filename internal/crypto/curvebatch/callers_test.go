package curvebatch_test

import (
	"slices"
	"testing"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/franking/frankingtest"
	"hushmarket.example/hush/internal/crypto/curvebatch"
	"hushmarket.example/hush/internal/crypto/sealbox"
	"hushmarket.example/hush/internal/protocol/invite"
	"hushmarket.example/hush/internal/role/moderation/moderationtest"
	"hushmarket.example/hush/internal/testutil"
)

// Anyone can name any key in a join request and time the answer. If moderation cached
// member keys, that would show whether the key's owner has been reported.
func TestReportsAndJoinsCacheNoMemberKey(t *testing.T) {
	const batchSize = 8
	chain := frankingtest.NewChain()
	privateKey, memberKey := frankingtest.NewMember()
	input := franking.ReportInput{
		Report:  chain.BuildReport(privateKey, 1, franking.Content{Kind: franking.KindText, Text: "text"}),
		HopKeys: chain.NewVerifier().HopKeys, EnvelopeKey: chain.EnvelopeKey,
	}
	if outcome := franking.VerifyReports(chain.Network, slices.Repeat([]franking.ReportInput{input}, batchSize))[0]; outcome.Sender != memberKey {
		t.Fatalf("outcome is %+v, expected the sender %x", outcome, memberKey)
	}
	if curvebatch.IsKeyCached(memberKey) {
		t.Fatal("the key of a report's sender is cached")
	}
	if !curvebatch.IsKeyCached(input.HopKeys[0]) {
		t.Skip("this backend has no key cache")
	}

	network := moderationtest.NewNetwork(512)
	recipient, keys := moderationtest.NewRecipient(1)
	sealed := testutil.RequireValue(invite.SealRequest(network, recipient, invite.Secret{}, privateKey))
	if invite.OpenRequests(network, func(uint64) []sealbox.KeyPair { return keys }, slices.Repeat([][]byte{sealed}, batchSize))[0] == nil {
		t.Fatal("a valid join request was refused")
	}
	if curvebatch.IsKeyCached(memberKey) {
		t.Error("the key of a join request is cached")
	}
}
