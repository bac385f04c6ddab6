package load

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/bench/history"
	"hushmarket.example/hush/internal/protocol/directory"
)

const (
	evidencePoolSize = 4096
	// maxEvidenceAge keeps each report of a long run within its window, so that "expired" is always a wrong verdict.
	maxEvidenceAge = directory.MessageLifetime / 4
)

// evidence is the genuine report of a message.
type evidence struct {
	messageNumber uint64
	encoded       []byte
	readAt        time.Time
}

// evidencePool holds the genuine reports from which a flood is made.
type evidencePool struct {
	mutex sync.Mutex
	// unreported has not yet been used in a genuine flood report, and reported has. Both are oldest first.
	unreported, reported []evidence
}

// removeOldEvidence requires mutex.
func (p *evidencePool) removeOldEvidence() {
	for _, list := range []*[]evidence{&p.unreported, &p.reported} {
		for len(*list) > 0 && time.Since((*list)[0].readAt) > maxEvidenceAge {
			*list = (*list)[1:]
		}
	}
}

func (p *evidencePool) hasCapacity() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.unreported) < evidencePoolSize
}

func (p *evidencePool) addEvidence(added evidence) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.unreported = append(p.unreported, added)
}

// takeEvidence returns the source of a report of the given kind. It exchanges "genuine" and
// "replayed" if it has evidence only for the other, and returns no kind if it has none at all.
func (p *evidencePool) takeEvidence(random *rand.Rand, kind string) (source evidence, actualKind string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.removeOldEvidence()
	needsUnreported := kind == history.ReportGenuine || (kind == history.ReportReplayed && len(p.reported) == 0)
	switch {
	case len(p.unreported) > 0 && needsUnreported:
		source, p.unreported = p.unreported[0], p.unreported[1:]
		p.reported = append(p.reported[max(len(p.reported)-evidencePoolSize, 0):], source)
		return source, history.ReportGenuine
	case len(p.unreported) > 0 && kind != history.ReportReplayed:
		return p.unreported[random.IntN(len(p.unreported))], kind
	case len(p.reported) == 0:
		return evidence{}, ""
	case needsUnreported:
		kind = history.ReportReplayed
	}
	return p.reported[random.IntN(len(p.reported))], kind
}

// forgeReport returns a well-formed report of a text that nobody sent. It keeps the genuine chain, or
// replaces it with random bytes.
func forgeReport(random *rand.Rand, genuine []byte) ([]byte, error) {
	report, err := franking.ParseReport(bytes.Clone(genuine))
	if err != nil {
		return nil, err
	}
	if report.Content, err = (franking.Content{Kind: franking.KindText, Text: "a threat that nobody sent"}).Encode(); err != nil {
		return nil, err
	}
	if random.IntN(2) == 0 {
		for index := range report.Chain {
			report.Chain[index] = byte(random.Uint32())
		}
	}
	return report.Encode()
}

// alterWithinWindow is alterReport, except that it moves the report's round back by at most maxRoundShift. The keys of an
// older round may be erased, and moderation then cannot tell the report from a genuine one that has expired.
func alterWithinWindow(random *rand.Rand, genuine []byte, maxRoundShift uint64) []byte {
	original, originalErr := franking.ParseReport(genuine)
	for {
		altered := alterReport(random, genuine)
		if report, err := franking.ParseReport(altered); err != nil || originalErr != nil || report.Round >= original.Round-min(original.Round, maxRoundShift) {
			return altered
		}
	}
}

// alterReport truncates or extends a report, or most often flips one bit of it.
func alterReport(random *rand.Rand, genuine []byte) []byte {
	switch random.IntN(8) {
	case 0:
		return genuine[:1+random.IntN(len(genuine)-1)]
	case 1:
		return append(slices.Clip(genuine), byte(random.Uint32()))
	default:
		altered := bytes.Clone(genuine)
		altered[random.IntN(len(altered))] ^= 1 << random.IntN(8)
		return altered
	}
}
