package reports

import (
	"cmp"
	"slices"

	"hushmarket.example/hush/client/internal/account"
	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/environment"
	"hushmarket.example/hush/client/internal/schedule"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/client/internal/store"
	"hushmarket.example/hush/internal/base/random"
	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/crypto/symmetric"
	"hushmarket.example/hush/onion"
)

// The profile log holds no report: an entry that followed one would show the exit its reporter's bucket. Each submitted
// report is instead copied to a mailbox of its own, with no bucket and no hint. A day's backups have consecutive indexes,
// so a restored profile probes each day up to its first empty mailbox.
//
// That profile does not know the day's next index, and two backups in one mailbox would link their reports. So it begins
// a new series of indexes, which it enters in the profile log whether or not it makes a report.

const (
	labelReportBackup = "hush/v1/report/copy\x00"
	labelReportSeries = "hush/v1/report/copy-series\x00"
	// An envelope is version || schema.Report.
	reportBackupVersion = 1
)

type reportBackupLocation struct {
	Period channel.Period
	Index  uint64
	// SeriesRound is 0 for the first series of Period, and otherwise one of schema.Profile.ReportSeriesRounds.
	SeriesRound uint64 `cbor:",omitzero"`
}

func (l reportBackupLocation) isSameSeries(other reportBackupLocation) bool {
	return l.Period == other.Period && l.SeriesRound == other.SeriesRound
}

// listReportSeries returns the SeriesRound of each series of period, in ascending order.
func listReportSeries(p *schema.Profile, period channel.Period) []uint64 {
	seriesRounds := []uint64{0}
	for _, round := range p.ReportSeriesRounds {
		if period.FirstRound <= round && round <= period.LastRound {
			seriesRounds = append(seriesRounds, round)
		}
	}
	return seriesRounds
}

// Backup is kept while the mailbox retains the backup, to repeat it after a loss and to reserve its index.
type Backup struct {
	ID        schema.ID
	Fragments []channel.Fragment
	// Location is nil until the first write.
	Location *reportBackupLocation
	// FirstRound and StoredRound stored the first and the last fragment. DueRound is 0 unless a write was refused or lost.
	FirstRound, StoredRound, DueRound uint64

	// startedIndexes holds the fragments that are in flight, or among the storedCount that this run has stored.
	startedIndexes map[int]bool
	storedCount    int
}

func (r *Backup) GetKey() []byte { return schema.TableReportBackups.BuildKey(r.ID[:]) }

type ReportBackupProbe struct {
	Location reportBackupLocation
	DueRound uint64

	isInFlight bool
	nextIndex  uint64
	fragments  []channel.Fragment
	rounds     schema.RoundRange
}

// ReportSearchRecord holds one probe for each day that may have unread backups.
type ReportSearchRecord struct{ Probes []*ReportBackupProbe }

func (*ReportSearchRecord) GetKey() []byte {
	return schema.TableDocuments.BuildKey([]byte("report-search"))
}

// Backups writes the copies of this profile's reports, and reads those of the profile that it replaces.
type Backups struct {
	*environment.Environment

	Unstored []*Backup
	Search   ReportSearchRecord
	// isSearchRequested holds once the member has asked for a refresh during a search, whose probes then do not wait.
	isSearchRequested bool
	servedRound       uint64
	// seriesEndRound is the last round of the series that this run has begun, or 0.
	seriesEndRound uint64
}

func (c *Backups) loadReportBackups() {
	c.DB.LoadValue(c.Search.GetKey(), &c.Search)
	c.Unstored = slices.DeleteFunc(c.ListBackups(), func(record *Backup) bool { return record.StoredRound != 0 })
}

// ListBackups also deletes the expired backups. An unstored one is returned as it is in memory.
func (c *Backups) ListBackups() []*Backup {
	records := slices.Clone(c.Unstored)
	for _, record := range database.ListValues[Backup](&c.DB, schema.TableReportBackups.BuildKey()) {
		if record.StoredRound != 0 && c.Clock.IsExpired(record.StoredRound) {
			c.DB.Delete(record.GetKey())
		} else if !slices.ContainsFunc(c.Unstored, func(other *Backup) bool { return other.ID == record.ID }) {
			records = append(records, record)
		}
	}
	return records
}

func (c *Backups) putBackup(record *Backup) { c.DB.PutValue(record.GetKey(), record) }

func (c *Backups) deriveMailbox(location reportBackupLocation) channel.Mailbox {
	key := symmetric.ComputeMAC(c.Profile.Identity.Private[:], []byte(labelReportBackup), c.Network.ID[:], schema.EncodeUint64(location.Index))
	if location.SeriesRound != 0 {
		key = symmetric.ComputeMAC(key[:], []byte(labelReportSeries), schema.EncodeUint64(location.SeriesRound))
	}
	return channel.Mailbox{Key: key, Period: location.Period}
}

// enqueueBackup follows the first complete attempt of report.
func (c *Backups) enqueueBackup(report *schema.Report) {
	if c.Profile.HasLog {
		c.addBackup(report)
	}
}

func (c *Backups) addBackup(report *schema.Report) {
	envelope := append([]byte{reportBackupVersion}, store.Encode(report)...)
	record := &Backup{ID: schema.GenerateID(), Fragments: channel.Split(envelope, c.Network.OnionLayout.RecordBodySize, true)}
	c.Unstored = append(c.Unstored, record)
	c.putBackup(record)
}

// BackUpEarlierReports follows the opening of a profile, and queues a backup of each recent or open report of an earlier
// release. They are due at random times, so that the exit cannot link them, except for one in each run, which may be short.
func (t *Table) BackUpEarlierReports() {
	if !t.Profile.HasReportBackups {
		t.Profile.HasReportBackups = true
		t.DB.SaveRecord(&t.Profile)
		for _, report := range t.ListRecords() {
			if copied := *report; report.Submitted != nil && (!report.Answer.IsFinal() || !t.Clock.IsExpired(report.SubmittedRound)) {
				copied.Sending = nil
				t.backups.addBackup(&copied)
			}
		}
		for _, record := range t.backups.Unstored {
			record.DueRound = t.backups.drawDueRound(t.Clock.GetCurrentRound())
			t.backups.putBackup(record)
		}
	}
	if index := slices.IndexFunc(t.backups.Unstored, func(record *Backup) bool { return record.Location == nil }); index >= 0 &&
		!t.backups.HasDueBackup() {
		t.backups.Unstored[index].DueRound = 0
	}
}

// RetransmitLostBackups writes each backup that lost may include again, at a random time, so that the exit cannot link them.
func (c *Backups) RetransmitLostBackups(lost schema.RoundRange) {
	for _, record := range c.ListBackups() {
		if record.FirstRound == 0 || record.FirstRound > lost.LastRound || record.StoredRound != 0 && record.StoredRound < lost.FirstRound {
			continue
		}
		// A write in flight still refers to record, and its result is ignored.
		repeated := &Backup{
			ID: record.ID, Fragments: record.Fragments, Location: record.Location, DueRound: c.drawDueRound(c.Clock.GetCurrentRound()),
		}
		c.Unstored = append(slices.DeleteFunc(c.Unstored, func(other *Backup) bool { return other == record }), repeated)
		c.putBackup(repeated)
	}
}

// BeginSeries takes each round of a replay. It begins a series unless this run has one for that day.
func (c *Backups) BeginSeries(round uint64) {
	if round > c.seriesEndRound {
		c.seriesEndRound = channel.FindPeriod(c.Network, round, true).LastRound
		c.Account.WriteChoice(account.Key{Kind: account.KindReportSeries, ChangeID: round}, true)
	}
}

// BeginSearch schedules the probes for the backups that were located from firstRound to lastRound.
func (c *Backups) BeginSearch(firstRound, lastRound uint64) {
	for round := max(firstRound, c.Clock.GetFirstLiveRound(lastRound)); round <= lastRound; {
		period := channel.FindPeriod(c.Network, round, true)
		for _, seriesRound := range listReportSeries(&c.Profile, period) {
			location := reportBackupLocation{Period: period, SeriesRound: seriesRound}
			c.Search.Probes = slices.DeleteFunc(c.Search.Probes, func(probe *ReportBackupProbe) bool {
				return probe.Location.isSameSeries(location)
			})
			c.Search.Probes = append(c.Search.Probes, &ReportBackupProbe{Location: location, DueRound: c.drawDueRound(lastRound)})
		}
		round = period.LastRound + 1
	}
	c.DB.SaveRecord(&c.Search)
}

func (c *Backups) drawDueRound(round uint64) uint64 {
	return round + 1 + random.N(c.Network.CountRoundsCeil(MaxProbeInterval))
}

// checkDueRound reports whether round has reached *dueRound. It first postpones one that passed while the client was offline.
func (c *Backups) checkDueRound(dueRound *uint64, round uint64) bool {
	if spread := c.Network.CountRoundsCeil(LateProbeSpread); *dueRound != 0 && round > *dueRound+spread {
		*dueRound = round + random.N(spread)
	}
	return round >= *dueRound
}

// IsSearching reports whether the profile may lack reports that it can still recover.
func (c *Backups) IsSearching() bool { return c.Profile.Replay != nil || len(c.Search.Probes) > 0 }

// HasDueBackup reports whether a backup waits only for slots.
func (c *Backups) HasDueBackup() bool {
	return slices.ContainsFunc(c.Unstored, func(record *Backup) bool { return record.DueRound == 0 })
}

// appendBackupFlow passes each report that a probe finds to importReport.
func (c *Backups) appendBackupFlow(flows []schedule.Flow, round uint64, importReport func(*schema.Report)) []schedule.Flow {
	isCopyDue := func(record *Backup) bool { return c.checkDueRound(&record.DueRound, round) }
	isProbeDue := func(probe *ReportBackupProbe) bool {
		return !probe.isInFlight && (c.isSearchRequested || c.checkDueRound(&probe.DueRound, round))
	}
	if !slices.ContainsFunc(c.Unstored, isCopyDue) && !slices.ContainsFunc(c.Search.Probes, isProbeDue) {
		return flows
	}
	return append(flows, schedule.Flow{
		Operations: schedule.OperationsMixed, IsBulk: true, ServedRound: &c.servedRound, StartTask: func(plan *schedule.Plan) *schedule.Task {
			for _, record := range c.Unstored {
				if plan.AcceptsWrites() && len(record.startedIndexes) < len(record.Fragments) && isCopyDue(record) {
					return c.startBackupWrite(record, round)
				}
			}
			if index := slices.IndexFunc(c.Search.Probes, isProbeDue); index >= 0 && plan.AcceptsReads {
				return c.startBackupProbe(c.Search.Probes[index], round, importReport)
			}
			return nil
		},
	})
}

func (c *Backups) assignLocation(record *Backup, round uint64) {
	location := reportBackupLocation{Period: channel.FindPeriod(c.Network, round, true)}
	location.SeriesRound = slices.Max(listReportSeries(&c.Profile, location.Period))
	for _, other := range c.ListBackups() {
		if other.Location != nil && other.Location.isSameSeries(location) {
			location.Index = max(location.Index, other.Location.Index+1)
		}
	}
	record.Location = &location
	c.putBackup(record)
}

// startBackupWrite requires a fragment that is not in record.startedIndexes.
func (c *Backups) startBackupWrite(record *Backup, round uint64) *schedule.Task {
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
	operation.WriteID, operation.Body = mailbox.Seal(record.Fragments[index], 0, c.Network.OnionLayout.RecordBodySize)
	return &schedule.Task{Slot: session.Slot{Operation: operation}, HandleResult: func(result *onion.Result) {
		if !slices.Contains(c.Unstored, record) {
			return
		}
		if result.Kind != onion.ResultStored {
			delete(record.startedIndexes, index)
			if result.Kind == onion.ResultRefused {
				record.DueRound = c.drawDueRound(round)
			}
			return
		}
		if record.FirstRound == 0 || result.Round < record.FirstRound {
			record.FirstRound = result.Round
		}
		record.storedCount++
		if record.storedCount == len(record.Fragments) {
			record.StoredRound = round
			c.Unstored = slices.DeleteFunc(c.Unstored, func(other *Backup) bool { return other == record })
		}
		c.putBackup(record)
	}}
}

func (c *Backups) startBackupProbe(probe *ReportBackupProbe, round uint64, importReport func(*schema.Report)) *schedule.Task {
	mailbox := c.deriveMailbox(probe.Location)
	probe.isInFlight = true
	return schedule.NewReadTask(mailbox.DeriveAddress(), probe.nextIndex, func(result *onion.Result) {
		probe.isInFlight = false
		if result.Kind != onion.ResultRecords {
			return
		}
		for _, stored := range result.Records {
			if fragment, ok := mailbox.Open(stored.WriteID, stored.Body); ok {
				probe.fragments, probe.rounds = append(probe.fragments, fragment), schema.RoundRange{
					FirstRound: cmp.Or(probe.rounds.FirstRound, stored.Round), LastRound: stored.Round,
				}
			}
			probe.nextIndex = stored.Index + 1
		}
		if len(result.Records) == 0 || probe.nextIndex >= result.RecordCount {
			c.finishBackupProbe(probe, round, importReport)
		}
	})
}

// finishBackupProbe follows the last record of probe's mailbox.
func (c *Backups) finishBackupProbe(probe *ReportBackupProbe, round uint64, importReport func(*schema.Report)) {
	c.DB.SaveRecord(&c.Search)
	if len(probe.fragments) == 0 {
		c.Search.Probes = slices.DeleteFunc(c.Search.Probes, func(other *ReportBackupProbe) bool { return other == probe })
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
		if report := new(schema.Report); len(envelope) > 0 && envelope[0] == reportBackupVersion && store.Decode(envelope[1:], report) == nil {
			importReport(report)
		}
	}
	location := probe.Location
	c.putBackup(&Backup{
		ID: schema.DeriveID(store.Encode(location)), Fragments: probe.fragments, Location: &location, FirstRound: probe.rounds.FirstRound,
		StoredRound: probe.rounds.LastRound,
	})
	*probe = ReportBackupProbe{
		Location: reportBackupLocation{location.Period, location.Index + 1, location.SeriesRound}, DueRound: c.drawDueRound(round),
	}
}
