package channel

import "hushmarket.example/hush/onion"

// Envelope is one whose records are all buffered.
type Envelope struct {
	Data         []byte
	HeadFragment Fragment
	// HeadRecord is valid until the call that got the Envelope returns.
	HeadRecord *onion.Record
	// CompletionRound is the round of its last record. IsLive means that all of them came from AddLiveRecord.
	CompletionRound uint64
	IsLive          bool
}

// Verdict is what the caller of ProcessAhead has done with an Envelope.
type Verdict uint8

const (
	// VerdictPostponed means that the next call offers the envelope again.
	VerdictPostponed Verdict = iota
	// VerdictRetained means that its records wait for their turn.
	VerdictRetained
	// VerdictProcessed means that their turn has no further effect, so the Cursor keeps only their indexes and rounds.
	VerdictProcessed
)

// ProcessAhead offers the buffered envelopes of mailbox to processEnvelope, in the order of their heads. That must not change the Cursor.
func (c *Cursor) ProcessAhead(mailbox Mailbox, processEnvelope func(Envelope) Verdict) {
	var heads []*bufferedRecord
	tails := map[Digest]*bufferedRecord{}
	for _, held := range c.buffered {
		switch {
		case held.isJudged || held.Round < c.RereadRound || !held.open(mailbox):
		case held.fragment.IsHead:
			heads = append(heads, held)
		case tails[held.digest] == nil:
			tails[held.digest] = held
		}
	}
	for _, head := range heads {
		records := []*bufferedRecord{head}
		data, _ := Assemble(*head.fragment, func(digest Digest) *Fragment {
			if tail := tails[digest]; tail != nil {
				records = append(records, tail)
				return tail.fragment
			}
			return nil
		})
		if len(data) == 0 {
			continue
		}
		envelope := Envelope{Data: data, HeadFragment: *head.fragment, HeadRecord: &head.Record, IsLive: true}
		for _, held := range records {
			envelope.CompletionRound, envelope.IsLive = max(envelope.CompletionRound, held.Round), envelope.IsLive && held.isLive
		}
		verdict := processEnvelope(envelope)
		if head.isJudged = verdict != VerdictPostponed; verdict == VerdictProcessed {
			for _, held := range records {
				held.eraseBody()
			}
		}
	}
}

// open sets r.fragment, and reports whether there is one. Readers ignore any other record.
func (r *bufferedRecord) open(mailbox Mailbox) bool {
	if r.fragment != nil || r.Body == nil {
		return r.fragment != nil
	}
	fragment, ok := mailbox.Open(r.WriteID, r.Body)
	if !ok || r.Round < mailbox.Period.FirstRound || r.Round > mailbox.Period.LastRound {
		r.eraseBody()
		return false
	}
	if r.fragment = &fragment; !fragment.IsHead {
		r.digest = fragment.ComputeDigest()
	}
	return true
}

func (r *bufferedRecord) eraseBody() { r.Body, r.Trailer, r.fragment, r.isClean = nil, nil, nil, false }
