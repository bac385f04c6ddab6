package dataflow

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"hushmarket.example/hush/internal/net/transport"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/onion"
)

// Parts is an Output whose parts are selected by index.
type Parts []Part

// GenerateParts divides one sequence of elements into consecutive parts. See Generator.
func GenerateParts(partSizes []int, elementSize int, writeElements func(first, end int, output []byte) error) Parts {
	parts, next := make(Parts, len(partSizes)), 0
	for index, size := range partSizes {
		start := next
		next += size
		parts[index].Generator = &Generator{size, elementSize, func(first, end int, output []byte) error {
			return writeElements(start+first, start+end, output)
		}}
	}
	return parts
}

// SelectPart implements Output.
func (p Parts) SelectPart(selector *hushpb.Selector) (Part, error) {
	if int(selector.GetIndex()) >= len(p) {
		return Part{}, status.Errorf(codes.InvalidArgument, "part index %d is not below the part count %d", selector.GetIndex(), len(p))
	}
	return p[selector.GetIndex()], nil
}

// serveFetch sends one stripe of a part to another node. The round's timeout bounds its wait.
func (e *Engine) serveFetch(ctx context.Context, encoded []byte, response *transport.BulkConn) error {
	request, err := hushpb.Unmarshal[hushpb.FetchRequest](encoded)
	if err != nil || request.Stripe >= request.StripeCount || request.StripeCount > maxStripeCount {
		return status.Errorf(codes.InvalidArgument, "expected a FetchRequest with stripe < stripe_count <= %d", maxStripeCount)
	}
	if err := CheckPlan(request.Plan, e.class); err != nil {
		return err
	}
	task := Task{e.operator, request.Stage, request.Partition}
	caller, nodeName := transport.GetCaller(ctx)
	// A hop's intermediate parts would reveal its permutation to a neighbor.
	if caller != task.findConsumer() {
		return status.Errorf(codes.PermissionDenied, "node %s may not fetch the %s stage", nodeName, FormatStage(task.Stage))
	}
	if caller == e.operator+1 { // Only the forward pass goes to the next operator.
		if err := e.checkRetained(request.Plan); err != nil {
			return err
		}
	}
	e.ObserveDecidedRound(request.DecidedRound)
	for _, name := range request.SuspectedNodes[:min(len(request.SuspectedNodes), maxCandidateCount)] {
		if e.store.Topology(e.operator).FindNode(name) != nil {
			e.pool.CheckSuspicion(name)
		}
	}
	part, err := e.computePart(ctx, request, func(isIsolated bool) {
		// A later write reports a broken connection.
		_ = response.WriteFrame((&chunk{isOverdue: true, isIsolated: isIsolated}).encodeHeader())
		_ = response.Flush()
	})
	if err != nil {
		return err
	}
	if caller == directory.Mailbox && task.Stage == Peel {
		e.recordStager(request.Plan, nodeName)
	}
	if e.class == onion.ClassWrite && (task.Stage == Unshuffle || task.Stage == Wrap) {
		e.forwardLinks.waitUntilIdle(ctx, e.getMaxReplyDelay())
	}
	return writeStripe(response, part, int(request.Stripe), int(request.StripeCount), func() { e.yieldLinks(ctx, task.Stage) })
}

// computePart returns the requested part of a task on this node, with a complete manifest.
func (e *Engine) computePart(ctx context.Context, request *hushpb.FetchRequest, reportOverdue func(isIsolated bool)) (Part, error) {
	execution, err := e.startTask(request.Plan, Task{e.operator, request.Stage, request.Partition}, request.TimeoutMs)
	if err != nil {
		return Part{}, err
	}
	getTimeout := func() time.Duration { return e.scaleOverdueTimeout(execution) }
	output, err := execution.wait(ctx, getTimeout, func() { reportOverdue(false) }, func() { reportOverdue(true) })
	if err != nil {
		return Part{}, err
	}
	part, err := output.SelectPart(request.Selector)
	part.Manifest = &hushpb.Manifest{
		ElementCount: uint32(part.countElements()),
		InputCount:   part.Manifest.GetInputCount(),
		OutputCount:  part.Manifest.GetOutputCount(),
		DroppedCount: part.Manifest.GetDroppedCount(),
		Upstream:     part.Manifest.GetUpstream(),
	}
	if err == nil && part.Generator != nil && request.StripeCount == 1 && part.countElements() <= maxAnnouncedCount {
		part.Manifest.Digest, err = part.computeDigest()
	}
	return part, err
}
