package client

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"time"

	"hushmarket.example/hush/client/internal/ratchet"
	"hushmarket.example/hush/client/internal/store"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/protocol/directory"
)

// Client is one member.
type Client struct {
	session *session.Session
	// getLocalTime is time.Now outside tests.
	getLocalTime func() time.Time
	running      sync.WaitGroup
	network      *directory.Network
	trace        Trace
	// changed is broadcast after each transaction.
	changed notify.Signal

	// mutex guards the remaining fields. An unexported method requires it, unless it starts a
	// transaction or waits. Between transactions, the records below equal the store.
	mutex sync.Mutex
	store store.Store
	// err is ErrClosed, or the failure after which memory and store may differ. It fails every call.
	err error
	// transaction is nil between transactions.
	transaction *transaction
	// nextExpiryMs is at most the earliest expiry of a disappearing message.
	nextExpiryMs int64

	progress        progressRecord
	readers         readerTable
	outbox          []*outboxEntry  // In order of Number.
	openReports     []*reportRecord // Those without a final answer.
	scheduler       scheduler
	replyLog        replyLog
	live            liveReads
	recovery        recoveryState
	sessionStatus   session.Status
	publishedStatus Status
	// isBackground is set by applyDataUsage.
	isBackground, isBackgroundRequested bool
	readCount                           uint64

	// An idle round reads none of the remaining fields.
	storedProgress progressRecord // It equals the store's record. progress may be newer.
	// receivedIndexRound ends the newest index of the member's bucket. After a crash, it may be below progress.IndexRound.
	receivedIndexRound uint64
	conversations      map[identifier]*conversationRecord
	links              map[identifier]*linkRecord
	subscribers        map[chan Event]bool
	profile            profileRecord
	requestCount       int
	syncCount          int // The number of calls of Sync in progress.
	cancelRun          context.CancelFunc
}

// profileVersion is the version of the records in a store, and so of a backup.
const profileVersion = 1

type profileRecord struct {
	Version    int
	Name       string
	MemberSeed [32]byte
	MemberKey  [32]byte
	// Identity is the X3DH identity key.
	Identity    ratchet.KeyPair
	BucketValue uint32
	// Membership is nil until Join has succeeded. It lacks the fields that are in tableDocuments.
	Membership *session.Membership
	// BlockedMembers holds fingerprints.
	BlockedMembers []string
	BlockHistory   blockHistory `cbor:",omitempty"`
	WarnedUnixMs   uint64
	DataUsage      DataUsage `cbor:",omitzero"`
	// IsSuspended holds from the entry's refusal until the session is online again.
	IsSuspended bool     `cbor:",omitzero"`
	Suspension  Sanction `cbor:",omitzero"`
	// FirstProofRound is the round from which peers must prove their member keys. It is 0 until a
	// profile from before such proofs is first opened.
	FirstProofRound uint64
	// RestoredRound is when the profile was last restored from a backup, or 0.
	RestoredRound uint64
	// LogKey starts as zeros in a profile that is older than the profile log, and otherwise at random.
	LogKey logKey
	HasLog bool
	// Replay and Restoration are normally nil.
	Replay      *replayRecord
	Restoration *restorationRecord
}

func (*profileRecord) getKey() []byte { return tableProfile.buildKey() }

// progressRecord is saved with every other record, so a round that changes nothing else costs no write.
type progressRecord struct {
	// The cursors account for every write in the member's bucket up to IndexRound, and for every
	// broadcast write up to BroadcastRound.
	IndexRound, BroadcastRound uint64
	// FilledRound is the newest round whose slots were filled.
	FilledRound uint64
	SweepRound  uint64
	// CatchUpCredit is what the last session had not spent.
	CatchUpCredit int `cbor:",omitzero"`
	// A new session asks for the indexes after ResumeRound, which the entry sees. It advances only periodically and on
	// Close, because after a crash IndexRound is the round of the last message (I10).
	ResumeRound uint64 `cbor:",omitzero"`
}

func (*progressRecord) getKey() []byte { return tableProgress.buildKey() }

// Join redeems an invite code and creates a profile with the given display name. It retries until
// ctx ends. A call that follows such a timeout with the same passphrase uses the same member key.
func Join(ctx context.Context, options Options, inviteCode, name string) (*Client, error) {
	name, err := normalizeName(name)
	if err != nil {
		return nil, err
	}
	return openClient(options, store.Create, func(c *Client, shared *session.Shared) error {
		if err := c.runTransaction(func() error { return c.createProfile(name) }); err != nil {
			return err
		}
		membership, err := session.Join(ctx, shared, inviteCode, ed25519.NewKeyFromSeed(c.profile.MemberSeed[:]))
		if err != nil {
			return err
		}
		return c.runTransaction(func() error { return c.completeProfile(membership, shared) })
	})
}

var errProfileExists = fmt.Errorf("a profile %w in this directory", ErrExists)

func (c *Client) createProfile(name string) error {
	if !c.loadValue(c.profile.getKey(), &c.profile) {
		var bucketValue [4]byte
		rand.Read(bucketValue[:])
		c.profile = profileRecord{Version: profileVersion, FirstProofRound: 1, Identity: ratchet.GenerateKeyPair(), BucketValue: binary.BigEndian.Uint32(bucketValue[:])}
		c.profile.MemberSeed, c.profile.MemberKey = franking.GenerateKey()
		rand.Read(c.profile.LogKey.Key[:])
	} else if c.profile.Membership != nil {
		return errProfileExists
	}
	c.profile.Name = name
	c.saveRecord(&c.profile)
	return nil
}

func (c *Client) completeProfile(membership session.Membership, shared *session.Shared) error {
	c.progress.IndexRound = max(membership.JoinRound, 1) - 1
	c.progress.BroadcastRound = c.progress.IndexRound
	c.storePriority(priorityRecord{Credential: membership.PriorityCredential})
	membership.PriorityCredential = nil
	c.saveMembership(membership)
	return c.createSession(shared)
}

var genesisKey, publicStateKey = tableDocuments.buildKey([]byte("genesis")), tableDocuments.buildKey([]byte("public-state"))

// saveMembership stores the network's documents unencoded, so the memory stores of a process share one copy.
func (c *Client) saveMembership(membership session.Membership) {
	c.store.Put(genesisKey, membership.Genesis)
	if len(membership.PublicState) > 0 {
		c.store.Put(publicStateKey, membership.PublicState)
	}
	membership.Genesis, membership.PublicState = nil, nil
	c.profile.Membership = &membership
	c.saveRecord(&c.profile)
}

// Open loads an existing profile, and locks it until Close. It does not use the network.
func Open(options Options) (*Client, error) {
	return openClient(options, store.OpenExisting, loadClient)
}

func loadClient(c *Client, shared *session.Shared) error {
	return c.runTransaction(func() error { return c.loadProfile(shared) })
}

func newClient(options Options, backend store.Store, initialize func(*Client, *session.Shared) error) (*Client, error) {
	c := &Client{
		store: backend, getLocalTime: time.Now, sessionStatus: session.Status{State: session.StateOffline},
		conversations: map[identifier]*conversationRecord{}, links: map[identifier]*linkRecord{},
	}
	if options.getLocalTime != nil {
		c.getLocalTime = options.getLocalTime
	}
	if options.Trace != nil {
		c.trace = *options.Trace
	}
	if options.shared == nil {
		options.shared = session.NewShared()
	}
	if err := initialize(c, options.shared); err != nil {
		return nil, errors.Join(err, backend.Close())
	}
	return c, nil
}

// loadProfile reads everything but messages and finished reports, so its cost does not grow with history.
func (c *Client) loadProfile(shared *session.Shared) error {
	if !c.loadValue(c.profile.getKey(), &c.profile) || c.profile.Membership == nil {
		return ErrNoProfile
	}
	if c.profile.Version != profileVersion {
		return fmt.Errorf("the profile has version %d, expected %d", c.profile.Version, profileVersion)
	}
	c.loadValue(c.progress.getKey(), &c.progress)
	c.storedProgress = c.progress
	if err := c.createSession(shared); err != nil {
		return err
	}
	if c.profile.FirstProofRound == 0 {
		c.profile.FirstProofRound = c.network.RoundAt(c.getLocalTime())
		c.saveRecord(&c.profile)
	}
	for _, conversation := range listValues[conversationRecord](c, tableConversations.buildKey()) {
		c.conversations[conversation.ID] = conversation
		if err := c.loadGroupState(conversation); err != nil {
			return err
		}
		c.updateReaders(conversation)
	}
	for _, link := range listValues[linkRecord](c, tableLinks.buildKey()) {
		c.watchLink(link)
	}
	c.loadOutbox()
	c.loadValue(c.replyLog.getKey(), &c.replyLog)
	c.openReports = listValues[reportRecord](c, tableOpenReports.buildKey())
	c.requestCount = len(c.listKeys(tableRequests.buildKey()))
	return c.loadRecoveryState()
}

func (c *Client) createSession(shared *session.Shared) (err error) {
	membership := *c.profile.Membership
	membership.Genesis, membership.PublicState = c.store.Get(genesisKey), c.store.Get(publicStateKey)
	if c.progress.ResumeRound == 0 { // The profile is new, or from release 1.
		c.progress.ResumeRound = c.progress.IndexRound
	}
	c.session, err = session.New(session.Config{
		Shared: shared, Membership: membership, MemberKey: ed25519.NewKeyFromSeed(c.profile.MemberSeed[:]),
		Handler: sessionHandler{c}, BucketValue: c.profile.BucketValue,
		NextIndexRound: c.progress.ResumeRound + 1, LastFilledRound: c.progress.FilledRound, CatchUpCredit: c.progress.CatchUpCredit,
	})
	if err != nil {
		return err
	}
	c.network = c.session.Store().Network
	c.createLiveReads()
	c.applyDataUsage()
	return nil
}

// Run keeps the member online until ctx ends, the client is closed, or its store fails. It
// reconnects by itself. It may be called again after it returns.
func (c *Client) Run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if err := c.startRun(cancel); err != nil {
		return err
	}
	defer c.running.Done()
	var requesting sync.WaitGroup
	requesting.Go(func() { c.obtainCredential(ctx) })
	runErr := c.session.Run(ctx)
	cancel()
	requesting.Wait()
	c.live.link.SetEnabled(false) // A stopped client runs no transaction.
	return c.runTransaction(func() error {
		c.cancelRun, c.sessionStatus = nil, session.Status{State: session.StateOffline}
		c.updateLiveReads()
		for len(c.scheduler.plans) > 0 {
			c.finishRound(c.scheduler.plans[0].round, nil)
		}
		return runErr
	})
}

func (c *Client) startRun(cancel context.CancelFunc) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.err != nil {
		return c.err
	}
	if c.cancelRun != nil {
		return fmt.Errorf("%w: the client is already running", ErrNotAllowed)
	}
	c.cancelRun = cancel
	c.running.Add(1)
	return nil
}

// Close ends Run, closes the subscriptions and releases the profile.
func (c *Client) Close() error {
	err := c.runTransaction(func() error {
		c.progress.ResumeRound = max(c.progress.ResumeRound, c.receivedIndexRound)
		c.saveRecord(&c.progress)
		return nil
	})
	return c.releaseProfile(err)
}

// releaseProfile stops c and commits nothing more. It adds saveErr to its result, unless c was already closed.
func (c *Client) releaseProfile(saveErr error) error {
	c.mutex.Lock()
	wasClosed := errors.Is(c.err, ErrClosed)
	c.stopClient(ErrClosed)
	c.mutex.Unlock()
	c.running.Wait()
	if wasClosed {
		return nil
	}
	return errors.Join(saveErr, c.store.Close())
}

// getNetworkTime returns the entry's time if that is known, and otherwise the local time.
func (c *Client) getNetworkTime() time.Time {
	if now, ok := c.session.Now(); ok {
		return now
	}
	return c.getLocalTime()
}
