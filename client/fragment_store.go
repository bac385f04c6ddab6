package client

import (
	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/store"
	"hushmarket.example/hush/internal/crypto/symmetric"
)

// A group's fragments outlast a post that is discarded, because another post may need them. Each is therefore stored
// encrypted under its own digest, which only the preceding fragment holds. Without the head, none can be read.

const (
	labelFragmentID  = "hush/v1/stored-fragment/id\x00"
	labelFragmentKey = "hush/v1/stored-fragment/key\x00"
)

// buildSealedFragmentKey is buildFragmentKey for tableFragments, with a hash of digest.
func (r *reader) buildSealedFragmentKey(fragment channel.Fragment, digest channel.Digest) []byte {
	id := symmetric.ComputeMAC(digest[:], []byte(labelFragmentID))
	return r.buildFragmentKey(tableFragments, fragment, channel.Digest(id[:]))
}

func (a *envelopeAssembler) putFragment(r *reader, fragment channel.Fragment, digest channel.Digest, round uint64) {
	sealed := append(make([]byte, symmetric.Overhead), store.Encode(fragment)...)
	symmetric.Seal(symmetric.ComputeMAC(digest[:], []byte(labelFragmentKey)), nil, sealed)
	database.PutTransient(&a.db, r.buildSealedFragmentKey(fragment, digest), round, sealed)
}

// findFragment returns the fragment with digest in the envelope of head, or nil.
func (a *envelopeAssembler) findFragment(r *reader, head channel.Fragment, digest channel.Digest) *channel.Fragment {
	sealed := database.FindTransient[[]byte](&a.db, r.buildSealedFragmentKey(head, digest))
	if sealed == nil { // The first two releases stored plaintext under digest.
		return database.FindTransient[channel.Fragment](&a.db, r.buildFragmentKey(tableFragments, head, digest))
	}
	encoded, ok := symmetric.Open(symmetric.ComputeMAC(digest[:], []byte(labelFragmentKey)), nil, *sealed)
	if fragment := new(channel.Fragment); ok && store.Decode(encoded, fragment) == nil {
		return fragment
	}
	return nil
}

// trackPostFragments takes a valid or duplicate envelope of r. If its post has been deleted, it erases the fragments.
func (a *envelopeAssembler) trackPostFragments(r *reader, envelope *receivedEnvelope) {
	if r.kind != channelGroup || len(envelope.digests) == 0 {
		return
	}
	key, stored := buildPostFragmentsKey(r.ownerID, envelope.id), database.Transient[postFragments]{}
	a.db.LoadValue(key, &stored)
	for _, digest := range envelope.digests {
		fragmentKey := r.buildSealedFragmentKey(envelope.head.Fragment, digest)
		if plaintextKey := r.buildFragmentKey(tableFragments, envelope.head.Fragment, digest); a.db.HasKey(plaintextKey) { // See findFragment.
			fragmentKey = plaintextKey
		}
		if stored.Value.IsDeleted {
			a.db.Delete(fragmentKey)
		} else if len(stored.Value.Keys) < channel.MaxEnvelopeSize/a.network.OnionLayout.RecordBodySize { // Any member can write copies.
			stored.Value.Keys = append(stored.Value.Keys, fragmentKey)
		}
	}
	database.PutTransient(&a.db, key, a.clock.getCurrentRound(), stored.Value)
}
