package readers

import (
	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/crypto/symmetric"
)

const labelFragmentID = "hush/v1/stored-fragment/id\x00"

// BuildSealedFragmentKey is BuildFragmentKey for schema.TableFragments, with a hash of digest.
func (r *Reader) BuildSealedFragmentKey(fragment channel.Fragment, digest channel.Digest) []byte {
	id := symmetric.ComputeMAC(digest[:], []byte(labelFragmentID))
	return r.BuildFragmentKey(schema.TableFragments, fragment, channel.Digest(id[:]))
}

func (r *Reader) BuildRefusedPrefix(digest channel.Digest) []byte {
	scope := channel.Key{1} // It differs from the scopes of BuildFragmentKey.
	return schema.TableHeads.BuildKey(r.OwnerID[:], scope[:], digest[:])
}

// BuildFragmentKey returns the key of digest in the envelope that fragment belongs to. A post may span
// a group's channels. A change must not: only the order within one channel is the same for all members.
func (r *Reader) BuildFragmentKey(t schema.Table, fragment channel.Fragment, digest channel.Digest) []byte {
	var scope channel.Key
	if fragment.IsChannelBound {
		scope = r.Key
	}
	return t.BuildKey(r.OwnerID[:], scope[:], digest[:])
}
