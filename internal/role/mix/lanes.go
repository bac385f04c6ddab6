package mix

// In a class without a seal, hop 1's Shuffle tasks bind the lanes that they mix. No Peel output leaves the operator,
// so binding this late is safe, and it lets a round continue without a lost lane.
//
//	Binding.input_digest = SHA-256(each lane's input digest, or zeros) || the big-endian set of the omitted lanes

import (
	"context"
	"crypto/sha256"
	"math/big"
	"time"

	"google.golang.org/grpc/status"

	"hushmarket.example/hush/internal/base/health"
	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/onion"
)

// boundLaneTimeout is how long a repeated task waits for a bound lane whose node is suspected. A false suspicion ends with the next probe.
const boundLaneTimeout = health.ProbeTimeout + health.MaxSuspicionTimeout

// bindsLanes reports whether the Shuffle tasks, and not the Peel tasks, bind this hop's input.
func (p *pipeline) bindsLanes() bool {
	return p.env.Operator == directory.Entry && p.class != onion.ClassWrite
}

// bindLanes binds parts, of which those of lost lanes have no manifest. If an earlier run of the
// task has bound other lanes, it changes parts to those, so that both runs give the same bytes (invariant I5).
func (p *pipeline) bindLanes(ctx context.Context, plan *hushpb.RoundPlan, partition uint32, parts []dataflow.Part) error {
	err := p.bindInput(ctx, plan, false, partition, describeLanes(parts))
	omitted, isConflict := findOmittedLanes(err)
	if !isConflict {
		return err
	}
	deadline := time.Now().Add(boundLaneTimeout)
	for index, task := range dataflow.ListTasks(directory.Entry, dataflow.Peel, uint32(len(parts))) {
		if omitted.Bit(index) == 1 {
			parts[index] = dataflow.Part{}
			continue
		}
		// A whole site is not suspected falsely, and every member's reads wait for this round's failure.
		mayReturn := func() bool {
			return time.Now().Before(deadline) && !p.env.Pool.IsInDownSite(plan.Lanes[index].NodeName)
		}
		for parts[index].Manifest == nil && mayReturn() && notify.Sleep(ctx, health.ProbeInterval) == nil {
			dataflow.ReportIsolation(ctx) // The node that bound the lane may still have it.
			if parts[index], err = p.engine.Fetch(ctx, plan, task, &hushpb.Selector{Index: partition}); err != nil {
				return err
			}
		}
	}
	return p.bindInput(ctx, plan, false, partition, describeLanes(parts))
}

// describeLanes returns Binding.input_digest.
func describeLanes(parts []dataflow.Part) []byte {
	laneDigests, omitted := make([]byte, len(parts)*sha256.Size), new(big.Int)
	for index, part := range parts {
		if copy(laneDigests[index*sha256.Size:][:sha256.Size], part.Manifest.GetUpstream().GetDigest()); part.Manifest == nil {
			omitted.SetBit(omitted, index, 1)
		}
	}
	digest := sha256.Sum256(laneDigests)
	return append(digest[:], omitted.Bytes()...)
}

// findOmittedLanes reads the held binding that Control.Bind attaches to a refusal.
func findOmittedLanes(refusal error) (omitted *big.Int, found bool) {
	for _, detail := range status.Convert(refusal).Details() {
		if held, isBinding := detail.(*hushpb.Binding); isBinding && len(held.InputDigest) >= sha256.Size {
			return new(big.Int).SetBytes(held.InputDigest[sha256.Size:]), true
		}
	}
	return nil, false
}
