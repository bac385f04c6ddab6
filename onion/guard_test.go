package onion

import "testing"

func TestResolveGuard(t *testing.T) {
	secret, salt := GuardSecret{1}, GuardSalt{2}
	address := secret.ComputeCommitment().DeriveAddress(salt)
	for name, test := range map[string]struct{ input, expected Operation }{
		"preimage": {
			Operation{Kind: OperationWrite, Address: secret.BuildPreimage(salt), Bucket: BucketGuarded},
			Operation{Kind: OperationWrite, Address: address, Bucket: BucketBroadcast},
		},
		"direct write":    {Operation{Kind: OperationWrite, Address: address, Bucket: BucketBroadcast}, Operation{}},
		"unindexed write": {Operation{Kind: OperationWrite, Address: address, Bucket: BucketNone}, Operation{}},
		"read":            {Operation{Kind: OperationRead, Address: address}, Operation{Kind: OperationRead, Address: address}},
		"ordinary write":  {Operation{Kind: OperationWrite, Bucket: 3}, Operation{Kind: OperationWrite, Bucket: 3}},
	} {
		if actual := test.input.ResolveGuard(); actual.Kind != test.expected.Kind || actual.Address != test.expected.Address || actual.Bucket != test.expected.Bucket {
			t.Errorf("%s: resolved to %+v, expected %+v", name, actual, test.expected)
		}
	}
}
