package provision

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// topologyFile is topology.toml: a hushpb.Topology without its version and removed shards, which signing assigns.
type topologyFile struct {
	Format            int          `toml:"format"`
	Operator          string       `toml:"operator"`
	Control           []string     `toml:"control" comment:"Replicas of the control group: 5 in production."`
	Workers           []string     `toml:"workers,omitempty" comment:"Nodes that mix onions."`
	ShareWorkers      []string     `toml:"share_workers,omitempty" comment:"Nodes that compute the shares of live reads, instead of the workers."`
	Fronts            []string     `toml:"fronts,omitempty" comment:"Nodes that serve live connections, instead of the shards' replicas."`
	PartitionCount    uint32       `toml:"partition_count,omitempty" comment:"Mix partitions of each round, at every hop."`
	RoundCapacity     uint32       `toml:"round_capacity,omitempty" comment:"Most onions admitted to one round."`
	ActiveMemberCount uint64       `toml:"active_member_count,omitempty" comment:"Daily active members. The lowest of the five hops' values sets the number of buckets."`
	AcceptedLossRound uint64       `toml:"accepted_loss_round,omitempty" comment:"A group that lost rounds up to this one resumes without them."`
	DiskReserveMiB    uint32       `toml:"disk_reserve_mib,omitempty" comment:"A shard refuses messages while a replica has less free disk space."`
	ReadClass         *classEntry  `toml:"read_class,omitempty" comment:"Parameters of the read class, for the directories issued from now on."`
	ChunkReserveMiB   uint32       `toml:"chunk_reserve_mib,omitempty" comment:"A shard refuses files below this free disk space."`
	UploadClass       *uploadEntry `toml:"upload_class,omitempty" comment:"Parameters of the upload class, for later directories."`
	Shards            []shardEntry `toml:"shard,omitempty"`
	Nodes             []nodeEntry  `toml:"node"`
}

type classEntry struct {
	RecordsPerReply uint32 `toml:"records_per_reply,omitempty"`
	MaxRoundSlots   uint32 `toml:"max_round_slots,omitempty"`
	SlotsPerMinute  uint32 `toml:"slots_per_minute,omitempty"`
	BurstSlots      uint32 `toml:"burst_slots,omitempty"`
}

type uploadEntry struct {
	MegabytesPerDay    uint32 `toml:"megabytes_per_day,omitempty"`
	BurstMegabytes     uint32 `toml:"burst_megabytes,omitempty"`
	CoverUploadsPerDay uint32 `toml:"cover_uploads_per_day,omitempty"`
}

type shardEntry struct {
	Number   uint32   `toml:"number"`
	Replicas []string `toml:"replicas"`
	Draining bool     `toml:"draining"`
}

type nodeEntry struct {
	Name          string `toml:"name"`
	Address       string `toml:"address"`
	PublicAddress string `toml:"public_address,omitempty"`
	WebSocketURL  string `toml:"websocket_url,omitempty"`
	Site          string `toml:"site,omitempty"`
}

func encodeTopology(t *hushpb.Topology) ([]byte, error) {
	file := topologyFile{
		Format: fileFormat, Operator: directory.FormatOperator(t.Operator), Control: t.Control, Workers: t.Workers, ShareWorkers: t.ShareWorkers, Fronts: t.Fronts,
		PartitionCount: t.PartitionCount, RoundCapacity: t.RoundCapacity,
		ActiveMemberCount: t.ActiveMemberCount, AcceptedLossRound: t.AcceptedLossRound, DiskReserveMiB: t.DiskReserveMib,
		ChunkReserveMiB: t.ChunkReserveMib,
	}
	if class := t.UploadClass; class != nil {
		file.UploadClass = &uploadEntry{class.MegabytesPerDay, class.BurstMegabytes, class.CoverUploadsPerDay}
	}
	if class := t.ReadClass; class != nil {
		file.ReadClass = &classEntry{class.RecordsPerReply, class.MaxRoundSlots, class.SlotsPerMinute, class.BurstSlots}
	}
	for _, shard := range t.Shards {
		file.Shards = append(file.Shards, shardEntry{shard.Number, shard.Replicas, shard.Draining})
	}
	for _, node := range t.Nodes {
		file.Nodes = append(file.Nodes, nodeEntry{node.Name, node.Address, node.PublicAddress, node.WebsocketUrl, node.Site})
	}
	return toml.Marshal(file)
}

func parseTopology(data []byte) (*hushpb.Topology, error) {
	var file topologyFile
	if err := DecodeTOML(data, &file); err != nil {
		return nil, err
	}
	operator, err := directory.ParseOperator(file.Operator)
	t := &hushpb.Topology{
		Operator: operator, Control: file.Control, Workers: file.Workers, ShareWorkers: file.ShareWorkers, Fronts: file.Fronts,
		PartitionCount: file.PartitionCount, RoundCapacity: file.RoundCapacity,
		ActiveMemberCount: file.ActiveMemberCount, AcceptedLossRound: file.AcceptedLossRound, DiskReserveMib: file.DiskReserveMiB,
		ChunkReserveMib: file.ChunkReserveMiB,
	}
	if class := file.UploadClass; class != nil {
		t.UploadClass = &hushpb.UploadParameters{
			MegabytesPerDay: class.MegabytesPerDay, BurstMegabytes: class.BurstMegabytes, CoverUploadsPerDay: class.CoverUploadsPerDay,
		}
	}
	if class := file.ReadClass; class != nil {
		t.ReadClass = &hushpb.ClassParameters{
			RecordsPerReply: class.RecordsPerReply, MaxRoundSlots: class.MaxRoundSlots,
			SlotsPerMinute: class.SlotsPerMinute, BurstSlots: class.BurstSlots,
		}
	}
	for _, shard := range file.Shards {
		t.Shards = append(t.Shards, &hushpb.Shard{Number: shard.Number, Replicas: shard.Replicas, Draining: shard.Draining})
	}
	for _, node := range file.Nodes {
		t.Nodes = append(t.Nodes, &hushpb.Node{
			Name: node.Name, Address: node.Address, PublicAddress: node.PublicAddress, Site: normalizeSite(node.Site),
			WebsocketUrl: strings.ToLower(strings.TrimSpace(node.WebSocketURL)),
		})
	}
	if err := errors.Join(validateFormat(file.Format), err); err != nil {
		return nil, err
	}
	return t, errors.Join(validateApplicableKeys(t), validateNodeAddresses(t))
}

// validateApplicableKeys refuses a setting that the operator's nodes would ignore.
func validateApplicableKeys(t *hushpb.Topology) error {
	return refuseInapplicableKeys(t.Operator, []applicableKey{
		{"workers", len(t.Workers) > 0, t.Operator <= directory.Exit},
		{"share_workers", len(t.ShareWorkers) > 0, directory.HasShareWorkers(t.Operator)},
		{"fronts", len(t.Fronts) > 0, t.Operator == directory.Entry},
		{"shard", len(t.Shards) > 0, t.Operator == directory.Entry || t.Operator == directory.Mailbox},
		{"partition_count", t.PartitionCount > 0, t.Operator == directory.Entry},
		{"round_capacity", t.RoundCapacity > 0, t.Operator == directory.Entry},
		{"active_member_count", t.ActiveMemberCount > 0, t.Operator <= directory.Exit},
		{"disk_reserve_mib", t.DiskReserveMib > 0, t.Operator == directory.Mailbox},
		{"read_class", t.ReadClass != nil, t.Operator == directory.Moderation},
		{"upload_class", t.UploadClass != nil, t.Operator == directory.Moderation},
		{"chunk_reserve_mib", t.ChunkReserveMib > 0, t.Operator == directory.Mailbox},
		{"accepted_loss_round", t.AcceptedLossRound > 0, t.Operator == directory.Mailbox},
	})
}

type applicableKey struct {
	name                string
	isSet, isApplicable bool
}

func refuseInapplicableKeys(operator directory.Operator, keys []applicableKey) error {
	for _, key := range keys {
		if key.isSet && !key.isApplicable {
			return fmt.Errorf("key %q does not apply to %s", key.name, directory.FormatOperator(operator))
		}
	}
	return nil
}

func validateNodeAddresses(t *hushpb.Topology) error {
	var problems []error
	keysByAddress := map[string]string{}
	checkAddress := func(key, address string) {
		if err := validateAddress(key, address, true); err != nil {
			problems = append(problems, err)
		} else if other, isUsed := keysByAddress[address]; isUsed {
			problems = append(problems, fmt.Errorf("%s and %s are both %s", other, key, address))
		}
		keysByAddress[address] = key
	}
	for _, node := range t.Nodes {
		checkAddress("address of node "+node.Name, node.Address)
		if node.PublicAddress != "" || needsPublicAddress(t, node.Name) {
			checkAddress("public_address of node "+node.Name, node.PublicAddress)
		}
		switch endpoint, err := directory.ParseWebSocketURL(node.WebsocketUrl); {
		case node.WebsocketUrl == "":
		case t.Operator != directory.Entry || node.PublicAddress == "":
			problems = append(problems, fmt.Errorf("websocket_url of node %s applies only to an entry node with a public_address", node.Name))
		case err != nil:
			problems = append(problems, fmt.Errorf("websocket_url of node %s: %w", node.Name, err))
		default:
			checkAddress("websocket_url of node "+node.Name, endpoint.GetAddress())
		}
	}
	return errors.Join(problems...)
}

// needsPublicAddress reports whether members or moderators connect to the named node.
func needsPublicAddress(t *hushpb.Topology, nodeName string) bool {
	return t.Operator == directory.Moderation || t.Operator == directory.Entry && (hostsShard(t, nodeName) || slices.Contains(t.Fronts, nodeName))
}

func hostsShard(t *hushpb.Topology, nodeName string) bool {
	return slices.ContainsFunc(t.Shards, func(shard *hushpb.Shard) bool { return slices.Contains(shard.Replicas, nodeName) })
}
