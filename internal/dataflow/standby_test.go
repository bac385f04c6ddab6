package dataflow

import (
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"hushmarket.example/hush/internal/deploy/provision"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
)

func TestOnlyTaskNodesOfStandbySitesConnectInAdvance(t *testing.T) {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	testutil.RequireNoError(t, err)
	publicKeys := slices.Repeat([]ed25519.PublicKey{publicKey}, len(directory.Operators))
	store := directory.NewStore(testutil.RequireValue(directory.NewNetwork(time.Now(), publicKeys, directory.NewDefaultParameters())))
	for _, operator := range directory.Operators {
		topology := provision.Shape{DedicatedControl: true, ExtraWorkerCount: 3}.BuildTopology(operator)
		testutil.RequireNoError(t, provision.AssignAddresses(topology, provision.NewLoopbackAllocator([]string{"a", "b", "c"})))
		testutil.RequireNoError(t, store.Merge(&hushpb.PublicState{Topologies: []*hushpb.Signed{store.Network.Sign(privateKey, topology)}}))
	}
	for nodeName, expected := range map[string][]string{
		"hop5-4": nil, // The first site.
		"hop5-2": nil, // A control replica.
		"hop5-5": {"hop4-5", "hop5-5", "mailbox-5"},
		"hop1-9": {"hop1-9", "hop1-6", "hop2-6"},
	} {
		if actual := listStandbyPeers(store, testutil.RequireValue(directory.ParseNodeOperator(nodeName)), nodeName); !slices.Equal(actual, expected) {
			t.Errorf("node %s connects to %v, expected %v", nodeName, actual, expected)
		}
	}
}
