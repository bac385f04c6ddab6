package lane

import (
	"crypto/ed25519"
	"errors"
	"testing"
	"time"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

// stalledLeader has skipped every write round since round 1 committed.
type stalledLeader struct{}

func (stalledLeader) DraftPlan(round uint64) (*hushpb.RoundPlan, bool) {
	return &hushpb.RoundPlan{Round: round, AsOf: 1}, true
}

func TestOutageRefusesNoUploadAsOverload(t *testing.T) {
	var identityKeys []ed25519.PublicKey
	for range directory.Operators {
		publicKey, _, _ := ed25519.GenerateKey(nil)
		identityKeys = append(identityKeys, publicKey)
	}
	network := testutil.RequireValue(directory.NewNetwork(time.Unix(1_700_000_000, 0), identityKeys, directory.NewDefaultParameters()))
	planner := &Planner{env: &role.Environment{Network: network}, leader: stalledLeader{}, classes: map[uint32]*classPlanner{}}
	for class := onion.ClassWrite + 1; class < onion.ClassCount; class++ {
		planner.classes[uint32(class)] = &classPlanner{controller: newCapacityController(class, time.Second)}
	}
	joins := map[string]join{"hop1-1": {JoinRoundRequest: &hushpb.JoinRoundRequest{SubmissionCount: 1}}}
	var err error
	if _, isShed := planner.buildPlan(uint32(onion.ClassUpload), network.CountRounds(time.Minute), joins); isShed {
		err = errors.New("one upload is shed after a minute without a committed round, expected a skipped round")
	}
	testutil.ExpectFailure(t, "an outage counts as overload, and so delays uploads after its end", err)
}
