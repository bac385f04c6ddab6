package provision

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/testutil"
)

const sampleSetupPath = "../../../deploy/operator.toml"

func formatSetup(groupNames ...string) string {
	text := "format = 1\n"
	for _, name := range groupNames {
		text += fmt.Sprintf("[[group]]\nname = %q\nhosts = ['%[1]s-a', '%[1]s-b', '%[1]s-c']\n", name)
	}
	return text
}

// setupOperator is one operator's directory and setup file.
type setupOperator struct {
	Deployment
	text string
}

func (o setupOperator) setUp() (SetupProgress, error) {
	return o.SetUp(testutil.RequireValue(parseSetup([]byte(o.text))), func() (string, error) { return "passphrase", nil })
}

// createSetupOperators returns the six operators, moderation last. They have no backups to write, which take a second each.
func createSetupOperators(t *testing.T) (operators []setupOperator) {
	for _, names := range [][]string{{"hop1"}, {"hop2"}, {"hop3"}, {"hop4"}, {"hop5", "mailbox"}, {"moderation"}} {
		operator := setupOperator{Deployment(t.TempDir()), formatSetup(names...)}
		for _, name := range names {
			testutil.RequireNoError(t, writeFile(operator.joinPath(name, backupMarkerName), nil))
		}
		operators = append(operators, operator)
	}
	return operators
}

// exchangeFiles calls setUp for each of senders, and then gives their public files to recipients.
func exchangeFiles(t *testing.T, senders, recipients []setupOperator) {
	var paths []string
	for _, sender := range senders {
		paths = append(paths, testutil.RequireValue(sender.setUp()).Outgoing...)
	}
	for _, recipient := range recipients {
		for _, path := range paths {
			testutil.RequireNoError(t, writeFile(recipient.joinPath(publicDirectoryName, filepath.Base(path)), []byte(readText(t, path))))
		}
	}
}

func TestSetupTakesThreeExchanges(t *testing.T) {
	operators := createSetupOperators(t)
	others, moderation := operators[:5], operators[5:]
	for _, senders := range [][]setupOperator{others, moderation, others} {
		exchangeFiles(t, senders, operators)
	}
	var bundles []string
	for _, operator := range operators {
		progress := testutil.RequireValue(operator.setUp())
		keyPaths := testutil.RequireValue(filepath.Glob(operator.joinPath("*", identityKeyFileName)))
		if groupCount := strings.Count(operator.text, "[[group]]"); len(progress.Missing) > 0 || len(keyPaths) != groupCount {
			t.Errorf("an operator of %d groups lacks %v and has the keys %v", groupCount, progress.Missing, keyPaths)
		}
		bundles = append(bundles, progress.Bundles...)
	}
	if len(bundles) != 21 {
		t.Errorf("the bundles are %v, expected 21", bundles)
	}
	for _, bundle := range bundles {
		testutil.RequireValue(testutil.RequireValue(LoadNodeConfig(filepath.Join(bundle, configFileName))).LoadFiles())
	}

	// A change after signing goes through topology.toml, and reaches the bundles that exist.
	hop2 := operators[1]
	hop2.text += "active_members = 7"
	_, err := hop2.setUp()
	expectError(t, err, "hush operator sign")
	testutil.RequireValue(signEdit(t, hop2.Deployment, setMemberCount))
	bundle := Deployment(testutil.RequireValue(hop2.setUp()).Bundles[0])
	if version := testutil.RequireValue(bundle.LoadStore()).Topology(testedOperator).Version; version != 2 {
		t.Errorf("the bundle has version %d, expected 2", version)
	}
}

// Each file is written atomically, so a kill leaves a prefix of the writes.
func TestSetupRepeatsAfterEachWrite(t *testing.T) {
	operators := createSetupOperators(t)
	others, moderation := operators[:5], operators[5]
	exchangeFiles(t, others, operators)
	checkPrefixes := func(paths ...string) {
		testutil.RequireValue(moderation.setUp())
		for index := range paths {
			killed := setupOperator{copyDeployment(t, moderation.Deployment), moderation.text}
			for _, path := range paths[index:] {
				testutil.RequireNoError(t, os.Remove(killed.joinPath(path)))
			}
			testutil.RequireValue(killed.setUp())
			for position, path := range paths {
				isRedrawn := path == "bundles/moderation-1/tls.pem"
				if text := readText(t, killed.joinPath(path)); position < index && !isRedrawn && text != readText(t, moderation.joinPath(path)) {
					t.Errorf("after a kill before %s, the repeated call changed %s", paths[index], path)
				}
			}
		}
	}
	checkPrefixes("moderation/identity.key", "public/moderation.identity", "public/genesis", "moderation/topology.toml",
		"moderation/published.topology", "moderation/base.topology", "public/moderation.topology")
	exchangeFiles(t, operators[5:], operators)
	exchangeFiles(t, others, operators)
	checkPrefixes("bundles/moderation-1/public/genesis", "bundles/moderation-1/identity.key", "bundles/moderation-1/public/hop1.topology",
		"bundles/moderation-1/tls.pem", "bundles/moderation-1/node.toml")
}

func TestSetupBacksUpEachKeyOnce(t *testing.T) {
	t.Parallel()
	operator := setupOperator{Deployment(t.TempDir()), readText(t, sampleSetupPath)}
	backupPath := testutil.RequireValue(operator.setUp()).Backups[0]
	// The repeated call accepts only a backup that holds the key.
	testutil.RequireNoError(t, os.Remove(operator.joinPath("hop2", backupMarkerName)))
	testutil.RequireValue(operator.setUp())
	other := setupOperator{Deployment(t.TempDir()), operator.text}
	testutil.RequireNoError(t, os.Rename(backupPath, other.joinPath(filepath.Base(backupPath))))
	if backups := testutil.RequireValue(operator.setUp()).Backups; len(backups) > 0 {
		t.Errorf("the call wrote %v again", backups)
	}
	_, err := other.setUp()
	expectError(t, err, "another key")
}

func TestSetupSignsOnlyTheAgreedGenesis(t *testing.T) {
	for expected, alter := range map[string]func(operators []setupOperator){
		"round_interval_ms": func(operators []setupOperator) { operators[5].text += "[parameters]\nround_interval_ms = 250" },
		"do not use this genesis": func(operators []setupOperator) {
			exchangeFiles(t, createSetupOperators(t)[2:3], operators[5:])
		},
	} {
		operators := createSetupOperators(t)
		exchangeFiles(t, operators[:5], operators)
		alter(operators)
		exchangeFiles(t, operators[5:], operators)
		_, err := operators[0].setUp()
		if expectError(t, err, expected); fileExists(operators[0].GetSignedTopologyPath(directory.Entry)) {
			t.Errorf("the operator signed despite %q", expected)
		}
	}
}

func TestSetupKeepsAnotherOperatorsIdentity(t *testing.T) {
	first, second := createSetupOperators(t)[:1], createSetupOperators(t)[:1]
	exchangeFiles(t, first, second)
	_, err := second[0].setUp()
	expectError(t, err, "check that the group is yours")
}

func TestSetupFileErrorsNameTheCause(t *testing.T) {
	for text, expected := range map[string]string{
		formatSetup():                                                             "has a [[group]] for []",
		formatSetup("hop5"):                                                       "two for hop5 and mailbox",
		formatSetup("hop1", "hop5"):                                               "has a [[group]] for [hop1 hop5]",
		formatSetup("hop6"):                                                       `unknown operator "hop6"`,
		formatSetup("hop2") + "control_replicas = 5":                              "hosts lists 3, and control_replicas (5)",
		formatSetup("hop2") + "fronts = 1":                                        `"fronts" does not apply to hop2`,
		formatSetup("hop2") + "workers = 1":                                       `line 5: unknown key "group.workers"`,
		formatSetup("hop2") + "admin_address = '7402'":                            "expected HOST:PORT",
		formatSetup("hop2") + "[parameters]\nround_interval_ms = 0":               "round_interval_ms is 0",
		strings.Replace(formatSetup("hop5", "mailbox"), "mailbox-a", "hop5-a", 1): "hop5-a is listed twice",
	} {
		_, err := parseSetup([]byte(text))
		expectError(t, err, expected)
	}
}

func TestSetupFileHasTheKeysOfEachGroup(t *testing.T) {
	text := strings.Replace(formatSetup("hop5", "mailbox"), "'mailbox-c'", "'mailbox-c', 'd', 'e', 'F '", 1)
	mailbox := testutil.RequireValue(parseSetup([]byte(text + "dedicated_control = true\nfirst_port = 9000"))).groups[1].topology
	if !slices.Equal(mailbox.Shards[0].Replicas, []string{"mailbox-4", "mailbox-5", "mailbox-6"}) || mailbox.Nodes[5].Address != "f:9000" {
		t.Errorf("the topology is %v, expected a shard on the last three hosts", mailbox)
	}
}
