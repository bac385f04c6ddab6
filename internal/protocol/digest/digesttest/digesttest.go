// Package digesttest builds digests for the tests of their readers.
package digesttest

import (
	"hushmarket.example/hush/internal/protocol/digest"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

// NewDraft returns a draft that lists addresses, with a constant secret.
func NewDraft(spans digest.Spans, span digest.Span, addresses ...[onion.AddressSize]byte) digest.Draft {
	draft := digest.Draft{Secret: []byte("test"), Spans: spans, Span: span}
	for _, address := range addresses {
		draft.Tokens = append(draft.Tokens, digest.DeriveToken(address))
	}
	return draft
}

// NewBucketHints returns the hints of a bucket digest of span, which is at most a long one, without padding.
func NewBucketHints(spans digest.Spans, span digest.Span, addresses ...[onion.AddressSize]byte) *digest.Hints {
	return testutil.RequireValue(spans.Parse(NewDraft(spans, span, addresses...).BuildBucketDigest(new(hushpb.Digest), nil, 0)))
}

// NewGroupHints returns the hints of a group digest of span, which is at most a day.
func NewGroupHints(spans digest.Spans, span digest.Span, addresses ...[onion.AddressSize]byte) *digest.Hints {
	return testutil.RequireValue(spans.Parse(NewDraft(spans, span, addresses...).BuildGroupDigest(false)))
}
