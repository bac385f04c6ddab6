package slots

import (
	"encoding/binary"
	"maps"
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/component/links"
	"hushmarket.example/hush/client/internal/component/readers"
	"hushmarket.example/hush/client/internal/component/readpolicy"
	"hushmarket.example/hush/client/internal/component/receive"
	"hushmarket.example/hush/client/internal/component/requests"
	"hushmarket.example/hush/client/internal/component/verifier"
	"hushmarket.example/hush/client/internal/environment"
	"hushmarket.example/hush/client/internal/payloads"
	"hushmarket.example/hush/client/internal/schedule"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/base/random"
	"hushmarket.example/hush/internal/crypto/symmetric"
	"hushmarket.example/hush/onion"
)

// Holders of a link can write faster than its owner reads. So a requester who finds the mailbox crowded writes
// reminders to a second one, and an owner with a backlog reads that at random indexes. A flooder can only dilute
// the reminders by its share of the writes. Each is franked, and leads the owner to its member's request.

const (
	labelReminderChannel = "hush/v1/link/reminder-channel\x00"
	labelReminder        = "hush/v1/link/reminder\x00"
	reminderVersion      = 1
	ReminderCount        = 192
	// While reminders arrive or a search runs, the backlog has a turn in backlogTurnRounds.
	backlogTurnRounds = 8
	// The backlog is a flood unless each yieldWindowRecords of its records hold minRequestYield accepted requests.
	yieldWindowRecords, minRequestYield = 32, 8
	// A search reads at most maxSearchLength records. The others bound the searches of one link.
	maxSearchLength, maxSearchCount, maxSearchedMemberCount = 512, 16, 4096
)

// reminder is sealed to the link's key. The fields are encoded in order, big-endian.
type reminder struct {
	Version   uint8
	MemberKey [32]byte
	Seed      franking.Seed
	// The request's fragments are from FirstRound to LastRound, and precede index RecordCount.
	FirstRound, LastRound, RecordCount uint64
}

// reminderSampler is the owner's state for one link. None of it is stored.
type reminderSampler struct {
	mailboxes map[channel.Period]*reminderSamples
	// isSearched holds the member keys whose reminder has started a search.
	isSearched map[[32]byte]bool
	// growthRound is the newest round in which a sample showed more reminders.
	growthRound uint64
	searches    []*requestSearch
	servedRound uint64
	// yield is the progress through the backlog at the start of the current window.
	yield backlogYield
}

// backlogYield compares the records that a link's reader has consumed with the requests that those held.
type backlogYield struct {
	period       channel.Period
	nextIndex    uint64
	requestCount int
	// isFlood is the result for the previous window.
	isFlood bool
}

// advance starts the next window if cursor, the reader's first, has completed the current one.
func (y *backlogYield) advance(cursor *channel.Cursor, requestCount int) {
	switch recordCount := cursor.NextIndex - y.nextIndex; {
	case cursor.Period != y.period || cursor.NextIndex < y.nextIndex:
	case recordCount < yieldWindowRecords:
		return
	default:
		y.isFlood = uint64(requestCount-y.requestCount)*yieldWindowRecords < recordCount*minRequestYield
	}
	y.period, y.nextIndex, y.requestCount = cursor.Period, cursor.NextIndex, requestCount
}

// requestSearch reads a link's mailbox backward from a reminder's RecordCount.
type requestSearch struct {
	reminder
	// indexes holds those that remain to be read, in order.
	indexes       []uint64
	inFlightCount int
	servedRound   uint64
}

func DeriveReminderKey(linkKey channel.Key) channel.Key {
	return symmetric.ComputeMAC(linkKey[:], []byte(labelReminderChannel))
}

// linkReminders finds the requests of other members in the flooded mailbox of a link.
type linkReminders struct {
	*environment.Environment
	requests   *requests.Table
	verifier   *verifier.Verifier
	readers    *readers.Table
	links      *links.Table
	groupOrder *readpolicy.GroupOrder
	readPolicy *readpolicy.Policy
	assembler  *receive.EnvelopeAssembler

	// samplers has an entry for each link with a long backlog.
	samplers map[schema.ID]*reminderSampler
}

// appendReminderFlows appends the flows that find requests ahead of the backlog of r, a link's reader.
func (l *linkReminders) appendReminderFlows(flows []schedule.Flow, r *readers.Reader) []schedule.Flow {
	link := l.links.ByID[r.OwnerID]
	crowded := slices.DeleteFunc(slices.Clone(r.Cursors), func(cursor *channel.Cursor) bool {
		return cursor.CountPending() <= readers.CrowdedRecordCount
	})
	if len(crowded) == 0 || l.readPolicy.AwaitsLog(r) {
		delete(l.samplers, link.ID)
		return flows
	}
	if l.samplers[link.ID] == nil {
		if l.samplers == nil {
			l.samplers = map[schema.ID]*reminderSampler{}
		}
		maps.DeleteFunc(l.samplers, func(id schema.ID, _ *reminderSampler) bool { return l.links.ByID[id] == nil })
		l.samplers[link.ID] = &reminderSampler{mailboxes: map[channel.Period]*reminderSamples{}, isSearched: map[[32]byte]bool{}}
	}
	sampler := l.samplers[link.ID]
	// A crowd of real requests is read fastest in order, and each member's quota bounds how long a flooder can imitate one.
	if sampler.yield.advance(r.Cursors[0], link.RequestCount); !sampler.yield.isFlood {
		return flows
	}
	sampler.searches = slices.DeleteFunc(sampler.searches, func(search *requestSearch) bool {
		return len(search.indexes)+search.inFlightCount == 0 || l.requests.HasStoredRequest(search.MemberKey)
	})
	maps.DeleteFunc(sampler.mailboxes, func(period channel.Period, _ *reminderSamples) bool {
		return period.FirstRound < crowded[0].Period.FirstRound
	})
	for _, search := range sampler.searches {
		flows = append(flows, schedule.Flow{
			Operations: schedule.OperationsRead, IsBulk: true, ServedRound: &search.servedRound, StartTask: func(*schedule.Plan) *schedule.Task {
				return l.startSearchRead(r, search)
			},
		})
	}
	return append(flows, schedule.Flow{
		Operations: schedule.OperationsRead, IsBulk: true, ServedRound: &sampler.servedRound, StartTask: func(*schedule.Plan) *schedule.Task {
			return l.startSample(link, sampler, channel.Mailbox{Key: DeriveReminderKey(r.Key), Period: crowded[random.N(len(crowded))].Period})
		},
	})
}

// yieldsToReminders reports whether r, a link's reader, has no turn in the round that is being filled.
func (l *linkReminders) yieldsToReminders(r *readers.Reader) bool {
	sampler, round := l.samplers[r.OwnerID], l.Clock.FilledRound
	return sampler != nil && sampler.yield.isFlood && r.FindUncrowdedCursor() == nil && round < r.ServedRound+backlogTurnRounds &&
		(len(sampler.searches) > 0 || round < sampler.growthRound+backlogTurnRounds)
}

func (l *linkReminders) startSample(link *schema.Link, sampler *reminderSampler, mailbox channel.Mailbox) *schedule.Task {
	samples := sampler.mailboxes[mailbox.Period]
	if samples == nil {
		samples = &reminderSamples{}
		sampler.mailboxes[mailbox.Period] = samples
	}
	return schedule.NewReadTask(mailbox.DeriveAddress(), samples.chooseIndex(), func(result *onion.Result) {
		if result.Kind == onion.ResultRecords && result.RecordCount > samples.recordCount {
			samples.recordCount, sampler.growthRound = result.RecordCount, l.Clock.FilledRound
		}
		for _, stored := range result.Records {
			if received, ok := l.openReminder(link, mailbox, stored); ok && !l.requests.HasStoredRequest(received.MemberKey) {
				sampler.addSearch(received)
			}
		}
	})
}

// openReminder fails unless the record's trailer shows that the reminder's member, who is not blocked, wrote it.
func (l *linkReminders) openReminder(link *schema.Link, mailbox channel.Mailbox, stored onion.Record) (received reminder, ok bool) {
	fragment, _ := mailbox.Open(stored.WriteID, stored.Body)
	plaintext, err := payloads.OpenSealed(link.SealingKey, labelReminder, fragment.Data)
	if _, decodeErr := binary.Decode(plaintext, binary.BigEndian, &received); err != nil || decodeErr != nil ||
		received.Version != reminderVersion || l.Profile.IsBlocked(received.MemberKey) {
		return received, false
	}
	_, ok = l.verifier.VerifyTrailer(stored.Round, received.Seed,
		payloads.NewContentPayload(franking.Content{Kind: franking.KindControl}).Content, stored.Trailer, received.MemberKey)
	return received, ok
}

func (s *reminderSampler) addSearch(received reminder) {
	if s.isSearched[received.MemberKey] || len(s.searches) == maxSearchCount || len(s.isSearched) == maxSearchedMemberCount {
		return
	}
	search := &requestSearch{reminder: received}
	for offset := range min(received.RecordCount, maxSearchLength) {
		search.indexes = append(search.indexes, received.RecordCount-1-offset)
	}
	s.searches, s.isSearched[received.MemberKey] = append(s.searches, search), true
}

// startSearchRead passes a record to ReceiveRecord ahead of its turn. In its turn it is then a duplicate.
func (l *linkReminders) startSearchRead(r *readers.Reader, search *requestSearch) *schedule.Task {
	if len(search.indexes) == 0 {
		return nil
	}
	search.inFlightCount++
	index, mailbox := search.indexes[0], r.BuildMailbox(channel.FindPeriod(l.Network, search.LastRound, true))
	search.indexes = search.indexes[1:]
	return schedule.NewReadTask(mailbox.DeriveAddress(), index, func(result *onion.Result) {
		search.inFlightCount--
		isEarly := len(result.Records) > 0 && (result.Records[0].Round > l.Clock.IndexRound ||
			l.readers.FindReader(r.OwnerID, r.Key) == r && l.groupOrder.AwaitsGroupChannel(r, result.Records[0].Round))
		switch {
		case result.Kind != onion.ResultRecords || isEarly:
			search.indexes = slices.Insert(search.indexes, 0, index)
		case len(result.Records) == 0 || result.Records[0].Round < max(search.FirstRound, mailbox.Period.FirstRound):
			search.indexes = slices.DeleteFunc(search.indexes, func(other uint64) bool { return other < index })
		case result.Records[0].Round <= search.LastRound && l.readers.FindReader(r.OwnerID, r.Key) == r:
			l.assembler.ReceiveRecord(r, mailbox, &result.Records[0])
		}
	})
}
