package operatorcli_test

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"hushmarket.example/hush/internal/app/cli/operatorcli/operatortest"
	"hushmarket.example/hush/internal/deploy/localcluster"
	"hushmarket.example/hush/internal/deploy/provision"
	"hushmarket.example/hush/internal/node/daemon"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/testutil"
)

type separateOperators struct {
	fixture
	*operatortest.Network
}

func (s *separateOperators) startNetwork() {
	// The status names the operator that has not started, and then its missing replica.
	for _, group := range s.Groups {
		for number := 1; number <= 3 && group != "hop3"; number++ {
			s.StartNode(group, fmt.Sprintf("%s-%d", group, number))
		}
	}
	s.waitForCause("hop2-1", "waits for the current directory.*; no answer from any control replica of hop3\n")
	s.StartNode("hop3", "hop3-1")
	s.StartNode("hop3", "hop3-2")
	s.waitForCause("hop3-1", "; no answer from hop3-3\n")
	s.StartNode("hop3", "hop3-3")
	for nodeName := range s.AdminAddresses {
		s.WaitForNode(nodeName)
	}
}

func (s *separateOperators) waitForCause(nodeName, pattern string) {
	nodetest.WaitUntil(s.T, nodeName+" reports "+pattern, func() bool {
		if _, err := daemon.FetchStatus(s.Context(), s.AdminAddresses[nodeName]); err != nil {
			return false
		}
		_, body := s.fetchAdminPage(nodeName, "/readyz")
		return regexp.MustCompile(pattern).MatchString(body)
	})
}

func (s *separateOperators) fetchAdminPage(nodeName, path string) (statusCode int, body string) {
	response := testutil.RequireValue(http.Get("http://" + s.AdminAddresses[nodeName] + path)) //nolint:bodyclose // The linter does not see through testutil.RequireValue.
	defer response.Body.Close()
	return response.StatusCode, string(testutil.RequireValue(io.ReadAll(response.Body)))
}

// checkAlertRules checks that some node exports each metric of the alert rules and the dashboard, with the label that the rule selects.
func (s *separateOperators) checkAlertRules() {
	var exported strings.Builder
	for nodeName := range s.AdminAddresses {
		_, body := s.fetchAdminPage(nodeName, "/metrics")
		exported.WriteString(body)
	}
	rules, dashboard := testutil.RequireValue(os.ReadFile("../../../../deploy/alerts.yml")), testutil.RequireValue(os.ReadFile("../../../../deploy/dashboard.json"))
	selectors := regexp.MustCompile(`(hush_\w+)(?:\{(.*?)\})?`).FindAllStringSubmatch(string(rules)+string(dashboard), -1)
	if len(selectors) == 0 {
		s.Error("the alert rules name no metric")
	}
	for _, selector := range selectors {
		if !regexp.MustCompile(`\n` + selector[1] + `[{ ].*` + regexp.QuoteMeta(selector[2])).MatchString(exported.String()) {
			s.Errorf("no node exports %s", selector[0])
		}
	}
}

func TestSeparateOperators(t *testing.T) {
	f := newFixture(t)
	s := &separateOperators{f, operatortest.CreateNetwork(t)}
	s.startNetwork()
	c := s.startConversation(s.createInvite(testutil.RequireValue(localcluster.Open(s.GetDirectory("moderation"), localcluster.Options{}))))
	messageID := c.deliverMessage()

	// Hop 2's operator loses its directory, restores it, and moves all mixing to a new worker.
	backupPath := filepath.Join(s.Root, "hop2.age")
	s.RunAs("hop2", "backup", "hop2", backupPath)
	testutil.PanicOnError(os.RemoveAll(s.GetDirectory("hop2")))
	testutil.PanicOnError(os.CopyFS(filepath.Join(s.GetDirectory("hop2"), "public"), os.DirFS(filepath.Join(s.Root, "hop2-1", "public"))))
	s.RunAs("hop2", "restore", "hop2", backupPath)
	staleDirectory := filepath.Join(s.Root, "stale")
	testutil.PanicOnError(os.CopyFS(staleDirectory, os.DirFS(s.GetDirectory("hop2"))))
	s.EditTopology("hop2", func(text string) string {
		text = regexp.MustCompile(`workers = .*`).ReplaceAllString(text, `workers = ["hop2-new"]`)
		return text + fmt.Sprintf("[[node]]\nname = 'hop2-new'\naddress = %q\n", testutil.RequireValue(provision.AllocateLoopback(nil)))
	})
	s.RunAs("hop2", "publish", "hop2", "--admin-address", s.AdminAddresses["hop2-1"])
	s.StartNode("hop2", "hop2-new")
	if _, err := os.Stat(filepath.Join(s.Root, "hop2-new", "identity.key")); err == nil {
		t.Error("the bundle of a node that only mixes holds the identity key")
	}
	nodetest.WaitUntil(t, "hop4 has hop2's new topology", func() bool { return s.WaitForNode("hop4-1").TopologyVersions["hop2"] == 2 })
	s.RunAs("hop4", "sync", "--admin-address", s.AdminAddresses["hop4-1"])
	if version := testutil.RequireValue(provision.Deployment(s.GetDirectory("hop4")).LoadStore()).Topology(directory.Hops[1]).Version; version != 2 {
		t.Errorf("after sync, hop4's operator has version %d of hop2's topology, expected 2", version)
	}
	c.deliverMessage()
	c.checkReceived()
	c.checkReportVerifies(messageID)

	s.expectFailure("based on version 1", "operator", "publish", "hop2", "--dir", staleDirectory, "--admin-address", s.AdminAddresses["hop2-1"])
	s.expectFailure("no control replica", "operator", "publish", "hop2", "--dir", staleDirectory, "--admin-address", s.AdminAddresses["hop2-new"])
	s.expectFailure("a running node holds", "node", "bootstrap", s.GetConfigFlag("hop2-1"), "--discard-state")
	if output := s.runCommand("node", "bootstrap", s.GetConfigFlag("hop2-1"), "--data-dir", t.TempDir()); !strings.Contains(output, "from version 2") {
		t.Errorf("a node with an old bundle did not bootstrap from the current topology: %s", output)
	}
	for path, expected := range map[string]int{"/healthz": http.StatusOK, "/readyz": http.StatusOK, "/debug/pprof/": http.StatusNotFound} {
		if statusCode, _ := s.fetchAdminPage("hop2-new", path); statusCode != expected {
			t.Errorf("%s has status %d, expected %d", path, statusCode, expected)
		}
	}
	s.checkAlertRules()
	s.checkPublishRequiresRetainedReplica()
}

func (s *separateOperators) checkPublishRequiresRetainedReplica() {
	deployment, operator := provision.Deployment(s.GetDirectory("hop4")), directory.Hops[3]
	original := testutil.RequireValue(deployment.LoadStore()).Topology(operator)
	for oldText, newText := range map[string]string{
		"hop4-1":                            "hop4-new",
		"control = ['hop4-1', ":             "control = [",
		original.FindNode("hop4-1").Address: testutil.RequireValue(provision.AllocateLoopback(nil)),
	} {
		testutil.PanicOnError(deployment.WriteTopology(original.Topology))
		s.EditTopology("hop4", func(text string) string { return strings.ReplaceAll(text, oldText, newText) })
		s.expectFailure("publish through one of [hop4-2 hop4-3]", "operator", "publish", "hop4", "--dir", string(deployment), "--admin-address", s.AdminAddresses["hop4-1"])
	}
	if version := testutil.RequireValue(deployment.LoadStore()).Topology(operator).Version; version != original.Version {
		s.Errorf("a refused publish signed version %d", version)
	}
}
