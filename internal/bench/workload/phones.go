package workload

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"hushmarket.example/hush/internal/bench/wan"
)

const (
	// OpensPerDay and OpenTimePerDay describe the mean member, whose month the summary computes.
	OpensPerDay    = 22
	OpenTimePerDay = 40 * time.Minute
	// UploadsPerDay are 2 cover uploads, and a photo in 8% of the 55 sends that make 150 deliveries.
	UploadsPerDay = 6.4

	// minOpenDuration is the shortest open, and how long both members stay after a message between open phones.
	minOpenDuration = 10 * time.Second
	// A backlog is written at up to maxBacklogRate messages per second, and ends backlogLead before its open.
	maxBacklogRate = 6
	backlogLead    = 5 * time.Second
	// These are the standard deviations of the logarithms of an open's length and of an absence.
	openSigma, absenceSigma = 1.2, 1.0
	// Messages arrive in bursts of geometric length, each in one conversation.
	meanPostBurst, meanDirectBurst = 4, 2
	// groupWriterCount foreground members share each group with one phone.
	groupWriterCount = 2
	maxDrawCount     = 1000
)

// Phones describes further members, on client.DataLow, who open and close the app. A run is too short for their absences.
// So a phone is closed only for Gap, in which the foreground members write the backlog of the whole absence, and its
// session is then told how long that absence was. docs/benchmarking.md lists what this leaves out.
type Phones struct {
	Count int `toml:"count"`
	// Each phone first opens within FirstOpenSpread from FirstOpenAt, or once its backlog is written.
	FirstOpenAt     Duration `toml:"first_open_at"`
	FirstOpenSpread Duration `toml:"first_open_spread"`
	// MeanOpen is the mean of the lognormal length of an open. If it is 0, a phone opens once and stays.
	MeanOpen Duration `toml:"mean_open"`
	// Gap is the least time between two opens of a phone.
	Gap Duration `toml:"gap"`
	// An absence lasts Night with probability NightShare, and is otherwise lognormal with the mean MeanAbsence.
	MeanAbsence Duration `toml:"mean_absence"`
	Night       Duration `toml:"night"`
	NightShare  float64  `toml:"night_share"`
	// DeliveriesPerDay is the mean rate at which a backlog grows. Each phone's rate is lognormal, with ActivitySigma.
	DeliveriesPerDay float64 `toml:"deliveries_per_day"`
	ActivitySigma    float64 `toml:"activity_sigma"`
	// PostShare of a phone's deliveries are posts in its Groups. Its Contacts are foreground members.
	PostShare float64 `toml:"post_share"`
	Groups    int     `toml:"groups"`
	Contacts  int     `toml:"contacts"`
	// CohortSize, if not 0, is the number of phones that share their groups, their activity and their absence. They open once and
	// stay, their backlogs are written in the warm-up, and they write the phases' posts themselves.
	CohortSize int `toml:"cohort_size"`
	// DeliveryShare is the share of each phase's rate that goes to open phones. Its direct messages come from other open phones.
	DeliveryShare float64 `toml:"delivery_share"`
	// FreezeShare of the opens end without notice: the phone's packets stop, and the entry sees no close.
	FreezeShare float64 `toml:"freeze_share"`
	// In AddressChangeShare of the opens, the phone loses its address, and must notice that and connect from another.
	AddressChangeShare float64 `toml:"address_change_share"`
	// UsesWebSocket gives the phones' emulated links the WebSocket and the outer TLS of the web app.
	UsesWebSocket bool `toml:"websocket"`
	// LongAbsenceCount of the phones open once, after LongAbsence, to LongBacklog messages, and stay.
	LongAbsenceCount int      `toml:"long_absence_count"`
	LongAbsence      Duration `toml:"long_absence"`
	LongBacklog      int      `toml:"long_backlog"`
}

func newDefaultPhones() Phones {
	return Phones{
		Gap: Duration(30 * time.Second), MeanAbsence: Duration(time.Hour), Night: Duration(8 * time.Hour),
		ActivitySigma: 1, PostShare: 0.7, Groups: 5, Contacts: 8, LongAbsence: Duration(7 * 24 * time.Hour), LongBacklog: 1200,
	}
}

func (p Phones) validate(requireRange func(key string, value, minimum, maximum float64)) {
	const maxCount, maxSeconds = 1_000_000, 30 * 86_400
	requireRange("phones.count", float64(p.Count), 0, maxCount)
	requireRange("phones.long_absence_count", float64(p.LongAbsenceCount), 0, float64(p.Count))
	requireRange("phones.long_backlog", float64(p.LongBacklog), 0, maxCount)
	requireRange("phones.deliveries_per_day", p.DeliveriesPerDay, 0, 10_000)
	requireRange("phones.activity_sigma", p.ActivitySigma, 0, 2)
	requireRange("phones.groups", float64(p.Groups), 1, 100)
	requireRange("phones.contacts", float64(p.Contacts), 1, 100)
	if p.CohortSize != 0 {
		requireRange("phones.cohort_size", float64(p.CohortSize), 2, 100)
		requireRange("with phones.cohort_size, phones.mean_open in seconds", time.Duration(p.MeanOpen).Seconds(), 0, 0)
		requireRange("with phones.cohort_size, phones.long_absence_count", float64(p.LongAbsenceCount), 0, 0)
	}
	for key, share := range map[string]float64{
		"night_share": p.NightShare, "post_share": p.PostShare, "delivery_share": p.DeliveryShare,
		"freeze_share": p.FreezeShare, "address_change_share": p.AddressChangeShare,
	} {
		requireRange("phones."+key, share, 0, 1)
	}
	for key, duration := range map[string]Duration{
		"first_open_at": p.FirstOpenAt, "first_open_spread": p.FirstOpenSpread, "mean_open": p.MeanOpen, "gap": p.Gap,
		"mean_absence": p.MeanAbsence, "night": p.Night, "long_absence": p.LongAbsence,
	} {
		requireRange("phones."+key+" in seconds", time.Duration(duration).Seconds(), 0, maxSeconds)
	}
}

// AbsenceKind classifies the absence before an open.
type AbsenceKind string

// AbsenceLong is Phones.LongAbsence.
const (
	AbsenceShort AbsenceKind = "short"
	AbsenceNight AbsenceKind = "night"
	AbsenceLong  AbsenceKind = "long"
)

// Forever is the Duration of an open that lasts until the run ends.
const Forever = 1000 * time.Hour

// Open is one use of the app. At is measured from the start of the first phase.
type Open struct {
	At, Duration time.Duration
	Absence      time.Duration
	AbsenceKind  AbsenceKind
	EndsFrozen   bool
	// AddressChangeAt is measured from At, and is 0 if the address stays.
	AddressChangeAt time.Duration
	// AddressNumber and the next number are the open's arguments of wan.GetPhoneAddress.
	AddressNumber int
}

// phone holds the distributions of one phone's messages.
type phone struct {
	member   int
	activity float64
	// contacts holds members, and groups indexes in Plan.Groups or NoGroup. A group is made at its first post.
	contacts, groups []int
	// cohort holds the members who share groups, this one included. It is nil without Phones.CohortSize.
	cohort []int
}

func drawLognormal(random *rand.Rand, mean, sigma float64) float64 {
	return mean * math.Exp(sigma*random.NormFloat64()-sigma*sigma/2)
}

func (p *planner) drawTime(start, end time.Duration) time.Duration {
	return start + time.Duration(p.random.Float64()*float64(end-start))
}

// addPhones appends the phones to Plan.Members, and adds their opens and messages.
func (p *planner) addPhones() error {
	settings := p.Workload.Phones
	if settings.Count == 0 {
		return nil
	}
	p.Opens = map[int][]Open{}
	var receivers Distribution[*phone]
	for index, count := 0, p.Slice.CountShare(settings.Count); index < count; index += max(settings.CohortSize, 1) {
		template := phone{activity: drawLognormal(p.random, 1, settings.ActivitySigma), groups: slices.Repeat([]int{NoGroup}, settings.Groups)}
		if settings.CohortSize > 0 {
			p.addCohort(template, min(settings.CohortSize, count-index), &receivers)
		} else {
			p.addOpens(p.addPhone(template, &receivers), index < p.Slice.CountShare(settings.LongAbsenceCount))
		}
	}
	if addressCount := 2 * p.Slice.ComputeNumber(p.openCount); p.Workload.Network.Sites > 0 && addressCount > wan.MaxPhoneAddressCount {
		return fmt.Errorf("the phones' opens need %d emulated addresses, expected at most %d", addressCount, wan.MaxPhoneAddressCount)
	}
	var start time.Duration
	for _, phase := range p.Workload.Phases {
		end := start + time.Duration(phase.Duration)
		for at := range DrawArrivals(p.random, phase.Rate*settings.DeliveryShare/float64(p.Slice.Count), start, end) {
			p.addMessageToOpenPhone(at, &receivers)
		}
		start = end
	}
	p.addPhotos()
	return nil
}

// addPhone appends a copy of template, with contacts of its own, to Plan.Members and to receivers.
func (p *planner) addPhone(template phone, receivers *Distribution[*phone]) *phone {
	template.member, p.Members = len(p.Members), append(p.Members, PresencePhone)
	for range p.Workload.Phones.Contacts {
		template.contacts = append(template.contacts, p.random.IntN(len(p.senderWeights)))
	}
	receivers.AddValue(&template, template.activity)
	return &template
}

func (p *planner) appendOpen(member int, open Open) {
	open.AddressNumber = 2 * (p.Slice.ComputeNumber(p.openCount) - 1)
	p.Opens[member], p.openCount = append(p.Opens[member], open), p.openCount+1
}

// drawFirstOpenTime ignores the time that the backlog needs.
func (p *planner) drawFirstOpenTime() time.Duration {
	settings := p.Workload.Phones
	return p.drawTime(time.Duration(settings.FirstOpenAt), time.Duration(settings.FirstOpenAt+settings.FirstOpenSpread))
}

func (p *planner) addOpens(owner *phone, hasLongAbsence bool) {
	settings := p.Workload.Phones
	closedAt := -time.Duration(p.Workload.Warmup)
	at := p.drawFirstOpenTime()
	for {
		open, backlog := p.drawOpen(owner, hasLongAbsence)
		open.At = max(at, closedAt+time.Duration(len(backlog))*time.Second/maxBacklogRate+backlogLead)
		if open.At >= p.Workload.SumDurations() {
			return
		}
		for _, conversation := range backlog {
			p.addMessageToPhone(p.drawTime(closedAt, open.At-backlogLead), owner, conversation)
		}
		p.appendOpen(owner.member, open)
		closedAt = open.At + open.Duration
		at = closedAt + time.Duration(settings.Gap)
	}
}

// drawOpen returns an open without its time, and the conversation of each waiting message.
func (p *planner) drawOpen(owner *phone, hasLongAbsence bool) (open Open, backlog []int) {
	settings := p.Workload.Phones
	if hasLongAbsence {
		for range settings.LongBacklog {
			backlog = append(backlog, p.drawConversation(p.random.Float64() < settings.PostShare))
		}
		return Open{Duration: Forever, Absence: time.Duration(settings.LongAbsence), AbsenceKind: AbsenceLong}, backlog
	}
	open.Duration = Forever
	open.Absence, open.AbsenceKind = settings.DrawAbsence(p.random)
	if settings.MeanOpen > 0 {
		open.Duration = settings.DrawOpenDuration(p.random)
		open.EndsFrozen = p.random.Float64() < settings.FreezeShare
		if p.random.Float64() < settings.AddressChangeShare {
			open.AddressChangeAt = p.drawTime(1, open.Duration)
		}
	}
	return open, append(p.drawBacklog(owner, open.Absence, true), p.drawBacklog(owner, open.Absence, false)...)
}

// drawBacklog returns the conversation of each post, or of each direct message, that owner gets in absence.
func (p *planner) drawBacklog(owner *phone, absence time.Duration, isPost bool) (backlog []int) {
	settings := p.Workload.Phones
	deliveryRate := settings.DeliveriesPerDay * owner.activity / (24 * time.Hour).Seconds()
	share, meanLength := 1-settings.PostShare, float64(meanDirectBurst)
	if isPost {
		share, meanLength = settings.PostShare, meanPostBurst
	}
	for range DrawArrivals(p.random, deliveryRate*share/meanLength, 0, absence) {
		conversation := p.drawConversation(isPost)
		for backlog = append(backlog, conversation); p.random.Float64() > 1/meanLength; {
			backlog = append(backlog, conversation)
		}
	}
	return backlog
}

// drawConversation returns an index in the concatenation of a phone's groups and contacts.
func (p *planner) drawConversation(isPost bool) int {
	if isPost {
		return p.random.IntN(p.Workload.Phones.Groups)
	}
	return p.Workload.Phones.Groups + p.random.IntN(p.Workload.Phones.Contacts)
}

// addMessageToPhone adds a message from a foreground member, which nobody reports.
func (p *planner) addMessageToPhone(at time.Duration, recipient *phone, conversation int) {
	if conversation >= len(recipient.groups) {
		p.addContactSend(at, recipient.contacts[conversation-len(recipient.groups)], recipient.member)
	} else if recipient.cohort != nil {
		group := p.findCohortGroup(recipient, conversation)
		p.addSend(Send{At: at, Sender: p.Groups[group][0], Recipient: recipient.member, Group: group})
	} else {
		if recipient.groups[conversation] == NoGroup {
			recipient.groups[conversation] = len(p.Groups)
			writers := p.random.Perm(len(p.senderWeights))[:groupWriterCount]
			p.Groups = append(p.Groups, slices.Concat(writers, []int{recipient.member}))
		}
		group := recipient.groups[conversation]
		p.addSend(Send{At: at, Sender: p.Groups[group][p.random.IntN(groupWriterCount)], Recipient: recipient.member, Group: group})
	}
	p.Sends[len(p.Sends)-1].IsReported = false
}

// addMessageToOpenPhone adds nothing if too few phones are open.
func (p *planner) addMessageToOpenPhone(at time.Duration, phones *Distribution[*phone]) {
	drawOpenPhone := func(excluded *phone) *phone {
		for range maxDrawCount {
			drawn := phones.DrawValue(p.random)
			if drawn != excluded && slices.ContainsFunc(p.Opens[drawn.member], func(open Open) bool {
				return open.At <= at && at+minOpenDuration <= open.At+open.Duration
			}) {
				return drawn
			}
		}
		return nil
	}
	recipient := drawOpenPhone(nil)
	switch sender := drawOpenPhone(recipient); {
	case recipient == nil || sender == nil:
	case p.random.Float64() >= p.Workload.Phones.PostShare:
		p.addContactSend(at, sender.member, recipient.member)
	case sender.cohort != nil:
		p.addCohortDelivery(at, sender)
	default:
		p.addMessageToPhone(at, recipient, p.drawConversation(true))
	}
}
