package hpkebatch

import "hushmarket.example/hush/internal/base/memo"

// publicKeyCache holds five hops' keys of eight periods.
var publicKeyCache = memo.Cache[[32]byte, *PublicKey]{ComputeValue: NewPublicKey, Capacity: 40}

// FindPublicKey is NewPublicKey through a cache of the whole process, for a key that serves many senders and rounds.
func FindPublicKey(encoding [32]byte) *PublicKey { return publicKeyCache.GetValue(encoding) }
