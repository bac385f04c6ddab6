package client

import (
	"testing"
	"time"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/onion"
)

func TestSkippedRoundsCostAnOnlineMemberNoRead(t *testing.T) {
	s, alice, bob, _ := newContactPair(t)
	for range 5 {
		s.createGroup(alice, bob)
	}
	s.runRounds(10)
	addresses := s.recordReadAddresses(bob)
	s.skipTime(3 * s.network.RoundInterval)
	s.runRounds(2)
	s.runUntilIdle()
	expectEqual(t, "the number of addresses that were read", len(addresses), 0)
}

// The broadcast index of that round is applied before the member knows of the loss, and so of the fork channel.
func TestForkRecordOfTheFirstRoundAfterSkippedOnesIsRead(t *testing.T) {
	s, alice, bob, _ := newContactPair(t)
	id := s.createGroup(alice, bob)
	s.runRounds(10)
	addresses := s.recordReadAddresses(bob)
	s.skipTime(2 * time.Second)
	key := group.DeriveForkKey(bob.getGroup(id).State.Key)
	write := onion.Operation{
		Kind: onion.OperationWrite, Bucket: onion.BucketBroadcast, Hint: key.DeriveHintKey().ComputeHint(s.round+1, 0, true),
		Address: channel.Mailbox{Key: key, Period: channel.FindPeriod(s.network, s.round+1, true)}.DeriveAddress(),
		Body:    make([]byte, s.network.OnionLayout.RecordBodySize),
	}
	s.listForeignWrites = func() []onion.Operation { return []onion.Operation{write} }
	s.runRound()
	s.listForeignWrites = nil
	s.runRounds(10)
	expectEqual(t, "whether the fork channel was read", addresses[write.Address], true)
}
