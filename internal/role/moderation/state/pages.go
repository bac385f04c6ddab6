package state

// The suspension list is published as a head and pages: see package suspensionlist.

import (
	"encoding/binary"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/suspensionlist"
)

const (
	// pagedVersion is the first Version that has pageTable.
	pagedVersion = 4
	// pageVersionSpread is the number of different steps by which a page's version can increase.
	pageVersionSpread = 1024
)

func buildPageKey(number uint32) []byte { return pageTable.buildKey(encodeUint64(uint64(number))) }

func (v *View) getPageVersion(number uint32) uint64 {
	if stored := v.getBytes(buildPageKey(number)); stored != nil {
		return binary.BigEndian.Uint64(stored)
	}
	return 0
}

// advancePageVersion follows each change of a page, and gives it a version above exceededVersion. The step depends on the
// time, so that a change before a rollback and one after it get different versions, even if a clock had been ahead.
func (t *transaction) advancePageVersion(number uint32, exceededVersion uint64) {
	if t.advanceListVersion(); t.command.Version >= pagedVersion {
		version := max(t.getPageVersion(number), exceededVersion) + 1 + t.command.UnixMs%pageVersionSpread
		t.putBytes(buildPageKey(number), encodeUint64(max(version, t.command.UnixMs)))
		t.Totals.PageChangeVersion = t.Totals.SuspensionVersion
	}
}

// indexPages gives a version to each page that holds a row of an earlier Version.
func (t *transaction) indexPages() {
	for number := range uint32(suspensionlist.PageCount) {
		if page := t.BuildPage(number); len(page.Standings)+len(page.Revocations) > 0 {
			t.advancePageVersion(number, 0)
		}
	}
}

// ListPageVersions returns suspensionlist.PageCount versions. They change only with Totals.PageChangeVersion.
func (v *View) ListPageVersions() []uint64 {
	versions := make([]uint64, suspensionlist.PageCount)
	for key, value := range v.scanPrefix(pageTable.buildKey()) {
		versions[binary.BigEndian.Uint64(key[1:])] = binary.BigEndian.Uint64(value)
	}
	return versions
}

// BuildPage returns the current version of a page.
func (v *View) BuildPage(number uint32) *hushpb.SuspensionPage {
	page := &hushpb.SuspensionPage{Number: number, Version: v.getPageVersion(number)}
	page.Standings, page.Revocations = v.listRows(number, number+1)
	return page
}

// listRows returns the rows of the pages from firstPage to before endPage.
func (v *View) listRows(firstPage, endPage uint32) (standings []*hushpb.MemberStanding, revocations []*hushpb.Revocation) {
	firstFingerprint, firstDigest := suspensionlist.GetPageStart(firstPage)
	endFingerprint, endDigest := suspensionlist.GetPageStart(endPage)
	for _, value := range v.scanRange(standingTable.buildKey(firstFingerprint), standingTable.buildKey(endFingerprint)) {
		standings = append(standings, decode[hushpb.MemberStanding](v, value))
	}
	for _, value := range v.scanRange(revocationTable.buildKey(firstDigest), revocationTable.buildKey(endDigest)) {
		revocations = append(revocations, decode[hushpb.Revocation](v, value))
	}
	return standings, revocations
}

// BuildHead returns the head whose version is Totals.SuspensionVersion, without its checkpoint key.
func (v *View) BuildHead() *hushpb.SuspensionList {
	return &hushpb.SuspensionList{
		Version: v.Totals.SuspensionVersion, Contact: v.getSignedContact(), LastAdmissionUnixMs: v.Totals.ListedAdmissionUnixMs, IsPaged: true,
	}
}

// BuildUnpagedList returns the head with every row in it, as an entry of the first three releases needs it.
func (v *View) BuildUnpagedList() *hushpb.SuspensionList {
	list := v.BuildHead()
	list.IsPaged = false
	list.Standings, list.Revocations = v.listRows(0, suspensionlist.PageCount)
	return list
}

// FindLostPages returns the part of each of pages that this state's version of it does not supersede. There is such a part
// only after a rollback of every replica.
func (v *View) FindLostPages(pages []*hushpb.SuspensionPage) (lostPages []*hushpb.SuspensionPage) {
	for _, page := range pages {
		if page.Number >= suspensionlist.PageCount {
			continue
		}
		lost := &hushpb.SuspensionPage{Number: page.Number, Version: page.Version}
		lost.Standings, lost.Revocations = v.selectLostRows(page.Standings, page.Revocations)
		if len(lost.Standings)+len(lost.Revocations) > 0 || page.Version > v.getPageVersion(page.Number) {
			lostPages = append(lostPages, lost)
		}
	}
	return lostPages
}

func (t *transaction) mergePages(pages []*hushpb.SuspensionPage) {
	var revocations []*hushpb.Revocation
	for _, lost := range t.FindLostPages(pages) {
		t.restoreStandings(lost.Standings)
		t.advancePageVersion(lost.Number, lost.Version)
		revocations = append(revocations, lost.Revocations...)
	}
	t.restoreRevocations(revocations)
}
