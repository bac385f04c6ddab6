package client

import (
	"bytes"
	"crypto/ed25519"
	"slices"
	"time"

	"hushmarket.example/hush/client/internal/store"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/franking/frankingtest"
	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/crypto/sealbox"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/reportwire"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

// tester is the part that testing.T and rapid.T have in common.
type tester interface {
	Helper()
	Fatalf(format string, arguments ...any)
}

// simulation replaces the session and the servers with a sequential model. Franking is real.
type simulation struct {
	t             tester
	network       *directory.Network
	identityKeys  map[directory.Operator]ed25519.PrivateKey
	chain         *frankingtest.Chain
	moderationKey sealbox.KeyPair
	keys          *directory.Directory
	shared        *session.Shared

	// round is the newest decided round.
	round     uint64
	members   []*member
	mailboxes map[[32]byte][]onion.Record
	hints     map[uint32][]session.RoundHints
	writes    []announcedWrite
	// losses holds the accepted losses that the indexes announce.
	losses []*hushpb.AcceptedLoss
	// indexOffset is added to the position of each new record, as a shard does after an accepted loss.
	indexOffset uint64
	// intake holds the complete reports.
	intake []receivedReport

	// front is nil unless the members use live reads.
	front *simulatedFront
	// chunkStore is nil unless the members send files.
	chunkStore *simulatedChunkStore

	// isStorageFull makes the mailboxes refuse every new record.
	isStorageFull bool

	// chooseFault and alterSlot may be nil.
	chooseFault func(*member) fault
	alterSlot   func(*member, *session.Slot)
	// listForeignWrites, unless nil, returns a round's writes that come from no member's client.
	listForeignWrites func() []onion.Operation
}

type receivedReport struct {
	reportwire.Opened
	round uint64
}

// fault is what happens to one member's submission.
type fault int

const (
	faultNone fault = iota
	faultRefused
	faultAborted
	faultRepliesLost
	faultRepliesDelayed
	faultFirstOnionDropped
	faultTrailersCorrupted
)

type member struct {
	*Client
	backend   store.Store
	isOffline bool
	device    simulatedDevice
	// slotCount is the number of slots of each class in a round. A background member has only write slots.
	slotCount int
	// hasLowDataFrames omits the read slots of odd rounds, and lets write slots read.
	hasLowDataFrames bool
	// isIndexRefused models a session that refuses its bucket's indexes because it lacks their directory.
	isIndexRefused bool
	// delayedOutcome is delivered after the outcome of the next round.
	delayedOutcome, delayedPages *session.Outcome
	operationCount               map[onion.OperationKind]int
	events                       []Event
	// buildTrailer, if set, replaces the honest franking of this member's writes.
	buildTrailer func(session.Slot) []byte
}

func newSimulation(t tester) *simulation {
	s := &simulation{
		t: t, identityKeys: map[directory.Operator]ed25519.PrivateKey{}, chain: frankingtest.NewChain(), shared: session.NewShared(),
		round: 100, mailboxes: map[[32]byte][]onion.Record{}, hints: map[uint32][]session.RoundHints{},
	}
	var publicKeys []ed25519.PublicKey
	for _, operator := range directory.Operators {
		privateKey, publicKey := frankingtest.NewMember()
		s.identityKeys[operator], publicKeys = privateKey, append(publicKeys, publicKey[:])
	}
	parameters := directory.NewDefaultParameters()
	parameters.EpochRounds, parameters.OnionKeyRounds = 1<<32, 1<<32 // No trailer verifies after the epoch of the only directory.
	s.network = testutil.RequireValue(directory.NewNetwork(time.Unix(1_700_000_000, 0), publicKeys, parameters))
	s.chain.Network, s.chain.Layout = s.network.ID, s.network.FrankingLayout
	privateKey, publicKey := onion.GenerateKey()
	s.moderationKey = sealbox.NewKeyPair(privateKey)
	keys := &hushpb.Directory{Serial: 1, ModerationKey: publicKey[:]}
	for i, hop := range directory.Hops {
		frankingKey := franking.DerivePublicKey(s.chain.PrivateKeys[i])
		keys.HopKeys = append(keys.HopKeys,
			s.network.Sign(s.identityKeys[hop], &hushpb.HopKeys{FrankingKey: frankingKey[:], OnionKeys: [][]byte{publicKey[:]}}))
	}
	s.keys = testutil.RequireValue(s.network.ParseDirectory(s.network.Sign(s.identityKeys[directory.Moderation], keys)))
	return s
}

func (s *simulation) buildOptions(m *member) Options {
	return Options{
		shared: s.shared, Trace: &Trace{Event: func(event Event) { m.events = append(m.events, event) }},
		timeSources: s.buildTimeSources(m),
	}
}

func (s *simulation) addMember(name string) *member {
	return s.addMemberWithStore(name, store.NewMemory())
}

func (s *simulation) addMemberWithStore(name string, backend store.Store) *member {
	m := &member{backend: backend, slotCount: 2, operationCount: map[onion.OperationKind]int{}}
	m.Client = testutil.RequireValue(newClient(s.buildOptions(m), backend, func(c *Client, shared *session.Shared) error {
		return c.env.DB.Run(func() error {
			testutil.PanicOnError(c.createProfile(name))
			certificate := s.network.Sign(s.identityKeys[directory.Moderation], &hushpb.MemberCertificate{MemberKey: c.env.Profile.MemberKey[:]})
			return c.completeProfile(session.Membership{
				Genesis: s.network.Genesis, Certificate: hushpb.Marshal(certificate), JoinRound: s.round + 1,
				PublicState: hushpb.Marshal(&hushpb.PublicState{Directories: []*hushpb.Signed{s.keys.Signed}}),
			}, shared)
		})
	}))
	s.members = append(s.members, m)
	return m
}

// restartMember discards the member's memory and its uncommitted writes, as a crash does.
func (s *simulation) restartMember(m *member) {
	testutil.PanicOnError(m.backend.Close())
	m.delayedPages = nil
	m.Client, m.delayedOutcome = testutil.RequireValue(newClient(s.buildOptions(m), m.backend, loadClient)), nil
}

// runRound ignores the handlers' errors: a stopped client returns its error from the next call too.
func (s *simulation) runRound() {
	s.round++
	slots, faults, hints := map[*member][]session.Slot{}, map[*member]fault{}, map[uint32][][]byte{}
	pages := map[*member]*session.Outcome{}
	online := slices.DeleteFunc(slices.Clone(s.members), func(m *member) bool {
		return m.isOffline || m.env.Connection.IsBackground && s.round%s.network.Schedule.BackgroundRounds != 0
	})
	storeWrite := func(write onion.Operation, trailer []byte) {
		s.appendRecord(write, trailer)
		s.addLiveRow(write)
		s.writes = append(s.writes, announcedWrite{write, s.round})
		hints[write.Bucket] = append(hints[write.Bucket], write.Hint[:])
	}
	for _, m := range online {
		s.serveUpload(m)
		offer := s.buildSlotOffer(m, s.round)
		filled, _ := sessionHandler{m.Client}.FillSlots(offer)
		s.expectCurrentStatus(m)
		s.expectValidSlots(offer, filled)
		if slots[m] = filled[onion.ClassWrite]; s.chooseFault != nil && len(slots[m])+len(filled[onion.ClassRead]) > 0 {
			faults[m] = s.chooseFault(m)
		}
		pages[m] = s.servePages(m, filled[onion.ClassRead], faults[m])
		s.expectRoomForOverlay(offer, slots[m], pages[m])
		for i := range slots[m] {
			slot := &slots[m][i]
			if m.operationCount[slot.Operation.Kind]++; s.alterSlot != nil {
				s.alterSlot(m, slot)
			}
			slot.Operation = slot.Operation.ResolveGuard()
			if faults[m] == faultRefused || faults[m] == faultAborted || faults[m] == faultFirstOnionDropped && i == 0 {
				*slot = session.Slot{}
			}
			if slot.Operation.Kind == onion.OperationWrite && s.findRecord(slot.Operation) == nil && !s.isStorageFull {
				storeWrite(slot.Operation, s.buildTrailer(m, *slot, faults[m]))
			}
		}
	}
	if s.listForeignWrites != nil {
		for _, write := range s.listForeignWrites() {
			if write = write.ResolveGuard(); write.Kind == onion.OperationWrite {
				storeWrite(write, make([]byte, s.network.OnionLayout.TrailerSize))
			}
		}
	}
	hints[0] = append(hints[0], []byte("none")) // A committed round has at least a dummy hint.
	for bucket, list := range hints {
		slices.SortFunc(list, bytes.Compare)
		s.hints[bucket] = append(s.hints[bucket], session.RoundHints{Round: s.round, Hints: slices.Concat(list...)})
	}
	s.publishSegments()
	for _, m := range online {
		// The index, the replies and the live records of a round can arrive in any order.
		if s.round%3 != 0 {
			s.serveLiveReads(m)
		}
		if s.round%2 == 0 {
			s.deliverIndexes(m)
		}
		s.deliverOutcome(m, slots[m], faults[m])
		s.deliverPages(m, pages[m], faults[m])
		if s.round%2 != 0 {
			s.deliverIndexes(m)
		}
		if s.round%3 == 0 {
			s.serveLiveReads(m)
		}
		s.expectCurrentStatus(m)
	}
}

// expectCurrentStatus checks that publishStatus has skipped no change. IsLive can change between transactions.
func (s *simulation) expectCurrentStatus(m *member) {
	if published, expected := m.GetStatus(), m.status.computeStatus(); m.env.DB.Err() == nil {
		expected.IsLive = published.IsLive
		expectEqual(s.t, "published status", published, expected)
	}
}

func (s *simulation) buildTrailer(m *member, slot session.Slot, injected fault) []byte {
	if len(slot.Content) == 0 || injected == faultTrailersCorrupted {
		return make([]byte, s.network.OnionLayout.TrailerSize)
	}
	if m.buildTrailer != nil {
		return m.buildTrailer(slot)
	}
	return s.chain.BuildTrailer(m.getPrivateKey(), s.round, slot.Seed, slot.Content)
}

func (m *member) getPrivateKey() ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(m.env.Profile.MemberSeed[:])
}

func (s *simulation) findRecord(operation onion.Operation) *onion.Record {
	for _, stored := range s.mailboxes[operation.Address] {
		if stored.WriteID == operation.WriteID {
			return &stored
		}
	}
	return nil
}

func (s *simulation) appendRecord(write onion.Operation, trailer []byte) {
	records := s.mailboxes[write.Address]
	records = append(records, onion.Record{
		Index: s.indexOffset + uint64(len(records)), Round: s.round, WriteID: write.WriteID, Body: write.Body, Trailer: trailer,
	})
	s.mailboxes[write.Address] = records
	if write.Bucket == onion.BucketReport && reportwire.CountFragments(write.Body) == len(records) {
		var bodies [][]byte
		for _, stored := range records {
			bodies = append(bodies, stored.Body)
		}
		findKeys := func(uint64) []sealbox.KeyPair { return []sealbox.KeyPair{s.moderationKey} }
		opened := *reportwire.OpenRecords(s.network, findKeys, []*hushpb.ReportRecord{{Address: write.Address[:], Bodies: bodies}})[0]
		s.intake = append(s.intake, receivedReport{opened, s.round})
	}
}

// getRecordCount returns onion.Result.RecordCount for a mailbox, which includes the skipped indexes.
func getRecordCount(records []onion.Record) uint64 {
	if len(records) == 0 {
		return 0
	}
	return records[len(records)-1].Index + 1
}

func (s *simulation) deliverOutcome(m *member, slots []session.Slot, injected fault) {
	handler, outcome := sessionHandler{m.Client}, session.Outcome{Round: s.round}
	if injected != faultRefused {
		_ = handler.HandleReceipt(session.Receipt{Round: s.round})
	}
	for _, slot := range slots {
		records := s.mailboxes[slot.Operation.Address]
		result := onion.Result{RecordCount: getRecordCount(records)}
		switch stored := s.findRecord(slot.Operation); {
		case slot.Operation.Kind == onion.OperationNoop || injected == faultRepliesLost:
		case slot.Operation.Kind == onion.OperationRead:
			result = readMailbox(records, slot.Operation.StartIndex, s.network.OnionLayout.RecordsPerReply)
		case stored != nil:
			result.Kind, result.Round, result.Trailer = onion.ResultStored, stored.Round, stored.Trailer
			if slot.Operation.Bucket == onion.BucketReport {
				result.Signature = s.network.Sign(s.identityKeys[directory.Mailbox],
					reportwire.NewAcknowledgement(slot.Operation.Address, stored.Body, stored.Round)).Signature
			}
		case s.isStorageFull && slot.Operation.Kind == onion.OperationWrite:
			result.Kind = onion.ResultRefused
		default:
			result.Kind = onion.ResultAbsent
		}
		outcome.Results = append(outcome.Results, result)
	}
	delayed := m.delayedOutcome
	if m.delayedOutcome = nil; injected == faultRepliesDelayed {
		m.delayedOutcome = &outcome
	} else {
		_ = handler.HandleOutcome(outcome)
	}
	if delayed != nil {
		_ = handler.HandleOutcome(*delayed)
	}
}
