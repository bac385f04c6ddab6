package client

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"
)

// A seed determines a run's keys and random choices too. testing/cryptotest seeds a whole process, so each run has its own.

const modelCaseVariable = "HUSH_MODEL_CASE"

// modelCase names one run.
type modelCase struct {
	Mix          string
	Seed         uint64
	HasLiveReads bool
}

// runInProcess returns the digest of the run's mailboxes, or fails with its violation.
func (c modelCase) runInProcess(t *testing.T) string {
	digest, err := c.computeDigest(t, *modelMinimize)
	if err != nil {
		t.Fatal(err)
	}
	return digest
}

func (c modelCase) computeDigest(t *testing.T, isMinimized bool) (string, error) {
	encoded, err := json.Marshal(c)
	expectError(t, err, nil)
	arguments := []string{os.Args[0], "-test.run=^TestModelProcess$", fmt.Sprint("-model-minimize=", isMinimized)}
	// A hung run prints its goroutines and exits before this process times out.
	if deadline, ok := t.Deadline(); ok {
		arguments = append(arguments, fmt.Sprint("-test.timeout=", max(time.Until(deadline)-10*time.Second, time.Second)))
	}
	// These runs use every core in virtual time, beside other packages' tests that have real deadlines.
	if nicePath, err := exec.LookPath("nice"); err == nil {
		arguments = append([]string{nicePath, "-n", "19"}, arguments...)
	}
	command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
	command.Env = append(os.Environ(), modelCaseVariable+"="+string(encoded), "GOMAXPROCS=1")
	output, err := command.CombinedOutput()
	digest := regexp.MustCompile("digest [0-9a-f]+").Find(output)
	if err != nil || digest == nil {
		return "", errors.Join(err, errors.New(string(output)))
	}
	return string(digest), nil
}

func TestModelProcess(t *testing.T) {
	var c modelCase
	if json.Unmarshal([]byte(os.Getenv(modelCaseVariable)), &c) != nil {
		t.Skip("only modelCase.runInProcess runs this test")
	}
	weights := modelMixes[c.Mix]
	schedule := drawModelSchedule(c.Seed, weights)
	setup := modelSetup{c.Seed, weights["addContact"] == 0 || c.Seed/2%2 == 0, c.HasLiveReads, modelLifetimeMixes[c.Mix] != nil}
	w, violation := runModelSchedule(t, setup, schedule)
	if violation == nil {
		fmt.Printf("digest %x\n", w.hashMailboxes())
		return
	}
	if *modelMinimize {
		w, violation = minimizeModelSchedule(t, setup, schedule, w, violation)
	}
	t.Fatalf("%s: %s\nthe members start as contacts: %t\n%s", violation.kind, violation.description,
		setup.areContacts, strings.Join(w.transcript, "\n"))
}

func (s *simulation) hashMailboxes() []byte {
	hash := sha256.New()
	for _, address := range slices.SortedFunc(maps.Keys(s.mailboxes), func(a, b [32]byte) int { return bytes.Compare(a[:], b[:]) }) {
		for _, record := range s.mailboxes[address] {
			fmt.Fprintf(hash, "%x %d %x\n", address, record.Round, record.WriteID)
		}
	}
	return hash.Sum(nil)
}

func TestSeedDeterminesEveryRecordOfAModelRun(t *testing.T) {
	skipIfShort(t, "runs each mix twice")
	t.Parallel()
	for mix := range modelMixes {
		t.Run(mix, func(t *testing.T) {
			t.Parallel()
			c := modelCase{mix, *modelFirstSeed, len(mix)%2 == 0}
			expectEqual(t, "the second run", c.runInProcess(t), c.runInProcess(t))
		})
	}
}
