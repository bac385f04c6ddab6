package dataflow

import (
	"context"
	"slices"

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
		_ = stream.Send(&hushpb.FetchResponse{Overdue: true}) // The next Send reports a broken stream.
	})
	if err != nil {
		return err
	}
	if len(part.Elements) == 0 {
		return stream.Send(&hushpb.FetchResponse{Manifest: part.Manifest})
	}
	manifest := part.Manifest
	for chunk := range slices.Chunk(part.Elements, ChunkSize) {
		response := &hushpb.FetchResponse{Manifest: manifest, Data: slices.Concat(chunk...), Lengths: make([]uint32, len(chunk))}
		for index, element := range chunk {
			response.Lengths[index] = uint32(len(element))
		}
		if err := stream.Send(response); err != nil {
			return err
		}
		manifest = nil
	}
	return nil
}

// computePart returns the requested part of a task on this node, with a complete manifest.
func (e *Engine) computePart(ctx context.Context, request *hushpb.FetchRequest, reportOverdue func()) (Part, error) {
	execution, err := e.startTask(request.Plan, Task{e.operator, request.Stage, request.Partition})
	if err != nil {
		return Part{}, err
	}
	output, err := execution.wait(ctx, e.getOverdueTimeout(), reportOverdue)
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
