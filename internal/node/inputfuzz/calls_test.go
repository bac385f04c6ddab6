package inputfuzz

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"sync"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/known/emptypb"

	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/net/transport"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/live"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

// route is a method, and two different operators of which one may call it on the other.
type route struct {
	method         protoreflect.MethodDescriptor
	caller, callee directory.Operator
}

func listMethods() (methods []protoreflect.MethodDescriptor) {
	protoregistry.GlobalFiles.RangeFilesByPackage("hush.v1", func(file protoreflect.FileDescriptor) bool {
		for serviceIndex := range file.Services().Len() {
			service := file.Services().Get(serviceIndex)
			for index := range service.Methods().Len() {
				methods = append(methods, service.Methods().Get(index))
			}
		}
		return true
	})
	slices.SortFunc(methods, func(a, b protoreflect.MethodDescriptor) int { return cmp.Compare(a.FullName(), b.FullName()) })
	return methods
}

// findRoutes asks the nodes, so that a new service is covered without an edit here. The result has an element for each method.
func (n *network) findRoutes(ctx context.Context) (routesByMethod [][]route) {
	malformed := new(emptypb.Empty)
	malformed.ProtoReflect().SetUnknown([]byte{0xff}) // No handler gets it, so no call waits.
	for _, method := range listMethods() {
		var routes []route
		for _, caller := range directory.Operators {
			for _, callee := range directory.Operators {
				candidate := route{method, caller, callee}
				if caller != callee && status.Code(n.callMethod(ctx, candidate, malformed)) != codes.PermissionDenied {
					routes = append(routes, candidate)
				}
			}
		}
		if len(routes) > 0 {
			routesByMethod = append(routesByMethod, routes)
		}
	}
	return routesByMethod
}

// callMethod discards the responses.
func (n *network) callMethod(ctx context.Context, r route, request proto.Message) error {
	connection, err := n.getPool(r.caller).Dial(n.ListNodes(r.callee)[0])
	if err != nil {
		return err
	}
	name := fmt.Sprintf("/%s/%s", r.method.Parent().FullName(), r.method.Name())
	stream, err := connection.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true}, name, grpc.WaitForReady(true))
	if err == nil {
		_ = stream.SendMsg(request) // RecvMsg has the status.
	}
	for err == nil {
		err = stream.RecvMsg(new(emptypb.Empty))
	}
	return err
}

func (g *generator) sendCall(ctx context.Context, routesByMethod [][]route) {
	r := drawElement(g, drawElement(g, routesByMethod...)...)
	request := testutil.RequireValue(protoregistry.GlobalTypes.FindMessageByName(r.method.Input().FullName())).New().Interface()
	g.signer = drawElement(g, 0, r.caller)
	g.mutateMessage(request, drawElement(g, 1, 2, 2))
	_ = g.callMethod(ctx, r, request) // Any answer is permitted.
}

// sendBulkCall starts from a valid request for a neighbor's output or shares.
func (g *generator) sendBulkCall(ctx context.Context) {
	round, serial, class := g.getCurrentRound()-uint64(g.drawIndex(3)), g.getDirectory().Serial, onion.Class(g.drawIndex(onion.ClassCount))
	plan := &hushpb.RoundPlan{Round: round, PreviousRound: round - 1, DirectorySerial: serial, PartitionCount: 1, EntryShards: []uint32{1}}
	service := getFetchService(class)
	if class != onion.ClassWrite {
		plan.TrafficClass, plan.AsOf, plan.Lanes = uint32(class), round-2, []*hushpb.RoundPlan_Lane{{NodeName: "hop1-1"}}
	}
	fetch := &hushpb.FetchRequest{Plan: plan, StripeCount: 1, Selector: new(hushpb.Selector)}
	hop := drawElement(g, directory.Hops[:directory.Exit-directory.Entry]...)
	caller, callee, request := hop, hop+1, proto.Message(fetch)
	switch g.drawIndex(6) {
	case 0:
		caller, callee, fetch.Stage = hop+1, hop, dataflow.Shuffle
	case 1:
		fetch.Stage = dataflow.Wrap
	case 2:
		caller, callee, fetch.Stage = directory.Mailbox, directory.Exit, dataflow.Peel
		fetch.Selector.AddressPartitions = g.fillBytes(new(dataflow.AddressPartitions)[:])
	case 3:
		caller, callee, fetch.Stage, fetch.Partition = directory.Exit, directory.Mailbox, dataflow.Results, 1
	case 4:
		caller, callee, fetch.Stage, fetch.Partition = directory.Entry, directory.Mailbox, dataflow.Segments, uint32(g.drawIndex(2))
	default:
		encapsulations := slices.Repeat([][]byte{g.fillBytes(make([]byte, onion.EncSize))}, int(live.LastShareHop-hop))
		service, request = transport.ShareService, &hushpb.ShareRequest{Round: round, DirectorySerial: serial, Encapsulations: encapsulations}
	}
	g.mutateMessage(request, drawElement(g, 16, 8, 4))
	_ = g.callBulk(ctx, caller, callee, service, request) // Any answer is permitted.
}

func getFetchService(class onion.Class) transport.BulkService {
	if class == onion.ClassWrite {
		return transport.DefaultService
	}
	return transport.OutcomeService + transport.BulkService(class)
}

// callBulk returns the callee's error, or io.EOF after its first frame.
func (n *network) callBulk(
	ctx context.Context, caller, callee directory.Operator, service transport.BulkService, request proto.Message,
) (callErr error) {
	encoded := hushpb.Marshal(request)
	if service != transport.DefaultService {
		encoded = testutil.RequireValue(service.EncodeRequest(request))
	}
	pool, nodeNames := n.getPool(caller), n.ListNodes(callee)
	_, err := transport.Hedge(ctx, pool, nodeNames, nil, func(ctx context.Context, attempt *transport.Attempt) (any, error) {
		isAnswered := false
		err := attempt.CallBulk(ctx, encoded, func(response *transport.BulkConn) error {
			_, err := response.ReadFrame(func(size int) []byte { return make([]byte, size) })
			_, isAnswered = status.FromError(err)
			callErr = cmp.Or(err, io.EOF) // The connection may have further frames, and so is not reused.
			return callErr
		})
		if isAnswered {
			return nil, nil
		}
		return nil, err
	})
	return cmp.Or(err, callErr)
}

// newCallSender returns a function that sends a sequence of concurrent calls.
func (n *network) newCallSender(ctx context.Context) func(context.Context, *generator) {
	routesByMethod := n.findRoutes(ctx)
	return func(ctx context.Context, g *generator) {
		var calls sync.WaitGroup
		defer calls.Wait()
		for input := range slices.Chunk(g.input, 128) {
			g := &generator{network: n, input: input}
			if g.drawIndex(3) == 2 {
				calls.Go(func() { g.sendBulkCall(ctx) })
			} else {
				calls.Go(func() { g.sendCall(ctx, routesByMethod) })
			}
		}
	}
}

// An operator can stop the rounds, so only the members' frames must leave them running.
func TestNodesOutlastFramesAndCalls(t *testing.T) {
	const sequenceCount = 400
	t.Parallel()
	n := startNetwork(t)
	for seed := range uint64(sequenceCount) {
		n.startSequence(generateInput(seed), sendFrames)
	}
	n.waitForSequences()
	n.waitForCommit(t)

	sendCalls := n.newCallSender(t.Context())
	for seed := range uint64(sequenceCount) {
		n.startSequence(generateInput(seed), sendCalls)
	}
	n.waitForSequences()
	for _, name := range n.ListNodes(directory.Operators...) {
		if status := n.GetNode(name).GetStatus(); status.Failure != "" || len(status.Groups) == 0 {
			t.Errorf("the roles of %s have stopped: %s", name, status.Failure)
		}
	}
}

func FuzzOperatorCalls(f *testing.F) {
	n := startNetwork(f)
	sendCalls := n.newCallSender(f.Context())
	for seed := range uint64(8) {
		f.Add(generateInput(seed))
	}
	f.Fuzz(func(_ *testing.T, input []byte) { n.startSequence(input, sendCalls) })
}
