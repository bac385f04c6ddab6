package summary

import (
	"slices"
	"time"

	"hushmarket.example/hush/internal/bench/history"
	"hushmarket.example/hush/internal/bench/workload"
)

const (
	daysPerMonth     = 30
	bytesPerMegabyte = 1e6
)

// PhoneData describes the phones' IP bytes, both ways, in the opens that ended during the phases.
type PhoneData struct {
	OpenCount int `json:"open_count"`
	// KilobytesPerOpen and MegabytesPerHour are the least-squares line of an open's bytes over its length.
	KilobytesPerOpen float64 `json:"kb_per_open"`
	MegabytesPerHour float64 `json:"mb_per_hour"`
	// MonthlyMegabytes applies that line to 30 days of workload.OpensPerDay and workload.OpenTimePerDay, and adds
	// AbsenceMegabytes: the digests of the rest of those days, computed for the phones' absences in a production network.
	MonthlyMegabytes float64 `json:"monthly_mb"`
	AbsenceMegabytes float64 `json:"absence_mb"`
	// UploadMegabytes is 30 days of workload.UploadsPerDay, each of the run's mean size. MonthlyMegabytes includes it. It is 0 without photos.
	UploadMegabytes float64 `json:"upload_mb"`
}

// open is one use of a phone's app.
type open struct {
	start, end  time.Duration
	absenceKind workload.AbsenceKind
	// currentAt is when the last waiting message was read.
	currentAt time.Duration
	// newestMessages holds the last waiting message of each conversation.
	newestMessages map[conversation]waitingMessage
}

// conversation is a group, or else a direct chat with sender.
type conversation struct{ group, sender int }

type waitingMessage struct{ sentAt, readAt time.Duration }

func (s *sliceState) addOpen(event history.Event) {
	member := s.getMember(event.Member)
	member.opens = append(member.opens, &open{
		start: event.Time, end: event.Time + event.Latency, absenceKind: workload.AbsenceKind(event.Kind),
		newestMessages: map[conversation]waitingMessage{},
	})
	s.OpensPerSecond += s.computeRate(event.Time, 1)
}

func (m *member) isOpen(at time.Duration) bool {
	return slices.ContainsFunc(m.opens, func(o *open) bool { return o.start <= at && at < o.end })
}

// isOnlineThroughout requires a member who is not offline. A phone that is open at the end of the phases stays open.
func (m *member) isOnlineThroughout(from, to time.Duration) bool {
	return m.presence != workload.PresencePhone || slices.ContainsFunc(m.opens, func(o *open) bool { return o.start <= from && to <= o.end })
}

// addWaitingMessage adds a message to each open that started between its send and its read.
func (m *member) addWaitingMessage(sent *message, readAt time.Duration) {
	key := conversation{group: sent.group}
	if sent.group == 0 {
		key.sender = sent.sender
	}
	for _, o := range m.opens {
		if o.start <= sent.sentAt || readAt <= o.start {
			continue
		}
		o.currentAt = max(o.currentAt, readAt)
		if newest, isKnown := o.newestMessages[key]; !isKnown || newest.sentAt < sent.sentAt {
			o.newestMessages[key] = waitingMessage{sent.sentAt, readAt}
		}
	}
}

func (s *sliceState) sampleOpen(o *open) {
	if len(o.newestMessages) == 0 {
		return
	}
	addSample := func(name string, end time.Duration) {
		if end > o.end {
			end = never
		}
		s.addSample(name, o.start, end)
	}
	addSample(OpenToCurrent, o.currentAt)
	switch o.absenceKind {
	case workload.AbsenceNight:
		addSample(NightToCurrent, o.currentAt)
	case workload.AbsenceLong:
		var newestAt time.Duration
		for _, newest := range o.newestMessages {
			newestAt = max(newestAt, newest.readAt)
		}
		addSample(LongAbsenceToNewest, newestAt)
		addSample(LongAbsenceToCurrent, o.currentAt)
	}
}

// computePhoneData returns nil unless two opens of different lengths were measured.
func (t *totals) computePhoneData() *PhoneData {
	var meanSeconds, meanSize, variance, covariance float64
	for _, event := range t.openTraffic {
		meanSeconds += event.Latency.Seconds() / float64(len(t.openTraffic))
		meanSize += float64(event.Size) / float64(len(t.openTraffic))
	}
	for _, event := range t.openTraffic {
		deviation := event.Latency.Seconds() - meanSeconds
		variance += deviation * deviation
		covariance += deviation * (float64(event.Size) - meanSize)
	}
	if variance < 1 {
		return nil
	}
	bytesPerSecond := covariance / variance
	bytesPerOpen := meanSize - bytesPerSecond*meanSeconds
	data := &PhoneData{
		OpenCount: len(t.openTraffic), KilobytesPerOpen: bytesPerOpen / 1e3, MegabytesPerHour: bytesPerSecond * 3600 / bytesPerMegabyte,
	}
	if t.absenceDuration > 0 {
		absentSeconds := daysPerMonth * (24*time.Hour - workload.OpenTimePerDay).Seconds()
		data.AbsenceMegabytes = absentSeconds * float64(t.absenceSize) / t.absenceDuration.Seconds() / bytesPerMegabyte
	}
	if uploadCount := t.Transfers[history.TransferUpload+"/"+history.StageStarted]; uploadCount > 0 {
		data.UploadMegabytes = daysPerMonth * workload.UploadsPerDay * float64(t.uploadSize) / float64(uploadCount) / bytesPerMegabyte
	}
	dailyBytes := workload.OpensPerDay*bytesPerOpen + workload.OpenTimePerDay.Seconds()*bytesPerSecond
	data.MonthlyMegabytes = daysPerMonth*dailyBytes/bytesPerMegabyte + data.AbsenceMegabytes + data.UploadMegabytes
	return data
}
