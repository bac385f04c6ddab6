package summary

import (
	"math"
	"slices"
	"strings"
	"time"

	"hushmarket.example/hush/internal/bench/history"
	"hushmarket.example/hush/internal/bench/workload"
)

// never is the time of something that has not happened.
const never = time.Duration(math.MaxInt64)

// sliceState follows the members, messages and reports of one history file.
type sliceState struct {
	*totals
	origin time.Time
	// start is the file's time of the start of the first phase.
	start     time.Duration
	members   map[int]*member
	messages  map[uint64]*message
	reports   map[uint64]*report
	isSampled map[string]bool // by process name
	// hasFloodStages is false in the file of an earlier generator, whose verdicts have no Latency.
	hasFloodStages bool
	// transferStarts holds the unfinished transfers.
	transferStarts map[transferKey]time.Duration
	// indexTimes holds, by round, when the first index arrived. A decision itself arrives only with replies.
	indexTimes map[uint64]time.Duration
}

type member struct {
	presence    workload.Presence
	fingerprint string
	// connectedAt is the time of the first status after the start.
	connectedAt time.Duration
	// sendTimes has the time of each message from or to the member. FinishFile sorts it.
	sendTimes []time.Duration
	opens     []*open
}

// StartFile implements history.Visitor.
func (s *sliceState) StartFile(header history.Header) error {
	*s = sliceState{
		indexTimes:     map[uint64]time.Duration{},
		transferStarts: map[transferKey]time.Duration{},
		totals:         s.totals,
		origin:         header.Origin,
		start:          never,
		members:        map[int]*member{},
		messages:       map[uint64]*message{},
		reports:        map[uint64]*report{},
		isSampled:      map[string]bool{},
	}
	return s.addHeader(header)
}

func (s *sliceState) getMember(number int) *member {
	if s.members[number] == nil {
		s.members[number] = &member{connectedAt: never}
	}
	return s.members[number]
}

// AddEvent implements history.Visitor.
func (s *sliceState) AddEvent(event history.Event) {
	if event.Type == history.TypeStart {
		s.start, s.sliceStarts = event.Time, append(s.sliceStarts, s.origin.Add(event.Time))
	}
	event.Time -= s.start // Events of the set-up get very negative times.
	isAfterSetup := event.Time >= -time.Duration(s.workload.Warmup)
	switch event.Type {
	case history.TypeMember:
		member := s.getMember(event.Member)
		member.presence, member.fingerprint = event.Presence, event.Fingerprint
		s.Members[string(event.Presence)]++
	case history.TypeStatus:
		s.WasOverloaded = s.WasOverloaded || event.IsOverloaded
		if member := s.getMember(event.Member); isAfterSetup {
			member.connectedAt = min(member.connectedAt, event.Time)
		}
	case history.TypeSend:
		s.addSend(event)
	case history.TypeAttempt, history.TypeState, history.TypeRead:
		s.addMessageEvent(event)
	case history.TypeReport:
		s.reports[event.Report] = &report{kind: event.Kind, filedAt: event.Time, startedAt: never, answeredAt: never}
	case history.TypeVerdict:
		s.addVerdict(event)
	case history.TypeReceipt:
		if isAfterSetup {
			s.addReceipt(event)
		}
	case history.TypeOutcome:
		s.addOutcome(event)
	case history.TypePages:
		s.ReadOutcomes[event.State]++
	case history.TypeDecision:
		if isAfterSetup {
			s.addDecision(event)
		}
	case history.TypeIndex:
		s.indexTimes[event.Round] = event.Time
	case history.TypeFault:
		s.faults = append(s.faults, event)
	case history.TypeUsage:
		s.addUsage(event)
	case history.TypeReference:
		s.references = append(s.references, sample{event.Time, Latency(event.CPU)})
	case history.TypeOpen:
		s.addOpen(event)
	case history.TypeTransfer:
		s.addTransfer(event)
	case history.TypeOpenTraffic:
		s.openTraffic = append(s.openTraffic, event)
	case history.TypeUploadTraffic:
		s.uploadSize += event.Size
	case history.TypeAbsenceTraffic:
		s.absenceSize, s.absenceDuration = s.absenceSize+event.Size, s.absenceDuration+event.Latency
	case history.TypeTraffic:
		s.trafficBytes[string(s.getMember(event.Member).presence)] += event.Size
	}
}

func (s *sliceState) addReceipt(event history.Event) {
	s.addSample(Receipt, event.Time-event.Latency, event.Time)
	s.OnionsPerSecond += s.computeRate(event.Time, float64(event.SlotCount))
	if s.isMeasured(event.Time) && s.getMember(event.Member).presence == workload.PresenceForeground {
		s.foregroundReceiptCount++
		if event.IsIndexLate {
			s.lateIndexCount++
		}
	}
}

func (s *sliceState) addUsage(event history.Event) {
	usage := s.Roles[event.Kind]
	if name := strings.Join(event.Nodes, ","); !s.isSampled[name] {
		s.isSampled[name] = true
		usage.ProcessCount++
	}
	usage.Cores += s.computeRate(event.Time, event.CPU.Seconds())
	usage.PeakBytes = max(usage.PeakBytes, event.Size)
	s.Roles[event.Kind] = usage
}

// FinishFile implements history.Visitor.
func (s *sliceState) FinishFile() {
	for _, member := range s.members {
		slices.Sort(member.sendTimes)
	}
	for _, message := range s.messages {
		s.sampleMessage(message)
	}
	for _, member := range s.members {
		for _, open := range member.opens {
			s.sampleOpen(open)
		}
	}
	for key, start := range s.transferStarts {
		s.addSample(key.kind, start, never)
	}
	s.LongestGapSeconds = max(s.LongestGapSeconds, s.findLongestGap().Seconds())
	for _, report := range s.reports {
		s.sampleReport(report)
	}
}
