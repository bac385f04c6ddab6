package provision

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// The defaults of a setup file, and of the corresponding flags.
const (
	DefaultFirstPort     = 7400
	DefaultDataDirectory = "/var/lib/hush"
)

// setupFile is operator.toml. Its keys are the flags of "hush operator init", "genesis" and "bundle".
type setupFile struct {
	Format     int             `toml:"format"`
	Parameters parametersEntry `toml:"parameters"`
	Groups     []groupEntry    `toml:"group"`
}

type parametersEntry struct {
	RoundIntervalMs uint32 `toml:"round_interval_ms"`
	RoundTimeoutMs  uint32 `toml:"round_timeout_ms"`
	MaxRoundSize    uint32 `toml:"max_round_size"`
	RecordBodySize  uint32 `toml:"record_body_size"`
	RecordsPerReply uint32 `toml:"records_per_reply"`
	ForegroundSlots uint32 `toml:"foreground_slots"`
	CommitmentBatch uint32 `toml:"commitment_batch"`
	EpochRounds     uint64 `toml:"epoch_rounds"`
	OnionKeyRounds  uint64 `toml:"onion_key_rounds"`
}

type groupEntry struct {
	Name  string   `toml:"name"`
	Hosts []string `toml:"hosts"`
	Shape
	FirstPort     uint16 `toml:"first_port"`
	AdminAddress  string `toml:"admin_address"`
	DataDirectory string `toml:"data_dir"`
}

// Setup is a validated setup file: all that one operator chooses for a new network.
type Setup struct {
	// parameters has no unset field.
	parameters *hushpb.Parameters
	groups     []setupGroup
}

type setupGroup struct {
	topology                    *hushpb.Topology
	adminAddress, dataDirectory string
}

// LoadSetup reads a setup file.
func LoadSetup(path string) (*Setup, error) { return parseFile(path, parseSetup) }

func parseSetup(data []byte) (*Setup, error) {
	p := directory.NewDefaultParameters()
	file := setupFile{Parameters: parametersEntry{
		p.RoundIntervalMs, p.RoundTimeoutMs, p.MaxRoundSize, p.RecordBodySize, p.RecordsPerReply,
		p.ForegroundSlots, p.CommitmentBatch, p.EpochRounds, p.OnionKeyRounds,
	}}
	if err := DecodeTOML(data, &file); err != nil {
		return nil, err
	}
	entry := file.Parameters
	parameters, err := directory.CompleteParameters(&hushpb.Parameters{
		RoundIntervalMs: entry.RoundIntervalMs, RoundTimeoutMs: entry.RoundTimeoutMs, MaxRoundSize: entry.MaxRoundSize,
		RecordBodySize: entry.RecordBodySize, RecordsPerReply: entry.RecordsPerReply, ForegroundSlots: entry.ForegroundSlots,
		CommitmentBatch: entry.CommitmentBatch, EpochRounds: entry.EpochRounds, OnionKeyRounds: entry.OnionKeyRounds,
	})
	if err := errors.Join(validateFormat(file.Format), err); err != nil {
		return nil, err
	}
	setup := &Setup{parameters: parameters}
	var allHosts []string
	for index, entry := range file.Groups {
		group, err := entry.buildGroup()
		if err != nil {
			return nil, fmt.Errorf("[[group]] %d: %w", index+1, err)
		}
		setup.groups, allHosts = append(setup.groups, group), append(allHosts, entry.Hosts...)
	}
	if err := validateOwnership(setup.groups); err != nil {
		return nil, err
	}
	_, err = ParseHosts([]byte(strings.Join(allHosts, "\n"))) // Two groups on one host would share its ports.
	return setup, err
}

// validateOwnership refuses a file with which one operator would hold another's key.
func validateOwnership(groups []setupGroup) error {
	var names []string
	for _, group := range groups {
		names = append(names, directory.FormatOperator(group.topology.Operator))
	}
	slices.Sort(names)
	pair := []string{directory.FormatOperator(directory.Exit), directory.FormatOperator(directory.Mailbox)}
	if slices.Equal(names, pair) || len(names) == 1 && !slices.Contains(pair, names[0]) {
		return nil
	}
	return fmt.Errorf("the file has a [[group]] for %v, expected one for hop1, hop2, hop3, hop4 or moderation, or two for hop5 and mailbox", names)
}

func (e groupEntry) buildGroup() (setupGroup, error) {
	operator, err := directory.ParseOperator(e.Name)
	if err != nil {
		return setupGroup{}, err
	}
	hosts, err := ParseHosts([]byte(strings.Join(e.Hosts, "\n")))
	group := setupGroup{
		adminAddress:  cmp.Or(strings.TrimSpace(e.AdminAddress), DefaultAdminAddress),
		dataDirectory: cmp.Or(strings.TrimSpace(e.DataDirectory), DefaultDataDirectory),
	}
	err = errors.Join(err, e.validateKeys(operator), e.validateCounts(operator <= directory.Exit))
	if err := errors.Join(err, validateAddress("admin_address", group.adminAddress, false)); err != nil {
		return group, err
	}
	group.topology = e.BuildTopology(operator)
	if nodeCount := len(group.topology.Nodes); nodeCount != len(hosts) {
		return group, fmt.Errorf("hosts lists %d, and control_replicas (%d) and the other counts give %d nodes: expected a host for each node",
			len(hosts), len(group.topology.Control), nodeCount)
	}
	return group, AssignAddresses(group.topology, NewHostAllocator(hosts, cmp.Or(e.FirstPort, DefaultFirstPort)))
}

// validateKeys refuses a setting that Shape.BuildTopology would ignore.
func (e groupEntry) validateKeys(operator directory.Operator) error {
	isEntry, isHop, isMailbox := operator == directory.Entry, operator <= directory.Exit, operator == directory.Mailbox
	return refuseInapplicableKeys(operator, []applicableKey{
		{"dedicated_control", e.DedicatedControl, isHop || isMailbox},
		{"extra_workers", e.ExtraWorkerCount != 0, isHop},
		{"share_workers", e.ShareWorkerCount != 0, directory.HasShareWorkers(operator)},
		{"fronts", e.FrontCount != 0, isEntry},
		{"entry_shards", e.EntryShardCount != 0, isEntry},
		{"mailbox_shards", e.MailboxShardCount != 0, isMailbox},
		{"partitions", e.PartitionCount != 0, isEntry},
		{"round_capacity", e.RoundCapacity != 0, isEntry},
		{"active_members", e.ActiveMemberCount != 0, isHop},
	})
}
