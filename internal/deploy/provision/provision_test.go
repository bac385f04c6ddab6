package provision

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
)

func expectError(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("error is %v, expected one with %q", err, expected)
	}
}

func createNetwork(t testing.TB, shape Shape) (Deployment, *directory.Store) {
	d := Deployment(t.TempDir())
	testutil.RequireNoError(t, d.CreateTestNetwork(TestNetwork{Shape: shape, Allocate: NewHostAllocator([]Host{{Name: "a"}, {Name: "b"}, {Name: "c"}, {Name: "d"}, {Name: "e"}}, 7400)}))
	store, err := d.LoadStore()
	testutil.RequireNoError(t, err)
	return d, store
}

func readText(t testing.TB, path string) string {
	content, err := os.ReadFile(path)
	testutil.RequireNoError(t, err)
	return string(content)
}

func TestDedicatedShape(t *testing.T) {
	d, store := createNetwork(t, Shape{ControlCount: 5, DedicatedControl: true, ExtraWorkerCount: 2, EntryShardCount: 2})
	entry := store.Topology(directory.Entry)
	if !slices.Equal(entry.Shards[0].Replicas, []string{"hop1-6", "hop1-7", "hop1-8"}) || !slices.Equal(entry.Workers, []string{"hop1-12", "hop1-13"}) {
		t.Fatalf("the entry's topology is %v", entry.Topology)
	}
	if node := entry.FindNode("hop1-7"); node.Address != "b:7401" || node.PublicAddress != "b:7402" {
		t.Errorf("node is %v, expected ports 7401 and 7402 of host b", node)
	}
	for name, expectsKey := range map[string]bool{"hop1-1": true, "hop1-6": true, "hop1-12": false} {
		config, err := LoadNodeConfig(d.GetNodeConfigPath(name))
		testutil.RequireNoError(t, err)
		files, err := config.LoadFiles()
		testutil.RequireNoError(t, err)
		if hasKey := files.IdentityKey != nil; hasKey != expectsKey || !strings.HasPrefix(config.AdminAddress, "127.0.0.1:") {
			t.Errorf("%s has configuration %+v", name, config)
		}
	}
	if err := d.CreateTestNetwork(TestNetwork{}); !errors.Is(err, fs.ErrExist) {
		t.Errorf("provisioning a used directory returned %v, expected fs.ErrExist", err)
	}
}

func TestNodeConfigErrors(t *testing.T) {
	d, _ := createNetwork(t, Shape{})
	path := d.GetNodeConfigPath("hop2-1")
	original := readText(t, path)
	loadConfig := func(text string) error {
		testutil.RequireNoError(t, writeFile(path, []byte(text)))
		config, err := LoadNodeConfig(path)
		if err == nil {
			_, err = config.LoadFiles()
		}
		return err
	}
	testutil.RequireNoError(t, loadConfig("\ufeff"+strings.ReplaceAll(original, "\n", "\r\n")))
	for _, test := range []struct{ old, replacement, expected string }{
		{"\nname =", "\ntitle =", `node.toml: line 3: unknown key "title"`},
		{"format = 1", "format = 'one'", "node.toml: line 1"},
		{"format = 1", "format = 2", "format is 2"},
		{"data_dir", "#", `"data_dir" is required`},
		{"'127.0.0.1:", "'", "expected HOST:PORT"},
		{"'INFO'", "'loud'", "loud"},
		{"'hop2-1'", "'hop2-9'", "not in version 1"},
		{"'tls.pem'", "'../hop2-2/tls.pem'", `expected "hop2-1"`},
		{"hop2/identity", "hop3/identity", "not the identity key of hop2"},
		{"identity_key_file", "#", "identity_key_file is required"},
	} {
		expectError(t, loadConfig(strings.Replace(original, test.old, test.replacement, 1)), test.expected)
	}
}

func TestSignTopology(t *testing.T) {
	d, store := createNetwork(t, Shape{MailboxShardCount: 2})
	current := store.Topology(directory.Mailbox).Topology
	signEdit := func(edit func(*hushpb.Topology), occupiedShards ...uint32) error {
		edited := proto.CloneOf(current)
		edit(edited)
		testutil.RequireNoError(t, d.WriteTopology(edited))
		signed, err := d.SignTopology(store.Network, directory.Mailbox, occupiedShards)
		if err == nil {
			current = signed.Topology
		}
		return err
	}
	removeShard := func(t *hushpb.Topology) { t.Shards = t.Shards[:1] }
	for expected, edit := range map[string]func(*hushpb.Topology){
		"shard 2 is still active":      removeShard,
		"control without a quorum":     func(t *hushpb.Topology) { t.Control = []string{"mailbox-1", "mailbox-4", "mailbox-5"} },
		"shard 2 without a quorum":     func(t *hushpb.Topology) { t.Shards[1].Replicas = t.Shards[1].Replicas[:1] },
		"must be new nodes":            func(t *hushpb.Topology) { t.Shards[1].Number = 3 },
		"unknown or repeated":          func(t *hushpb.Topology) { t.Control[0] = "mailbox-9" },
		"are both":                     func(t *hushpb.Topology) { t.Nodes[0].Address = t.Nodes[1].Address },
		"expected HOST:PORT":           func(t *hushpb.Topology) { t.Nodes[0].Address = "a" },
		`"workers" does not apply to `: func(t *hushpb.Topology) { t.Workers = t.Control },
	} {
		expectError(t, signEdit(edit), expected)
	}
	testutil.RequireNoError(t, signEdit(func(*hushpb.Topology) {}))
	testutil.RequireNoError(t, signEdit(func(t *hushpb.Topology) { t.Shards[1].Draining = true }))
	expectError(t, signEdit(removeShard), "cannot confirm")
	expectError(t, signEdit(removeShard, 1, 2), ErrNotDrained.Error())
	testutil.RequireNoError(t, signEdit(removeShard, 1))
	if current.Version != 3 {
		t.Errorf("version after two changes is %d, expected 3", current.Version)
	}
}

func TestFirstSignatureChecksGenesis(t *testing.T) {
	d, store := createNetwork(t, Shape{})
	other, _ := createNetwork(t, Shape{})
	testutil.RequireNoError(t, os.Remove(d.GetSignedTopologyPath(directory.Entry)))
	for source, expected := range map[directory.Operator]string{directory.Exit: "do not use this genesis", directory.Mailbox: "HOP5 PUBLIC KEY"} {
		testutil.RequireNoError(t, os.Rename(other.GetDescriptorPath(source), d.GetDescriptorPath(directory.Exit)))
		_, err := d.SignTopology(store.Network, directory.Entry, nil)
		expectError(t, err, expected)
	}
}

func TestBackupRefusals(t *testing.T) {
	d, _ := createNetwork(t, Shape{})
	exported, err := d.ExportIdentity(directory.Entry)
	testutil.RequireNoError(t, err)
	expectError(t, d.RestoreIdentity(directory.Exit, exported), "not the identity key of hop5")
	path := filepath.Join(t.TempDir(), "backup.age")
	testutil.RequireNoError(t, WriteBackup(path, exported, "right"))
	_, err = ReadBackup(path, "wrong")
	expectError(t, err, "passphrase is wrong")
}

func TestSaveTopologiesRestoresOnlyOwnEditableTopology(t *testing.T) {
	d, store := createNetwork(t, Shape{})
	expected := readText(t, d.GetTopologyPath(directory.Entry))
	testutil.RequireNoError(t, os.Remove(d.GetTopologyPath(directory.Entry)))
	testutil.RequireNoError(t, os.RemoveAll(filepath.Dir(d.GetTopologyPath(directory.Exit))))
	testutil.RequireNoError(t, d.SaveTopologies(store))
	if restored := readText(t, d.GetTopologyPath(directory.Entry)); restored != expected {
		t.Errorf("restored topology.toml is %q, expected %q", restored, expected)
	}
	if _, err := os.Stat(d.GetTopologyPath(directory.Exit)); err == nil {
		t.Error("SaveTopologies wrote topology.toml for an operator whose identity key is absent")
	}
}

// TestTopologyFileCoversEveryField fails when hushpb.Topology gains a field that topology.toml would drop.
func TestTopologyFileCoversEveryField(t *testing.T) {
	_, store := createNetwork(t, Shape{RoundCapacity: 5, ActiveMemberCount: 7, ShareWorkerCount: 1, FrontCount: 1})
	merged := new(hushpb.Topology)
	for _, operator := range directory.Operators {
		topology := proto.CloneOf(store.Topology(operator).Topology)
		if operator == directory.Mailbox {
			topology.AcceptedLossRound, topology.DiskReserveMib, topology.ChunkReserveMib = 9, 9, 9
		}
		if operator == directory.Moderation {
			topology.ReadClass = &hushpb.ClassParameters{RecordsPerReply: 2}
			topology.UploadClass = &hushpb.UploadParameters{MegabytesPerDay: 20, BurstMegabytes: 30, CoverUploadsPerDay: 3}
		}
		proto.Merge(merged, testutil.RequireValue(parseTopology(testutil.RequireValue(encodeTopology(topology)))))
	}
	merged.Version, merged.RemovedShards = 1, []uint32{9} // Signing assigns them.
	fields := merged.ProtoReflect().Descriptor().Fields()
	for index := range fields.Len() {
		if !merged.ProtoReflect().Has(fields.Get(index)) {
			t.Errorf("topology.toml lacks %s", fields.Get(index).Name())
		}
	}
}

func TestParseHosts(t *testing.T) {
	hosts, err := ParseHosts([]byte("\ufeff Node1 , node2\r\n# comment\r\n10.0.0.1 # rack 2\n::1\n"))
	if expected := []Host{{Name: "node1"}, {Name: "node2"}, {Name: "10.0.0.1"}, {Name: "::1"}}; err != nil || !slices.Equal(hosts, expected) {
		t.Errorf("hosts are %q (%v), expected %q", hosts, err, expected)
	}
	for text, expected := range map[string]string{"a A": "twice", "a:7400": "without a port", "# none": "empty", "a@x b": "all or none", "a@x_y": "site is"} {
		_, err := ParseHosts([]byte(text))
		expectError(t, err, expected)
	}
}

func TestEachGroupHasOneReplicaInEachSite(t *testing.T) {
	hosts := testutil.RequireValue(ParseHosts([]byte("a1@A a2@a\nb1@b b2@b\nc1@c c2@c")))
	d := Deployment(t.TempDir())
	testutil.RequireNoError(t, d.CreateTestNetwork(TestNetwork{Shape: Shape{EntryShardCount: 3, ExtraWorkerCount: 2}, Allocate: NewHostAllocator(hosts, 7400)}))
	store := testutil.RequireValue(d.LoadStore())
	for _, operator := range directory.Operators {
		topology := store.Topology(operator)
		for _, group := range append(topology.Shards, &hushpb.Shard{Replicas: topology.Control}) {
			var sites []string
			for _, name := range group.Replicas {
				node := topology.FindNode(name)
				if sites = append(sites, node.Site); node.Site != node.Address[:1] {
					t.Errorf("node %v does not have the site of its host", node)
				}
			}
			if slices.Sort(sites); !slices.Equal(sites, []string{"a", "b", "c"}) {
				t.Errorf("the sites of %v are %v, expected a, b and c", group.Replicas, sites)
			}
		}
	}
}

func FuzzParsers(f *testing.F) {
	d, _ := createNetwork(f, Shape{})
	for _, path := range []string{d.GetTopologyPath(directory.Entry), d.GetNodeConfigPath("hop1-1"), d.GetIdentityKeyPath(directory.Entry)} {
		f.Add([]byte(readText(f, path)))
	}
	f.Add([]byte(readText(f, sampleSetupPath)))
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = parseNodeConfig(data)
		_, _ = ParseHosts(data)
		_, _ = parseSetup(data)
		_, _ = decodePrivateKey(data)
		if topology, err := parseTopology(data); err == nil {
			encoded, err := encodeTopology(topology)
			testutil.RequireNoError(t, err)
			if reparsed, err := parseTopology(encoded); err != nil || !proto.Equal(reparsed, topology) {
				t.Fatalf("topology %v became %v (%v)", topology, reparsed, err)
			}
		}
	})
}

func TestOneControlReplicaGivesEachGroupOneNode(t *testing.T) {
	_, store := createNetwork(t, Shape{ControlCount: 1, MailboxShardCount: 2})
	if mailbox := store.Topology(directory.Mailbox); len(mailbox.Nodes) != 2 || len(mailbox.Shards[0].Replicas) != 1 || len(mailbox.Shards[1].Replicas) != 1 {
		t.Errorf("the mailbox topology is %v, expected two shards on one node each", mailbox.Topology)
	}
	expectError(t, Shape{ControlCount: 2}.Validate(), "expected 1, or 3 to 9")
}
