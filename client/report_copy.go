package client

import (
	"cmp"
	"slices"

	"hushmarket.example/hush/client/internal/account"
	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/schedule"
	"hushmarket.example/hush/client/internal/store"
	"hushmarket.example/hush/internal/base/random"
	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/crypto/symmetric"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/onion"
)

// The profile log holds no report: an entry that followed one would show the exit its reporter's bucket. Each submitted
// report is instead copied to a mailbox of its own, with no bucket and no hint. A day's copies have consecutive indexes,
// so a restored profile probes each day up to its first empty mailbox.
//
// That profile does not know the day's next index, and two copies in one mailbox would link their reports. So it begins
// a new series of indexes, which it enters in the profile log whether or not it makes a report.

const (
	labelReportCopy   = "hush/v1/report/copy\x00"
	labelReportSeries = "hush/v1/report/copy-series\x00"
	// An envelope is version || reportRecord.
	reportCopyVersion = 1
)

type reportCopyLocation struct {
	Period channel.Period
	Index  uint64
	// SeriesRound is 0 for the first series of Period, and otherwise one of profileRecord.ReportSeriesRounds.
	SeriesRound uint64 `cbor:",omitzero"`
}

func (l reportCopyLocation) isSameSeries(other reportCopyLocation) bool {
	return l.Period == other.Period && l.SeriesRound == other.SeriesRound
}

// addReportSeries also drops the series whose copies precede firstLiveRound.
func (p *profileRecord) addReportSeries(network *directory.Network, seriesRound, firstLiveRound uint64) {
	if index, isKnown := slices.BinarySearch(p.ReportSeriesRounds, seriesRound); !isKnown {
		p.ReportSeriesRounds = slices.DeleteFunc(slices.Insert(p.ReportSeriesRounds, index, seriesRound), func(round uint64) bool {
			return channel.FindPeriod(network, round, true).LastRound < firstLiveRound
		})
	}
}

// listReportSeries returns the SeriesRound of each series of period, in ascending order.
func (p *profileRecord) listReportSeries(period channel.Period) []uint64 {
	seriesRounds := []uint64{0}
	for _, round := range p.ReportSeriesRounds {
		if period.FirstRound <= round && round <= period.LastRound {
			seriesRounds = append(seriesRounds, round)
		}
	}
	return seriesRounds
}

// reportCopyRecord is kept while the mailbox retains the copy, to repeat it after a loss and to reserve its index.
type reportCopyRecord struct {
	ID        identifier
	Fragments []channel.Fragment
	// Location is nil until the first write.
	Location *reportCopyLocation
	// FirstRound and StoredRound stored the first and the last fragment. DueRound is 0 unless a write was refused or lost.
	FirstRound, StoredRound, DueRound uint64

	// startedIndexes holds the fragments that are in flight, or among the storedCount that this run has stored.
	startedIndexes map[int]bool
	storedCount    int
}

func (r *reportCopyRecord) GetKey() []byte { return tableReportCopies.buildKey(r.ID[:]) }

type reportCopyProbe struct {
	Location reportCopyLocation
	DueRound uint64

	isInFlight bool
	nextIndex  uint64
	fragments  []channel.Fragment
	rounds     roundRange
}

// reportSearchRecord holds one probe for each day that may have unread copies.
type reportSearchRecord struct{ Probes []*reportCopyProbe }

func (*reportSearchRecord) GetKey() []byte { return tableDocuments.buildKey([]byte("report-search")) }

// reportCopies writes the copies of this profile's reports, and reads those of the profile that it replaces.
type reportCopies struct {
	*environment

	unstored []*reportCopyRecord
	search   reportSearchRecord
	// isSearchRequested holds once the member has asked for a refresh during a search, whose probes then do not wait.
	isSearchRequested bool
	servedRound       uint64
	// seriesEndRound is the last round of the series that this run has begun, or 0.
	seriesEndRound uint64
}

func (c *reportCopies) loadReportCopies() {
	c.db.LoadValue(c.search.GetKey(), &c.search)
	c.unstored = slices.DeleteFunc(c.listCopies(), func(record *reportCopyRecord) bool { return record.StoredRound != 0 })
}

// listCopies also deletes the expired copies. An unstored one is returned as it is in memory.
func (c *reportCopies) listCopies() []*reportCopyRecord {
	records := slices.Clone(c.unstored)
	for _, record := range database.ListValues[reportCopyRecord](&c.db, tableReportCopies.buildKey()) {
		if record.StoredRound != 0 && c.clock.isExpired(record.StoredRound) {
			c.db.Delete(record.GetKey())
		} else if !slices.ContainsFunc(c.unstored, func(other *reportCopyRecord) bool { return other.ID == record.ID }) {
			records = append(records, record)
		}
	}
	return records
}

func (c *reportCopies) putCopy(record *reportCopyRecord) { c.db.PutValue(record.GetKey(), record) }

func (c *reportCopies) deriveMailbox(location reportCopyLocation) channel.Mailbox {
	key := symmetric.ComputeMAC(c.profile.Identity.Private[:], []byte(labelReportCopy), c.network.ID[:], encodeUint64(location.Index))
	if location.SeriesRound != 0 {
		key = symmetric.ComputeMAC(key[:], []byte(labelReportSeries), encodeUint64(location.SeriesRound))
	}
	return channel.Mailbox{Key: key, Period: location.Period}
}

// enqueueCopy follows the first complete attempt of report.
func (c *reportCopies) enqueueCopy(report *reportRecord) {
	if c.profile.HasLog {
		c.addCopy(report)
	}
}

func (c *reportCopies) addCopy(report *reportRecord) {
	envelope := append([]byte{reportCopyVersion}, store.Encode(report)...)
	record := &reportCopyRecord{ID: generateIdentifier(), Fragments: channel.Split(envelope, c.network.OnionLayout.RecordBodySize, true)}
	c.unstored = append(c.unstored, record)
	c.putCopy(record)
}

// copyEarlierReports follows the opening of a profile, and queues a copy of each recent or open report of an earlier
// release. They are due at random times, so that the exit cannot link them, except for one in each run, which may be short.
func (t *reportTable) copyEarlierReports() {
	if !t.profile.HasReportCopies {
		t.profile.HasReportCopies = true
		t.db.SaveRecord(&t.profile)
		for _, report := range t.listRecords() {
			if copied := *report; report.Submitted != nil && (!report.Answer.IsFinal() || !t.clock.isExpired(report.SubmittedRound)) {
				copied.Sending = nil
				t.copies.addCopy(&copied)
			}
		}
		for _, record := range t.copies.unstored {
			record.DueRound = t.copies.drawDueRound(t.clock.getCurrentRound())
			t.copies.putCopy(record)
		}
	}
	if index := slices.IndexFunc(t.copies.unstored, func(record *reportCopyRecord) bool { return record.Location == nil }); index >= 0 && !t.copies.hasDueCopy() {
		t.copies.unstored[index].DueRound = 0
	}
}

// repeatLostCopies writes each copy that lost may include again, at a random time, so that the exit cannot link them.
func (c *reportCopies) repeatLostCopies(lost roundRange) {
	for _, record := range c.listCopies() {
		if record.FirstRound == 0 || record.FirstRound > lost.LastRound || record.StoredRound != 0 && record.StoredRound < lost.FirstRound {
			continue
		}
		// A write in flight still refers to record, and its result is ignored.
		repeated := &reportCopyRecord{ID: record.ID, Fragments: record.Fragments, Location: record.Location, DueRound: c.drawDueRound(c.clock.getCurrentRound())}
		c.unstored = append(slices.DeleteFunc(c.unstored, func(other *reportCopyRecord) bool { return other == record }), repeated)
		c.putCopy(repeated)
	}
}

// beginSeries takes each round of a replay. It begins a series unless this run has one for that day.
func (c *reportCopies) beginSeries(round uint64) {
	if round > c.seriesEndRound {
		c.seriesEndRound = channel.FindPeriod(c.network, round, true).LastRound
		c.account.writeChoice(account.Key{Kind: account.KindReportSeries, ChangeID: round}, true)
	}
}

// beginSearch schedules the probes for the copies that were located from firstRound to lastRound.
func (c *reportCopies) beginSearch(firstRound, lastRound uint64) {
	for round := max(firstRound, c.clock.getFirstLiveRound(lastRound)); round <= lastRound; {
		period := channel.FindPeriod(c.network, round, true)
		for _, seriesRound := range c.profile.listReportSeries(period) {
			location := reportCopyLocation{Period: period, SeriesRound: seriesRound}
			c.search.Probes = slices.DeleteFunc(c.search.Probes, func(probe *reportCopyProbe) bool { return probe.Location.isSameSeries(location) })
			c.search.Probes = append(c.search.Probes, &reportCopyProbe{Location: location, DueRound: c.drawDueRound(lastRound)})
		}
		round = period.LastRound + 1
	}
	c.db.SaveRecord(&c.search)
}

func (c *reportCopies) drawDueRound(round uint64) uint64 {
	return round + 1 + random.N(c.network.CountRoundsCeil(maxProbeInterval))
}

// checkDueRound reports whether round has reached *dueRound. It first postpones one that passed while the client was offline.
func (c *reportCopies) checkDueRound(dueRound *uint64, round uint64) bool {
	if spread := c.network.CountRoundsCeil(lateProbeSpread); *dueRound != 0 && round > *dueRound+spread {
		*dueRound = round + random.N(spread)
	}
	return round >= *dueRound
}

// isSearching reports whether the profile may lack reports that it can still recover.
func (c *reportCopies) isSearching() bool { return c.profile.Replay != nil || len(c.search.Probes) > 0 }

// hasDueCopy reports whether a copy waits only for slots.
func (c *reportCopies) hasDueCopy() bool {
	return slices.ContainsFunc(c.unstored, func(record *reportCopyRecord) bool { return record.DueRound == 0 })
}

// appendCopyFlow passes each report that a probe finds to importReport.
func (c *reportCopies) appendCopyFlow(flows []schedule.Flow, round uint64, importReport func(*reportRecord)) []schedule.Flow {
	isCopyDue := func(record *reportCopyRecord) bool { return c.checkDueRound(&record.DueRound, round) }
	isProbeDue := func(probe *reportCopyProbe) bool {
		return !probe.isInFlight && (c.isSearchRequested || c.checkDueRound(&probe.DueRound, round))
	}
	if !slices.ContainsFunc(c.unstored, isCopyDue) && !slices.ContainsFunc(c.search.Probes, isProbeDue) {
		return flows
	}
	return append(flows, schedule.Flow{Operations: schedule.OperationsMixed, IsBulk: true, ServedRound: &c.servedRound, StartTask: func(plan *schedule.Plan) *schedule.Task {
		for _, record := range c.unstored {
			if plan.AcceptsWrites() && len(record.startedIndexes) < len(record.Fragments) && isCopyDue(record) {
				return c.startCopyWrite(record, round)
			}
		}
		if index := slices.IndexFunc(c.search.Probes, isProbeDue); index >= 0 && plan.AcceptsReads {
			return c.startCopyProbe(c.search.Probes[index], round, importReport)
		}
		return nil
	}})
}

func (c *reportCopies) assignLocation(record *reportCopyRecord, round uint64) {
	location := reportCopyLocation{Period: channel.FindPeriod(c.network, round, true)}
	location.SeriesRound = slices.Max(c.profile.listReportSeries(location.Period))
	for _, other := range c.listCopies() {
		if other.Location != nil && other.Location.isSameSeries(location) {
			location.Index = max(location.Index, other.Location.Index+1)
		}
	}
	record.Location = &location
	c.putCopy(record)
}

// startCopyWrite requires a fragment that is not in record.startedIndexes.
func (c *reportCopies) startCopyWrite(record *reportCopyRecord, round uint64) *schedule.Task {
	if record.Location == nil {
		c.assignLocation(record, round)
	}
	if record.startedIndexes == nil {
		record.startedIndexes = map[int]bool{}
	}
	index, mailbox := 0, c.deriveMailbox(*record.Location)
	for record.startedIndexes[index] {
		index++
	}
	record.startedIndexes[index] = true
	operation := onion.Operation{Kind: onion.OperationWrite, Address: mailbox.DeriveAddress(), Bucket: onion.BucketNone}
	operation.WriteID, operation.Body = mailbox.Seal(record.Fragments[index], 0, c.network.OnionLayout.RecordBodySize)
	return &schedule.Task{Slot: session.Slot{Operation: operation}, HandleResult: func(result *onion.Result) {
		if !slices.Contains(c.unstored, record) {
			return
		}
		if result.Kind != onion.ResultStored {
			if delete(record.startedIndexes, index); result.Kind == onion.ResultRefused {
				record.DueRound = c.drawDueRound(round)
			}
			return
		}
		if record.FirstRound == 0 || result.Round < record.FirstRound {
			record.FirstRound = result.Round
		}
		if record.storedCount++; record.storedCount == len(record.Fragments) {
			record.StoredRound = round
			c.unstored = slices.DeleteFunc(c.unstored, func(other *reportCopyRecord) bool { return other == record })
		}
		c.putCopy(record)
	}}
}

func (c *reportCopies) startCopyProbe(probe *reportCopyProbe, round uint64, importReport func(*reportRecord)) *schedule.Task {
	mailbox := c.deriveMailbox(probe.Location)
	probe.isInFlight = true
	return schedule.NewReadTask(mailbox.DeriveAddress(), probe.nextIndex, func(result *onion.Result) {
		if probe.isInFlight = false; result.Kind != onion.ResultRecords {
			return
		}
		for _, stored := range result.Records {
			if fragment, ok := mailbox.Open(stored.WriteID, stored.Body); ok {
				probe.fragments, probe.rounds = append(probe.fragments, fragment), roundRange{cmp.Or(probe.rounds.FirstRound, stored.Round), stored.Round}
			}
			probe.nextIndex = stored.Index + 1
		}
		if len(result.Records) == 0 || probe.nextIndex >= result.RecordCount {
			c.finishCopyProbe(probe, round, importReport)
		}
	})
}

// finishCopyProbe follows the last record of probe's mailbox.
func (c *reportCopies) finishCopyProbe(probe *reportCopyProbe, round uint64, importReport func(*reportRecord)) {
	if c.db.SaveRecord(&c.search); len(probe.fragments) == 0 {
		c.search.Probes = slices.DeleteFunc(c.search.Probes, func(other *reportCopyProbe) bool { return other == probe })
		return
	}
	byDigest := map[channel.Digest]*channel.Fragment{}
	for _, fragment := range probe.fragments {
		byDigest[fragment.ComputeDigest()] = &fragment
	}
	for _, head := range probe.fragments {
		if !head.IsHead {
			continue
		}
		envelope, _ := channel.Assemble(head, func(digest channel.Digest) *channel.Fragment { return byDigest[digest] })
		if report := new(reportRecord); len(envelope) > 0 && envelope[0] == reportCopyVersion && store.Decode(envelope[1:], report) == nil {
			importReport(report)
		}
	}
	location := probe.Location
	c.putCopy(&reportCopyRecord{
		ID: deriveIdentifier(store.Encode(location)), Fragments: probe.fragments, Location: &location, FirstRound: probe.rounds.FirstRound, StoredRound: probe.rounds.LastRound,
	})
	*probe = reportCopyProbe{Location: reportCopyLocation{location.Period, location.Index + 1, location.SeriesRound}, DueRound: c.drawDueRound(round)}
}
