package operatorcli

import (
	"regexp"
	"strings"
	"testing"

	"hushmarket.example/hush/internal/base/health"
	"hushmarket.example/hush/internal/deploy/localcluster"
	"hushmarket.example/hush/internal/deploy/provision"
	"hushmarket.example/hush/internal/node/daemon"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/testutil"
)

func TestStatusTextShowsOutliers(t *testing.T) {
	network := provision.TestNetwork{Parameters: directory.NewDefaultParameters()}
	store := testutil.RequireValue(localcluster.Create(t.TempDir(), network, localcluster.Options{})).Store
	for level, expected := range map[health.Level]struct{ nodeRow, clusterRow string }{
		health.LevelNormal:  {},
		health.LevelEjected: {"Outlier level\t2, much slower than its peers", "hop2-1\t\t-\tcontrol worker\tready: outlier level 2, much slower than its peers"},
	} {
		detail := &daemon.Status{Name: "hop2-1", Ready: true, OutlierLevel: level}
		var nodeText, clusterText strings.Builder
		writeNodeStatus(&nodeText, detail)
		if row := regexp.MustCompile(`Outlier.*`).FindString(nodeText.String()); row != expected.nodeRow {
			t.Errorf("level %d: node status has row %q, expected %q", level, row, expected.nodeRow)
		}
		status := clusterStatus{Nodes: []localcluster.NodeStatus{{Name: detail.Name, Group: "hop2", State: localcluster.StateReady, Detail: detail}}}
		status.writeText(&clusterText, store, true)
		if row := regexp.MustCompile(`hop2-1.*`).FindString(clusterText.String()); row != expected.clusterRow {
			t.Errorf("level %d: cluster status has row %q, expected %q", level, row, expected.clusterRow)
		}
		if !strings.Contains(clusterText.String(), "1 of 1 nodes are ready") {
			t.Errorf("level %d: cluster status does not count the node as ready:\n%s", level, &clusterText)
		}
	}
}
