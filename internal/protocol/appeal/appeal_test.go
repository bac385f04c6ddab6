package appeal

import (
	"crypto/ed25519"
	"math"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/franking/frankingtest"
	"hushmarket.example/hush/internal/crypto/sealbox"
	"hushmarket.example/hush/internal/crypto/symmetric"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/role/moderation/moderationtest"
	"hushmarket.example/hush/internal/testutil"
)

var (
	network             = moderationtest.NewNetwork(512)
	recipient, keyPairs = moderationtest.NewRecipient(1)
)

func findKeys(uint64) []sealbox.KeyPair { return keyPairs }

func TestEachDirectionHasOneSize(t *testing.T) {
	privateKey, memberKey := frankingtest.NewMember()
	for _, text := range []string{"", "x", strings.Repeat("x", MaxTextSize)} {
		request := &hushpb.AppealRequest{Text: text, SuspensionId: math.MaxUint64}
		sealed, replyKey, err := SealRequest(network, recipient, privateKey, request)
		testutil.RequireNoError(t, err)
		opened := OpenRequest(network, findKeys, sealed)
		if len(sealed) != RequestSize || opened == nil || opened.MemberKey != memberKey || !proto.Equal(opened.AppealRequest, request) {
			t.Fatalf("a text of %d bytes gave a request of %d, which opens to %v", len(text), len(sealed), opened)
		}
		status := &hushpb.AppealStatus{SuspensionId: math.MaxUint64, Appeal: &hushpb.Appeal{
			Member: strings.Repeat("a", 32), Answer: text, Outcome: hushpb.Appeal_OUTCOME_UPHELD,
			SubmittedUnixMs: math.MaxUint64, DecidedUnixMs: math.MaxUint64, SuspensionId: math.MaxUint64,
		}}
		reply := opened.ReplyKey.SealReply(status)
		if actual, err := replyKey.OpenReply(reply); err != nil || !proto.Equal(actual, status) || len(reply) != len(replyKey.SealReply(nil)) {
			t.Fatalf("an answer of %d bytes gave a reply of %d, and %v", len(text), len(reply), err)
		}
		if _, err := (ReplyKey{}).OpenReply(reply); err == nil {
			t.Error("the reply opens under another key")
		}
	}
}

func TestNobodyAppealsForAnotherMember(t *testing.T) {
	privateKey, _ := frankingtest.NewMember()
	_, victim := frankingtest.NewMember()
	forgedKey := ed25519.PrivateKey(slices.Concat(privateKey.Seed(), victim[:]))
	sealed, _, err := SealRequest(network, recipient, forgedKey, &hushpb.AppealRequest{Text: "I did it"})
	if opened := OpenRequest(network, findKeys, sealed); err != nil || opened != nil {
		t.Errorf("got %v and %v, expected a request that does not open", opened, err)
	}
}

// FuzzOpenRequest signs and seals its input, which then reaches the parser.
func FuzzOpenRequest(f *testing.F) {
	privateKey, memberKey := frankingtest.NewMember()
	f.Add(padMessage(&hushpb.AppealRequest{Text: "text"}))
	f.Add(padMessage(&hushpb.AppealRequest{Text: " "}))
	f.Add([]byte{0xff, 0xff})
	f.Fuzz(func(t *testing.T, padded []byte) {
		context, fields := encodeContext(network), make([]byte, signedSize)
		copy(fields, memberKey[:])
		copy(fields[2*keySize:], padded)
		signed := append(fields, ed25519.Sign(privateKey, slices.Concat(context, fields))...)
		opened := OpenRequest(network, findKeys, testutil.RequireValue(sealbox.Seal(recipient, [32]byte{1}, context, signed)))
		if opened != nil && opened.Text != "" && CheckText(opened.Text) != nil {
			t.Errorf("the text %q was accepted", opened.Text)
		}
	})
}

func FuzzOpenReply(f *testing.F) {
	f.Add(padMessage(new(hushpb.AppealStatus)))
	f.Add([]byte{0xff, 0xff})
	f.Fuzz(func(t *testing.T, padded []byte) {
		key, sealed := ReplyKey{1}, append(make([]byte, symmetric.Overhead), padded...)
		symmetric.Seal(key, []byte(labelReply), sealed)
		if status, err := key.OpenReply(sealed); (status == nil) == (err == nil) {
			t.Errorf("the status is %v, and the error is %v", status, err)
		}
		if _, err := key.OpenReply(padded); err == nil {
			t.Error("an unsealed reply was accepted")
		}
	})
}
