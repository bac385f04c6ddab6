// Package workload reads workload files, and expands them into a plan: who sends what to whom, and when. A plan is a pure
// function of the workload and the slice.
//
// The fields of [Workload] are the keys of a file. A key's default is zero unless [Parse] sets another.
package workload

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pelletier/go-toml/v2"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/bench/wan"
	"hushmarket.example/hush/internal/deploy/provision"
)

// Version is the version of the workload format.
const Version = 1

// maxMessageCount bounds the memory of a plan.
const maxMessageCount = 100_000_000

// Duration is a time.Duration that a file writes as a string, such as "1m30s".
type Duration time.Duration

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(time.Duration(d).String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) error {
	parsed, err := time.ParseDuration(string(text))
	*d = Duration(parsed)
	return err
}

// Workload is a validated workload file.
type Workload struct {
	Version int    `toml:"version"`
	Name    string `toml:"name"`
	// Seed determines contacts, times, sizes, texts and fault targets. Keys are always fresh.
	Seed uint64 `toml:"seed"`
	// Warmup precedes the first phase, at its rate. Its answers are checked but not timed.
	Warmup Duration `toml:"warmup"`
	// An answer that is still missing after DrainTimeout is a violation.
	DrainTimeout Duration `toml:"drain_timeout"`
	// AllowFailedMessages permits telling a sender that a message failed.
	AllowFailedMessages bool `toml:"allow_failed_messages"`
	// KeepHistories makes members delete no message, and list their conversations at the end. Actions, a rollback of every
	// server, and the check of each author's order need it.
	KeepHistories bool `toml:"keep_histories"`

	Cluster Cluster `toml:"cluster"`
	Network Network `toml:"network"`
	Members Members `toml:"members"`
	Groups  Groups  `toml:"groups"`
	// Meetings are further groups with their own share, such as a few that are far busier than the rest.
	Meetings Groups  `toml:"meetings"`
	Inbox    Inbox   `toml:"inbox"`
	Phones   Phones  `toml:"phones"`
	Photos   Photos  `toml:"photos"`
	Phases   []Phase `toml:"phase"`
	Sizes    []Size  `toml:"size"`
	Reports  Reports `toml:"reports"`
	Actions  Actions `toml:"actions"`
	Flood    Flood   `toml:"flood"`
	Faults   []Fault `toml:"fault"`

	Modifications Modifications `toml:"modifications"`
	RandomFaults  RandomFaults  `toml:"random_faults"`
}

// Cluster describes the cluster that a run starts for itself. A zero value means the default: one shard of each kind, one
// partition, and the production network parameters. Every Raft group has 3 replicas. ExtraWorkers only mix. Fronts, at
// hop 1, and ShareWorkers, at each of hops 2 to 4, only serve live reads. ActiveMembers selects the number of buckets.
type Cluster struct {
	EntryShards      int      `toml:"entry_shards"`
	MailboxShards    int      `toml:"mailbox_shards"`
	Partitions       uint32   `toml:"partitions"`
	ExtraWorkers     int      `toml:"extra_workers"`
	ShareWorkers     int      `toml:"share_workers"`
	Fronts           int      `toml:"fronts"`
	DedicatedControl bool     `toml:"dedicated_control"`
	ActiveMembers    uint64   `toml:"active_members"`
	RoundCapacity    uint32   `toml:"round_capacity"`
	RoundInterval    Duration `toml:"round_interval"`
	MaxRoundSize     uint32   `toml:"max_round_size"`
	RecordBodySize   uint32   `toml:"record_body_size"`
	RecordsPerReply  uint32   `toml:"records_per_reply"`
	CommitmentBatch  uint32   `toml:"commitment_batch"`
	ForegroundSlots  uint32   `toml:"foreground_slots"`
	EpochRounds      uint64   `toml:"epoch_rounds"`
	OnionKeyRounds   uint64   `toml:"onion_key_rounds"`
}

// Members describes the population.
type Members struct {
	// Count excludes the phones, and the members who flood.
	Count int `toml:"count"`
	// OnlineShare is the share that is connected during the phases.
	OnlineShare float64 `toml:"online_share"`
	// BackgroundShare is the share of the online members who are idle on the background schedule.
	BackgroundShare float64 `toml:"background_share"`
	// IsLowData puts every member on client.DataLow, so that the servers' CPU time includes no live reads.
	IsLowData bool `toml:"low_data"`
	// IsWarmupBoosted boosts the foreground members during the warm-up, so that members on low can write the phones' backlogs.
	IsWarmupBoosted bool `toml:"boosted_warmup"`
	// Contacts is the number of members to whom an average sender writes. Busier senders have more.
	Contacts int `toml:"contacts"`
	// SenderSkew and RecipientSkew are Zipf exponents s: the member of rank k has weight 1/k^s. The rankings are independent.
	SenderSkew    float64 `toml:"sender_skew"`
	RecipientSkew float64 `toml:"recipient_skew"`
	// OfflineRecipientShare is the share of direct messages that goes to offline members.
	OfflineRecipientShare float64 `toml:"offline_recipient_share"`
	// MaxSendRate bounds each member's mean rate of messages and posts per second. The others send its excess, and if a phase
	// needs more from everyone, all share that equally. Nothing bounds what a member receives.
	MaxSendRate float64 `toml:"max_send_rate"`
}

// Groups describes the groups, whose members are all in the foreground.
type Groups struct {
	Count int `toml:"count"`
	Size  int `toml:"size"`
	// Posters, if not 0, is the number of each group's members who post.
	Posters int `toml:"posters"`
	// DeliveryShare is the share of all deliveries that come from group posts. A post is Size-1 deliveries.
	DeliveryShare float64 `toml:"delivery_share"`
}

// Inbox describes one member of the first slice who gets a share of all deliveries, as direct messages.
type Inbox struct {
	// Senders is the number of members who write to it, at equal rates.
	Senders       int     `toml:"senders"`
	DeliveryShare float64 `toml:"delivery_share"`
}

// Phase is one step of the rate schedule.
type Phase struct {
	Duration Duration `toml:"duration"`
	// Rate is in deliveries per second, over all slices.
	Rate float64 `toml:"rate"`
	// BoostedShare is the share of the foreground members who ask for the per-member slot limit.
	BoostedShare float64 `toml:"boosted_share"`
	// SimultaneousPosts is the number of members of each group who post once at the start of the phase, in addition to Rate.
	SimultaneousPosts int `toml:"simultaneous_posts"`
}

// Size is one element of the size mix.
type Size struct {
	Bytes  int     `toml:"bytes"`
	Weight float64 `toml:"weight"`
}

// Reports describes the reports that recipients file.
type Reports struct {
	// Share is the share of messages that their recipients report through the client.
	Share float64 `toml:"share"`
}

// Flood describes the reports from additional members, with Rate in reports per second. Each member uses a boost, and
// sustains about 5 reports per second until its slot budget is spent, after 19 minutes, and then about 1. The last four
// fields are weights.
type Flood struct {
	Members int     `toml:"members"`
	Rate    float64 `toml:"rate"`
	// Genuine is a real message's first report.
	Genuine float64 `toml:"genuine"`
	// Forged is a well-formed report of another text, with a genuine or a random chain.
	Forged float64 `toml:"forged"`
	// Altered is a genuine report with a flipped bit, truncated or extended.
	Altered float64 `toml:"altered"`
	// Replayed is a genuine report that was sent before.
	Replayed float64 `toml:"replayed"`
}

// Fault is one element of the fault schedule. Package fault validates Kind and Target.
type Fault struct {
	// At is measured from the start of the first phase.
	At   Duration `toml:"at"`
	Kind string   `toml:"kind"`
	// Target is a node ("hop1-2"), a pattern ("hop3-*"), a site ("site:a"), "all", or one random node: of an operator
	// ("mailbox"), or "any".
	Target string `toml:"target"`
	// Duration is the time until the fault is undone.
	Duration Duration `toml:"duration"`
	// Peers is a pattern of the nodes from which a partial_partition cuts the target off. It defaults to a random half.
	Peers string `toml:"peers"`
	// ClockOffset is used by the kind clock_skew.
	ClockOffset Duration `toml:"clock_offset"`
	// Delay is used by the kinds slow_disk and slow_link. If it is 0, it is drawn from the seed.
	Delay Duration `toml:"delay"`
	// LeaderOf or FollowerOf names a Raft group of Target. The fault then hits the node that has that role at the time.
	LeaderOf   string `toml:"leader_of"`
	FollowerOf string `toml:"follower_of"`
}

// RandomFaults describes the faults that are drawn from the seed, throughout the phases.
type RandomFaults struct {
	// Kinds are drawn uniformly, for one node at a time in each replica set. "all" stands for every kind.
	Kinds []string `toml:"kinds"`
	// Nodes is a pattern of node names. Only the replica sets with a matching node get faults.
	Nodes string `toml:"nodes"`
	// IsSequential allows only one such fault at a time in the whole cluster.
	IsSequential bool     `toml:"sequential"`
	MaxDuration  Duration `toml:"max_duration"`
	// Gap is the least time between a recovery and the next fault.
	Gap Duration `toml:"gap"`
	// OutageInterval, if not 0, is the mean time between faults of a whole replica set, operator or cluster.
	OutageInterval Duration `toml:"outage_interval"`
	// RestartingMembers, at most 64, keep their profiles on disk and restart about every 10 s. Two times in three, a client
	// is killed between two transactions, without Close.
	RestartingMembers int `toml:"restarting_members"`
}

// Parse reads a workload file. Each of overrides is a further TOML document, such as
// "members.count = 10", whose keys replace those of the file.
func Parse(text string, overrides ...string) (*Workload, error) {
	workload := &Workload{
		Warmup:       Duration(5 * time.Second),
		DrainTimeout: Duration(2 * time.Minute),
		Network:      Network{MTU: 1500},
		Members:      Members{OnlineShare: 1, Contacts: 2, MaxSendRate: 1},
		Phones:       newDefaultPhones(),
		Photos:       newDefaultPhotos(),
		Actions:      Actions{Duration: Duration(10 * time.Second)},
		RandomFaults: RandomFaults{Nodes: "*", MaxDuration: Duration(5 * time.Second)},
	}
	for _, document := range append([]string{text}, overrides...) {
		if err := provision.DecodeTOML([]byte(document), workload); err != nil {
			return nil, err
		}
	}
	if len(workload.Sizes) == 0 {
		workload.Sizes = []Size{{Bytes: 120, Weight: 1}}
	}
	return workload, workload.validate()
}

// Encode returns a file that parses to w.
func (w *Workload) Encode() (string, error) {
	encoded, err := toml.Marshal(w)
	return string(encoded), err
}

// SumDurations returns the length of the measured period.
func (w *Workload) SumDurations() (total time.Duration) {
	for _, phase := range w.Phases {
		total += time.Duration(phase.Duration)
	}
	return total
}

func (w *Workload) sumDeliveryShares() float64 {
	return w.Groups.DeliveryShare + w.Meetings.DeliveryShare + w.Inbox.DeliveryShare + w.Phones.DeliveryShare
}

func (w *Workload) validate() error {
	var problems []error
	require := func(isValid bool, format string, arguments ...any) {
		if !isValid {
			problems = append(problems, fmt.Errorf(format, arguments...))
		}
	}
	requireRange := func(key string, value, minimum, maximum float64) {
		require(minimum <= value && value <= maximum, "%s is %v, expected %v to %v", key, value, minimum, maximum)
	}
	const maxSeconds, maxCount = 86_400, 10_000_000
	requireDuration := func(key string, value Duration, minSeconds float64) {
		requireRange(key+" in seconds", time.Duration(value).Seconds(), minSeconds, maxSeconds)
	}
	require(w.Version == Version, "version is %d, expected %d", w.Version, Version)
	requireDuration("warmup", w.Warmup, 0)
	requireDuration("drain_timeout", w.DrainTimeout, 1)
	requireRange("network.sites", float64(w.Network.Sites), 0, wan.MaxSiteCount)
	requireDuration("network.round_trip", w.Network.RoundTrip, 0)
	requireDuration("network.member_round_trip", w.Network.MemberRoundTrip, 0)
	requireDuration("network.local_round_trip", w.Network.LocalRoundTrip, 0)
	requireDuration("network.jitter", w.Network.Jitter, 0)
	requireRange("network.loss_share", w.Network.LossShare, 0, 1)
	requireRange("network.node_mbit_per_second", w.Network.NodeMegabits, 0, maxCount)
	requireRange("network.site_mbit_per_second", w.Network.SiteMegabits, 0, maxCount)
	requireRange("network.mtu", float64(w.Network.MTU), 576, 65000)
	requireRange("members.count", float64(w.Members.Count), 2, maxCount)
	requireRange("members.online_share", w.Members.OnlineShare, 0, 1)
	requireRange("members.background_share", w.Members.BackgroundShare, 0, 1)
	requireRange("members.contacts", float64(w.Members.Contacts), 1, 1000)
	requireRange("members.sender_skew", w.Members.SenderSkew, 0, 2)
	requireRange("members.recipient_skew", w.Members.RecipientSkew, 0, 2)
	requireRange("members.offline_recipient_share", w.Members.OfflineRecipientShare, 0, 1)
	requireRange("members.max_send_rate", w.Members.MaxSendRate, 0.001, maxCount)
	for key, groups := range map[string]Groups{"groups": w.Groups, "meetings": w.Meetings} {
		requireRange(key+".count", float64(groups.Count), 0, maxCount)
		requireRange(key+".posters", float64(groups.Posters), 0, float64(groups.Size))
		requireRange(key+".delivery_share", groups.DeliveryShare, 0, 1)
		require(groups.Count == 0 || groups.Size >= 2, "%s.size is %d, expected at least 2", key, groups.Size)
		require(groups.DeliveryShare == 0 || groups.Count > 0, "%[1]s.delivery_share requires %[1]s.count", key)
	}
	requireRange("inbox.senders", float64(w.Inbox.Senders), 0, maxCount)
	requireRange("inbox.delivery_share", w.Inbox.DeliveryShare, 0, 1)
	require(w.Inbox.DeliveryShare == 0 || w.Inbox.Senders > 0, "inbox.delivery_share requires inbox.senders")
	w.Phones.validate(requireRange)
	w.Photos.validate(requireRange)
	require(w.Photos.Share == 0 || w.Phones.Count > 0, "photos.share requires phones.count")
	require(w.Phones.DeliveryShare == 0 || w.Phones.Count > 0, "phones.delivery_share requires phones.count")
	requireRange("the sum of each delivery_share", w.sumDeliveryShares(), 0, 1)
	requireRange("reports.share", w.Reports.Share, 0, 1)

	requireRange("modifications.edit_share", w.Modifications.EditShare, 0, 1)
	requireRange("modifications.response_share", w.Modifications.ResponseShare, 0, 1)
	require(!w.Modifications.IsEnabled() || w.KeepHistories, "modifications requires keep_histories")

	requireRange("actions.rate", w.Actions.Rate, 0, 100)
	requireDuration("actions.duration", w.Actions.Duration, 0)
	require(w.Actions.Rate == 0 || len(w.Actions.Kinds) > 0 && w.KeepHistories, "actions.rate requires actions.kinds and keep_histories")
	for _, kind := range w.Actions.Kinds {
		require(slices.Contains(actionKinds, kind), "actions.kinds has %q, expected some of %v", kind, actionKinds)
	}

	require(len(w.Phases) > 0, "at least one [[phase]] is required")
	var messageCount float64
	for _, phase := range w.Phases {
		requireDuration("phase.duration", phase.Duration, 0.001)
		requireRange("phase.rate", phase.Rate, 0, maxCount)
		requireRange("phase.boosted_share", phase.BoostedShare, 0, 1)
		requireRange("phase.simultaneous_posts", float64(phase.SimultaneousPosts), 0, maxCount)
		messageCount += phase.Rate * time.Duration(phase.Duration+w.Warmup).Seconds()
	}
	requireRange("the message count", messageCount, 0, maxMessageCount)
	for _, size := range w.Sizes {
		requireRange("size.bytes", float64(size.Bytes), textPrefixSize, franking.MaxTextSize)
		requireRange("size.weight", size.Weight, 1e-9, maxCount)
	}

	weights := []float64{w.Flood.Genuine, w.Flood.Forged, w.Flood.Altered, w.Flood.Replayed}
	for _, weight := range weights {
		requireRange("a flood weight", weight, 0, maxCount)
	}
	requireRange("flood.members", float64(w.Flood.Members), 0, maxCount)
	requireRange("flood.rate", w.Flood.Rate, 0, maxCount)
	require(w.Flood.Rate == 0 || (w.Flood.Members > 0 && slices.Max(weights) > 0), "flood.rate requires flood.members, and one of genuine, forged, altered and replayed")
	for _, fault := range w.Faults {
		requireDuration("fault.at", fault.At, 0)
		requireDuration("fault.duration", fault.Duration, 0)
		requireDuration("fault.delay", fault.Delay, 0)
		require(fault.LeaderOf == "" || fault.FollowerOf == "", "a fault sets both leader_of and follower_of, expected at most one")
	}
	requireDuration("random_faults.max_duration", w.RandomFaults.MaxDuration, 0.001)
	requireDuration("random_faults.gap", w.RandomFaults.Gap, 0)
	requireDuration("random_faults.outage_interval", w.RandomFaults.OutageInterval, 0)
	requireRange("random_faults.restarting_members", float64(w.RandomFaults.RestartingMembers), 0, 64)
	return errors.Join(problems...)
}
