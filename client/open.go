package client

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"

	"hushmarket.example/hush/client/internal/clock"
	"hushmarket.example/hush/client/internal/component/reports"
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/ratchet"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/client/internal/store"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/client/session"
)

var errProfileExists = fmt.Errorf("a profile %w in this directory", ErrExists)

// ErrUnfinishedJoin accompanies the refusal of an invite that an earlier attempt may have redeemed.
var ErrUnfinishedJoin = errors.New("an unfinished join with another passphrase may have used it: join again with that passphrase")

var errInviteRedeemed = errors.New(
	"the invite was accepted, and the profile was not saved; join again with the same directory and passphrase")

var genesisKey, publicStateKey = schema.TableDocuments.BuildKey([]byte("genesis")), schema.TableDocuments.BuildKey([]byte("public-state"))

// Join redeems an invite code and creates a profile with the given display name. It retries until
// ctx ends. A call that follows such a timeout with the same passphrase uses the same member key,
// even after calls with other passphrases.
func Join(ctx context.Context, options Options, inviteCode, name string) (*Client, error) {
	return JoinWithGroup(ctx, options, inviteCode, name, "")
}

// JoinWithGroup is [Join] and [Client.JoinGroup] in one transaction, so no interruption spends the invite and loses the request.
// If groupLink is empty or refused, the profile has no conversation, and JoinGroup returns the cause.
func JoinWithGroup(ctx context.Context, options Options, inviteCode, name, groupLink string) (*Client, error) {
	name, err := schema.NormalizeName(name)
	if err != nil {
		return nil, err
	}
	if _, err := checkCanReplaceMove(options.Directory, nil, ""); err != nil {
		return nil, err
	}
	return openClient(options, store.Create, func(c *Client, shared *session.Shared) error {
		if err := c.env.DB.Run(func() error { return c.createProfile(name) }); err != nil {
			return err
		}
		membership, err := session.Join(ctx, shared, inviteCode, ed25519.NewKeyFromSeed(c.env.Profile.MemberSeed[:]))
		if err != nil {
			return err
		}
		return c.storeMembership(membership, shared, func() {
			if groupLink != "" {
				_, _ = c.requestGroup(groupLink, "", "")
			}
		})
	})
}

// storeMembership marks its error with errInviteRedeemed, because only this profile's member key can use the invite again.
func (c *Client) storeMembership(membership session.Membership, shared *session.Shared, firstChanges ...func()) error {
	if err := c.env.DB.Run(func() error {
		err := c.completeProfile(membership, shared)
		for index := 0; index < len(firstChanges) && err == nil; index++ {
			firstChanges[index]()
		}
		return err
	}); err != nil {
		return fmt.Errorf("%w: %w", errInviteRedeemed, err)
	}
	return nil
}

// Open loads an existing profile, and locks it until Close. It does not use the network.
func Open(options Options) (*Client, error) {
	return openClient(options, store.OpenExisting, loadClient)
}

func (c *Client) createProfile(name string) error {
	if !c.env.DB.LoadValue(c.env.Profile.GetKey(), &c.env.Profile) {
		var bucketValue [4]byte
		rand.Read(bucketValue[:])
		c.env.Profile = schema.Profile{
			Version: schema.ProfileVersion, FirstProofRound: 1, HasReportBackups: true, Identity: ratchet.GenerateKeyPair(),
			BucketValue: binary.BigEndian.Uint32(bucketValue[:]),
		}
		c.env.Profile.MemberSeed, c.env.Profile.MemberKey = franking.GenerateKey()
		rand.Read(c.env.Profile.LogKey.Key[:])
	} else if c.env.Profile.Membership != nil {
		return errProfileExists
	}
	c.env.Profile.Version, c.env.Profile.Name = schema.ProfileVersion, name
	c.env.DB.SaveRecord(&c.env.Profile)
	return nil
}

func (c *Client) completeProfile(membership session.Membership, shared *session.Shared) error {
	c.env.Clock.IndexRound = max(membership.JoinRound, 1) - 1
	c.env.Clock.BroadcastRound = c.env.Clock.IndexRound
	priority := reports.PriorityRecord{Credential: membership.PriorityCredential}
	c.env.DB.PutValue(priority.GetKey(), priority)
	membership.PriorityCredential = nil
	c.saveMembership(membership)
	if err := c.createSession(shared); err != nil {
		return err
	}
	return c.recovery.LoadRecoveryState()
}

// saveMembership stores the network's documents unencoded, so the memory stores of a process share one copy.
func (c *Client) saveMembership(membership session.Membership) {
	c.env.DB.Put(genesisKey, membership.Genesis)
	if len(membership.PublicState) > 0 {
		c.env.DB.Put(publicStateKey, membership.PublicState)
	}
	membership.Genesis, membership.PublicState = nil, nil
	c.env.Profile.Membership = &membership
	c.env.DB.SaveRecord(&c.env.Profile)
}

func loadClient(c *Client, shared *session.Shared) error {
	if err := migrateHistory(&c.env, c.env.DB.Run); err != nil {
		return err
	}
	return c.env.DB.Run(func() error { return c.loadProfile(shared) })
}

func newClient(options Options, backend store.Store, initialize func(*Client, *session.Shared) error) (*Client, error) {
	c := new(Client)
	c.env.Clock = clock.Clock{DB: &c.env.DB, Sources: options.timeSources}
	c.env.DB.Init(backend, transactionHooks{c})
	c.env.Events, c.publisher.trace, c.publisher.presenter = &c.publisher, &c.trace, &c.presenter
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
	if !c.env.DB.LoadValue(c.env.Profile.GetKey(), &c.env.Profile) || c.env.Profile.Membership == nil {
		return ErrNoProfile
	}
	// Version 3 only adds fields and tables. An earlier release must refuse it, because it would drop fields such as the screen lock.
	if c.env.Profile.Version == 2 {
		c.env.Profile.Version = 3
		c.env.DB.SaveRecord(&c.env.Profile)
	}
	if c.env.Profile.Version != schema.ProfileVersion {
		return fmt.Errorf("the profile has version %d, expected %d", c.env.Profile.Version, schema.ProfileVersion)
	}
	c.env.Clock.LoadProgress()
	if err := c.createSession(shared); err != nil {
		return err
	}
	isFromRelease1 := c.env.Profile.FirstProofRound == 0
	isFromRelease2 := !isFromRelease1 && !c.env.Profile.HasReportBackups
	if isFromRelease1 {
		c.env.Profile.FirstProofRound = c.env.Network.RoundAt(c.env.Clock.GetNetworkTime())
		c.env.DB.SaveRecord(&c.env.Profile)
	}
	for _, conversation := range database.ListValues[schema.Conversation](&c.env.DB, schema.TableConversations.BuildKey()) {
		c.conversations.Table.TrackConversation(conversation)
		if isFromRelease1 && conversation.Contact != nil {
			conversation.Contact.IsOwnProofPending = true // The contact may have upgraded before it added this member.
			c.env.DB.SaveRecord(conversation)
		}
		if isFromRelease1 && conversation.State == ConversationPending {
			c.conversations.Notices.AddNotice(NoticeRequestUnproven, conversation.ID, c.env.Clock.GetNetworkTime())
		}
		if err := c.groupintents.Versions.LoadGroupState(conversation); err != nil {
			return err
		}
		c.readers.Table.UpdateReaders(conversation)
	}
	c.readers.Table.LoadDigests()
	c.links.LoadLinks()
	c.files.LoadFiles()
	c.outbox.LoadOutbox()
	c.rollback.LoadReplyLog()
	c.reports.Table.LoadReports()
	c.reports.Table.BackUpEarlierReports()
	c.requests.LoadRequestCount()
	c.resends.LoadResends()
	if isFromRelease1 {
		c.rollback.SeedReplyLog(&c.messages)
	} else if isFromRelease2 {
		c.resender.RereadDiscardedEnvelopes()
	}
	return c.recovery.LoadRecoveryState()
}

func (c *Client) createSession(shared *session.Shared) (err error) {
	membership := *c.env.Profile.Membership
	membership.Genesis, membership.PublicState = c.env.DB.Get(genesisKey), c.env.DB.Get(publicStateKey)
	if c.env.Clock.ResumeRound == 0 { // The profile is new, or from release 1.
		c.env.Clock.ResumeRound = c.env.Clock.IndexRound
	}
	c.session, err = session.New(session.Config{
		Shared: shared, Membership: membership, MemberKey: ed25519.NewKeyFromSeed(c.env.Profile.MemberSeed[:]),
		Handler: sessionHandler{c}, BucketValue: c.env.Profile.BucketValue,
		NextIndexRound: c.env.Clock.ResumeRound + 1, LastFilledRound: c.env.Clock.FilledRound, CatchUpCredit: c.env.Clock.CatchUpCredit,
	})
	if err != nil {
		return err
	}
	c.env.Documents = c.session.Store()
	c.env.Network = c.env.Documents.Network
	c.env.Clock.LoadTime(c.env.Network, c.session)
	c.wireComponents()
	c.readers.Live.CreateLiveReads(c.receive.LiveReceiver.HandleLiveRecords)
	c.slots.Control.ApplyDataUsage()
	return nil
}
