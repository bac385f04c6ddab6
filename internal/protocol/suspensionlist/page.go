package suspensionlist

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// PageCount is fixed by the protocol. A page's number is the first 12 bits of its fingerprints and digests, in their sorted order.
const PageCount = 1 << 12

const (
	fingerprintSize = 32
	// sortedAlphabet holds the characters of a fingerprint in byte order.
	sortedAlphabet = "234567abcdefghijklmnopqrstuvwxyz"
	// standingsField is the number of that field in a SuspensionPage and in a SuspensionList.
	standingsField = 2
)

// FormatMember returns the fingerprint of the member of standing.
func FormatMember(standing *hushpb.MemberStanding) string {
	if len(standing.MemberKey) != 32 {
		return standing.Fingerprint
	}
	return franking.FormatFingerprint([32]byte(standing.MemberKey))
}

// FindMemberPage returns the number of the page that holds the standing of fingerprint.
func FindMemberPage(fingerprint string) uint32 {
	var prefix uint32
	for index := range 3 {
		if prefix <<= 5; index < len(fingerprint) {
			prefix |= uint32(max(strings.IndexByte(sortedAlphabet, fingerprint[index]), 0))
		}
	}
	return prefix >> 3
}

// FindRevocationPage returns the number of the page that holds a revocation's digest.
func FindRevocationPage(digest []byte) uint32 {
	var prefix [2]byte
	copy(prefix[:], digest)
	return uint32(binary.BigEndian.Uint16(prefix[:]) >> 4)
}

// GetPageStart returns the lower bounds of the fingerprints and of the digests of a page. Those of PageCount exceed all others.
func GetPageStart(number uint32) (fingerprint, digest []byte) {
	if number == PageCount {
		return []byte{0xff}, bytes.Repeat([]byte{0xff}, 33)
	}
	return []byte{sortedAlphabet[number>>7], sortedAlphabet[number>>2&31], sortedAlphabet[number&3<<3]},
		binary.BigEndian.AppendUint16(nil, uint16(number<<4))
}

// CoversStanding reports whether standing has the ruling and the warning of other, or later ones. Either may be nil.
func CoversStanding(standing, other *hushpb.MemberStanding) bool {
	return standing.GetChangedUnixMs() >= other.GetChangedUnixMs() && standing.GetWarnedUnixMs() >= other.GetWarnedUnixMs()
}

// page indexes the standings of a signed SuspensionPage or SuspensionList. It is immutable, and a nil page has no rows.
// Its rows hold no pointer, so that a million standings cost the garbage collector nothing.
type page struct {
	signed  *hushpb.Signed
	version uint64
	rows    []row // ascending by fingerprint
	// revocationDigests is ascending.
	revocationDigests []string
}

// row locates an encoded MemberStanding in the payload.
type row struct {
	fingerprint [fingerprintSize]byte
	start, end  uint32
}

func convertFingerprint(text string) (fingerprint [fingerprintSize]byte) {
	copy(fingerprint[:], text)
	return fingerprint
}

// indexPage takes the fields that proto.Unmarshal has decoded from signed, whose payload is therefore well formed.
func indexPage(signed *hushpb.Signed, version uint64, standings []*hushpb.MemberStanding, revocations []*hushpb.Revocation) *page {
	indexed := &page{signed: signed, version: version, rows: make([]row, 0, len(standings))}
	for payload, offset := signed.GetPayload(), 0; offset < len(payload); {
		number, wireType, tagSize := protowire.ConsumeTag(payload[offset:])
		valueOffset := offset + tagSize
		offset = valueOffset + protowire.ConsumeFieldValue(number, wireType, payload[valueOffset:])
		if number == standingsField && wireType == protowire.BytesType {
			encoded, _ := protowire.ConsumeBytes(payload[valueOffset:])
			fingerprint := convertFingerprint(FormatMember(standings[len(indexed.rows)]))
			indexed.rows = append(indexed.rows, row{fingerprint, uint32(offset - len(encoded)), uint32(offset)})
		}
	}
	slices.SortFunc(indexed.rows, func(a, b row) int { return bytes.Compare(a.fingerprint[:], b.fingerprint[:]) })
	for _, revocation := range revocations {
		indexed.revocationDigests = append(indexed.revocationDigests, string(revocation.Digest))
	}
	slices.Sort(indexed.revocationDigests)
	return indexed
}

func parsePage(signed *hushpb.Signed) (number uint32, parsed *page, err error) {
	decoded, err := hushpb.Unmarshal[hushpb.SuspensionPage](signed.GetPayload())
	if err != nil {
		return 0, nil, err
	}
	if decoded.Number >= PageCount {
		return 0, nil, fmt.Errorf("the suspension page's number is %d, expected less than %d", decoded.Number, PageCount)
	}
	return decoded.Number, indexPage(signed, decoded.Version, decoded.Standings, decoded.Revocations), nil
}

func (p *page) getVersion() uint64 {
	if p == nil {
		return 0
	}
	return p.version
}

func (p *page) decodeRow(found row) *hushpb.MemberStanding {
	standing, _ := hushpb.Unmarshal[hushpb.MemberStanding](p.signed.Payload[found.start:found.end]) // It was decoded before indexPage.
	return standing
}

func (p *page) findStanding(fingerprint [fingerprintSize]byte) *hushpb.MemberStanding {
	if p == nil {
		return nil
	}
	index, isFound := slices.BinarySearchFunc(p.rows, fingerprint, func(next row, target [fingerprintSize]byte) int {
		return bytes.Compare(next.fingerprint[:], target[:])
	})
	if !isFound {
		return nil
	}
	return p.decodeRow(p.rows[index])
}

// coversPage reports whether replacing other with p loses no ruling, warning or revocation.
func (p *page) coversPage(other *page) bool {
	if other == nil {
		return true
	}
	return !slices.ContainsFunc(other.rows, func(next row) bool {
		return !CoversStanding(p.findStanding(next.fingerprint), other.decodeRow(next))
	}) && !slices.ContainsFunc(other.revocationDigests, func(digest string) bool {
		_, isFound := slices.BinarySearch(p.revocationDigests, digest)
		return !isFound
	})
}
