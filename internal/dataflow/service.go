package dataflow

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"hushmarket.example/hush/internal/hushpb"
	"hushmarket.example/hush/internal/transport"
)

// Parts is an Output whose parts are selected by index.
type Parts []Part

// SelectPart implements Output.
func (p Parts) SelectPart(selector *hushpb.Selector) (Part, error) {
	if int(selector.GetIndex()) >= len(p) {
		return Part{}, status.Errorf(codes.InvalidArgument, "part index %d is not below the part count %d", selector.GetIndex(), len(p))
	}
	return p[selector.GetIndex()], nil
}

// service streams the parts of this node's tasks to other nodes.
type service struct {
	hushpb.UnimplementedDataflowServer
	engine *Engine
}

func (s service) Fetch(request *hushpb.FetchRequest, stream grpc.ServerStreamingServer[hushpb.FetchResponse]) error {
	task := Task{s.engine.operator, request.Stage, request.Partition}
	// A hop's intermediate parts would reveal its permutation to a neighbor.
	if caller, nodeName := transport.GetCaller(stream.Context()); caller != task.findConsumer() {
		return status.Errorf(codes.PermissionDenied, "node %s may not fetch the %s stage", nodeName, FormatStage(task.Stage))
	}
	part, err := s.engine.computePart(stream.Context(), request, func() {
		_ = stream.SendMsg(&chunk{isOverdue: true}) // The next send reports a broken stream.
	})
	if err != nil {
		return err
	}
	stride := countStripes(len(part.Elements)) * ChunkSize
	for first := int(request.Stripe) * ChunkSize; err == nil && (first == 0 || first < len(part.Elements)); first += stride {
		err = stream.SendMsg(&chunk{manifest: part.Manifest, elements: part.Elements[first:min(first+ChunkSize, len(part.Elements))]})
		part.Manifest = nil
	}
	return err
}

// computePart returns the requested part of a task on this node, with a complete manifest.
func (e *Engine) computePart(ctx context.Context, request *hushpb.FetchRequest, reportOverdue func()) (Part, error) {
	execution, err := e.startTask(request.Plan, Task{e.operator, request.Stage, request.Partition})
	if err != nil {
		return Part{}, err
	}
	output, err := execution.wait(ctx, e.getOverdueTimeout(), reportOverdue, reportOverdue)
	if err != nil {
		return Part{}, err
	}
	part, err := output.SelectPart(request.Selector)
	part.Manifest = &hushpb.Manifest{
		ElementCount: uint32(len(part.Elements)),
		InputCount:   part.Manifest.GetInputCount(),
		OutputCount:  part.Manifest.GetOutputCount(),
		DroppedCount: part.Manifest.GetDroppedCount(),
		Upstream:     part.Manifest.GetUpstream(),
	}
	return part, err
}
