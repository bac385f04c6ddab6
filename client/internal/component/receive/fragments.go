package receive

import (
	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/component/messages"
	"hushmarket.example/hush/client/internal/component/readers"
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/client/internal/store"
	"hushmarket.example/hush/internal/crypto/symmetric"
)

// A group's fragments outlast a post that is discarded, because another post may need them. Each is therefore stored
// encrypted under its own digest, which only the preceding fragment holds. Without the head, none can be read.

const labelFragmentKey = "hush/v1/stored-fragment/key\x00"

func (a *EnvelopeAssembler) putFragment(r *readers.Reader, fragment channel.Fragment, digest channel.Digest, round uint64) {
	sealed := append(make([]byte, symmetric.Overhead), store.Encode(fragment)...)
	symmetric.Seal(symmetric.ComputeMAC(digest[:], []byte(labelFragmentKey)), nil, sealed)
	database.PutTransient(&a.DB, r.BuildSealedFragmentKey(fragment, digest), round, sealed)
}

// FindFragment returns the fragment with digest in the envelope of head, or nil, and the round of its last-read record.
func (a *EnvelopeAssembler) FindFragment(r *readers.Reader, head channel.Fragment, digest channel.Digest) (*channel.Fragment, uint64) {
	var sealed database.Transient[[]byte]
	if !a.DB.LoadValue(r.BuildSealedFragmentKey(head, digest), &sealed) { // The first two releases stored plaintext under digest.
		var plaintext database.Transient[*channel.Fragment]
		a.DB.LoadValue(r.BuildFragmentKey(schema.TableFragments, head, digest), &plaintext)
		return plaintext.Value, plaintext.Round
	}
	encoded, ok := symmetric.Open(symmetric.ComputeMAC(digest[:], []byte(labelFragmentKey)), nil, sealed.Value)
	if fragment := new(channel.Fragment); ok && store.Decode(encoded, fragment) == nil {
		return fragment, sealed.Round
	}
	return nil, 0
}

// TrackPostFragments takes a valid or duplicate envelope of r. If its post has been deleted, it erases the fragments.
func (a *EnvelopeAssembler) TrackPostFragments(r *readers.Reader, envelope *schema.ReceivedEnvelope) {
	if r.Kind != schema.ChannelGroup || len(envelope.Digests) == 0 {
		return
	}
	key, stored := messages.BuildPostFragmentsKey(r.OwnerID, envelope.ID), database.Transient[messages.PostFragments]{}
	a.DB.LoadValue(key, &stored)
	for _, digest := range envelope.Digests {
		fragmentKey := r.BuildSealedFragmentKey(envelope.Head.Fragment, digest)
		if plaintextKey := r.BuildFragmentKey(schema.TableFragments, envelope.Head.Fragment, digest); a.DB.HasKey(plaintextKey) {
			// See FindFragment.
			fragmentKey = plaintextKey
		}
		if stored.Value.IsDeleted {
			a.DB.Delete(fragmentKey)
		} else if len(stored.Value.Keys) < channel.MaxEnvelopeSize/a.Network.OnionLayout.RecordBodySize { // Any member can write copies.
			stored.Value.Keys = append(stored.Value.Keys, fragmentKey)
		}
	}
	database.PutTransient(&a.DB, key, a.Clock.GetCurrentRound(), stored.Value)
}
