package provision

import (
	"os"
	"path/filepath"
	"testing"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
)

// interruptAt calls run while a directory at path makes the write of that file fail.
func interruptAt(t *testing.T, path string, run func() error) {
	t.Helper()
	testutil.RequireNoError(t, os.RemoveAll(path))
	testutil.RequireNoError(t, os.MkdirAll(path, 0o700))
	if run() == nil {
		t.Fatalf("the call did not write %s", path)
	}
	testutil.RequireNoError(t, os.Remove(path))
}

func TestInterruptedInitializationRepeats(t *testing.T) {
	_, store := createNetwork(t, Shape{})
	d := Deployment(t.TempDir())
	initializeOperator := func() error { return d.InitializeOperator(store.Topology(testedOperator).Topology) }
	interruptAt(t, d.GetDescriptorPath(testedOperator), initializeOperator)
	testutil.RequireNoError(t, initializeOperator())
	expectError(t, initializeOperator(), "already has an identity")
}

func TestInterruptedBundleRepeats(t *testing.T) {
	d, _ := createNetwork(t, Shape{})
	outputDirectory := t.TempDir()
	writeBundle := func() error {
		_, err := d.WriteBundle(outputDirectory, "hop2-1", "data", DefaultAdminAddress)
		return err
	}
	interruptAt(t, filepath.Join(outputDirectory, identityKeyFileName), writeBundle)
	testutil.RequireNoError(t, writeBundle())
	expectError(t, writeBundle(), "refusing to overwrite")
}

func TestInterruptedReplacementOfAnEditIsReported(t *testing.T) {
	first, _ := createNetwork(t, Shape{})
	second := copyDeployment(t, first)
	testutil.RequireValue(signEdit(t, first, setMemberCount))
	edited, path := testutil.RequireValue(second.LoadStore()).Topology(testedOperator).Topology, second.GetTopologyPath(testedOperator)
	removeWorker(edited)
	testutil.RequireNoError(t, second.WriteTopology(edited))
	expected := readText(t, path)
	saveTopologies := func() error { return second.SaveTopologies(testutil.RequireValue(first.LoadStore())) }
	interruptAt(t, second.joinPath("hop2", publishedFileName), saveTopologies)
	expectError(t, saveTopologies(), "repeat the edit")
	testutil.RequireNoError(t, saveTopologies())
	if readText(t, path+".old") != expected {
		t.Error("topology.toml.old does not hold the edit")
	}
}

func TestWorkerBundleGetsNoIdentityKeyFromAnEarlierCall(t *testing.T) {
	d, _ := createNetwork(t, Shape{})
	var workerName string
	testutil.RequireValue(signEdit(t, d, func(topology *hushpb.Topology) {
		workerName = AddNodes(topology, 1)[0]
		testutil.PanicOnError(AssignAddresses(topology, AllocateLoopback))
	}))
	outputDirectory := t.TempDir()
	if _, err := d.WriteBundle(outputDirectory, "hop2-1", "data", "7402"); err == nil || fileExists(filepath.Join(outputDirectory, identityKeyFileName)) {
		t.Errorf("an invalid admin address returned %v, expected an error and no identity key", err)
	}
	testutil.RequireNoError(t, os.Remove(testutil.RequireValue(d.WriteBundle(outputDirectory, "hop2-1", "data", DefaultAdminAddress))))
	_, err := d.WriteBundle(outputDirectory, workerName, "data", DefaultAdminAddress)
	expectError(t, err, "hosts no replica")
}

func TestBundleKeepsNoTemporaryKeyOfAKilledCall(t *testing.T) {
	d, _ := createNetwork(t, Shape{})
	nodeNames := []string{"hop2-1"}
	testutil.RequireValue(signEdit(t, d, func(topology *hushpb.Topology) {
		nodeNames = append(nodeNames, AddNodes(topology, 1)...)
		testutil.PanicOnError(AssignAddresses(topology, AllocateLoopback))
	}))
	for _, nodeName := range nodeNames {
		outputDirectory := t.TempDir()
		for _, fileName := range []string{identityKeyFileName, certificateFileName} {
			testutil.RequireNoError(t, os.WriteFile(filepath.Join(outputDirectory, fileName+".123.tmp"), nil, 0o600))
		}
		testutil.RequireValue(d.WriteBundle(outputDirectory, nodeName, "data", DefaultAdminAddress))
		if paths := testutil.RequireValue(filepath.Glob(filepath.Join(outputDirectory, "*.tmp"))); len(paths) > 0 {
			t.Errorf("the bundle of %s holds %v", nodeName, paths)
		}
	}
}
