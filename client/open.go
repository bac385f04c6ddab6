package client

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"

	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/ratchet"
	"hushmarket.example/hush/client/internal/store"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/client/session"
)

var errProfileExists = fmt.Errorf("a profile %w in this directory", ErrExists)

// ErrUnfinishedJoin accompanies the refusal of an invite that an earlier attempt may have redeemed.
var ErrUnfinishedJoin = errors.New("an unfinished join with another passphrase may have used it: join again with that passphrase")

var errInviteRedeemed = errors.New("the invite was accepted, and the profile was not saved; join again with the same directory and passphrase")

var genesisKey, publicStateKey = tableDocuments.buildKey([]byte("genesis")), tableDocuments.buildKey([]byte("public-state"))

// Join redeems an invite code and creates a profile with the given display name. It retries until
// ctx ends. A call that follows such a timeout with the same passphrase uses the same member key,
// even after calls with other passphrases.
func Join(ctx context.Context, options Options, inviteCode, name string) (*Client, error) {
	name, err := normalizeName(name)
	if err != nil {
		return nil, err
	}
	return openClient(options, store.Create, func(c *Client, shared *session.Shared) error {
		if err := c.db.Run(func() error { return c.createProfile(name) }); err != nil {
			return err
		}
		membership, err := session.Join(ctx, shared, inviteCode, ed25519.NewKeyFromSeed(c.profile.MemberSeed[:]))
		if err != nil {
			return err
		}
		return c.storeMembership(membership, shared)
	})
}

// storeMembership marks its error with errInviteRedeemed, because only this profile's member key can use the invite again.
func (c *Client) storeMembership(membership session.Membership, shared *session.Shared) error {
	if err := c.db.Run(func() error { return c.completeProfile(membership, shared) }); err != nil {
		return fmt.Errorf("%w: %w", errInviteRedeemed, err)
	}
	return nil
}

// Open loads an existing profile, and locks it until Close. It does not use the network.
func Open(options Options) (*Client, error) {
	return openClient(options, store.OpenExisting, loadClient)
}

func (c *Client) createProfile(name string) error {
	if !c.db.LoadValue(c.profile.GetKey(), &c.profile) {
		var bucketValue [4]byte
		rand.Read(bucketValue[:])
		c.profile = profileRecord{Version: profileVersion, FirstProofRound: 1, HasReportCopies: true, Identity: ratchet.GenerateKeyPair(), BucketValue: binary.BigEndian.Uint32(bucketValue[:])}
		c.profile.MemberSeed, c.profile.MemberKey = franking.GenerateKey()
		rand.Read(c.profile.LogKey.Key[:])
	} else if c.profile.Membership != nil {
		return errProfileExists
	}
	c.profile.Version, c.profile.Name = profileVersion, name
	c.db.SaveRecord(&c.profile)
	return nil
}

func (c *Client) completeProfile(membership session.Membership, shared *session.Shared) error {
	c.clock.IndexRound = max(membership.JoinRound, 1) - 1
	c.clock.BroadcastRound = c.clock.IndexRound
	priority := priorityRecord{Credential: membership.PriorityCredential}
	c.db.PutValue(priority.GetKey(), priority)
	membership.PriorityCredential = nil
	c.saveMembership(membership)
	if err := c.createSession(shared); err != nil {
		return err
	}
	return c.recovery.loadRecoveryState()
}

// saveMembership stores the network's documents unencoded, so the memory stores of a process share one copy.
func (c *Client) saveMembership(membership session.Membership) {
	c.db.Put(genesisKey, membership.Genesis)
	if len(membership.PublicState) > 0 {
		c.db.Put(publicStateKey, membership.PublicState)
	}
	membership.Genesis, membership.PublicState = nil, nil
	c.profile.Membership = &membership
	c.db.SaveRecord(&c.profile)
}

func loadClient(c *Client, shared *session.Shared) error {
	if err := c.migrateHistory(c.db.Run); err != nil {
		return err
	}
	return c.db.Run(func() error { return c.loadProfile(shared) })
}

func newClient(options Options, backend store.Store, initialize func(*Client, *session.Shared) error) (*Client, error) {
	c := new(Client)
	c.clock = roundClock{db: &c.db, timeSources: options.timeSources}
	c.db.Init(backend, transactionHooks{c})
	c.events, c.publisher.trace, c.publisher.presenter = &c.publisher, &c.trace, &c.presenter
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
	if !c.db.LoadValue(c.profile.GetKey(), &c.profile) || c.profile.Membership == nil {
		return ErrNoProfile
	}
	if c.profile.Version != profileVersion {
		return fmt.Errorf("the profile has version %d, expected %d", c.profile.Version, profileVersion)
	}
	c.clock.loadProgress()
	if err := c.createSession(shared); err != nil {
		return err
	}
	isFromRelease1 := c.profile.FirstProofRound == 0
	isFromRelease2 := !isFromRelease1 && !c.profile.HasReportCopies
	if isFromRelease1 {
		c.profile.FirstProofRound = c.network.RoundAt(c.clock.getNetworkTime())
		c.db.SaveRecord(&c.profile)
	}
	for _, conversation := range database.ListValues[conversationRecord](&c.db, tableConversations.buildKey()) {
		if c.conversations.trackConversation(conversation); isFromRelease1 && conversation.Contact != nil {
			conversation.Contact.OwesProof = true // The contact may have upgraded before it added this member.
			c.db.SaveRecord(conversation)
		}
		if isFromRelease1 && conversation.State == ConversationPending {
			c.notices.addNotice(NoticeRequestUnproven, conversation.ID, c.clock.getNetworkTime())
		}
		if err := c.versions.loadGroupState(conversation); err != nil {
			return err
		}
		c.readers.updateReaders(conversation)
	}
	c.links.loadLinks()
	c.outbox.loadOutbox()
	c.rollback.loadReplyLog()
	c.reports.loadReports()
	c.reports.copyEarlierReports()
	c.requests.loadRequestCount()
	c.resends.loadResends()
	if isFromRelease1 {
		c.rollback.seedReplyLog(&c.messages)
	} else if isFromRelease2 {
		c.resender.rereadDiscardedEnvelopes()
	}
	return c.recovery.loadRecoveryState()
}

func (c *Client) createSession(shared *session.Shared) (err error) {
	membership := *c.profile.Membership
	membership.Genesis, membership.PublicState = c.db.Get(genesisKey), c.db.Get(publicStateKey)
	if c.clock.ResumeRound == 0 { // The profile is new, or from release 1.
		c.clock.ResumeRound = c.clock.IndexRound
	}
	c.session, err = session.New(session.Config{
		Shared: shared, Membership: membership, MemberKey: ed25519.NewKeyFromSeed(c.profile.MemberSeed[:]),
		Handler: sessionHandler{c}, BucketValue: c.profile.BucketValue,
		NextIndexRound: c.clock.ResumeRound + 1, LastFilledRound: c.clock.FilledRound, CatchUpCredit: c.clock.CatchUpCredit,
	})
	if err != nil {
		return err
	}
	c.documents = c.session.Store()
	c.network = c.documents.Network
	c.clock.loadTime(c.network, c.session)
	c.wireComponents()
	c.live.createLiveReads(c.liveReceiver.handleLiveRecords)
	c.control.applyDataUsage()
	return nil
}
