package inputfuzz

import (
	"context"
	"crypto/ed25519"
	"net"
	"testing"

	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/live"
	"hushmarket.example/hush/internal/protocol/memberlink"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

const maxFrameCount = 6

// memberConnection belongs to a new member with a valid certificate.
type memberConnection struct {
	*memberlink.Conn
	key   ed25519.PrivateKey
	hello *hushpb.Hello
}

// dialEntry returns nil after a failure. The connection ends with ctx.
func (n *network) dialEntry(ctx context.Context, isLive bool) *memberConnection {
	raw, err := new(net.Dialer).DialContext(ctx, "tcp", n.Store.Topology(directory.Entry).FindNode("hop1-1").PublicAddress)
	if err != nil {
		return nil
	}
	context.AfterFunc(ctx, func() { raw.Close() })
	newClient := memberlink.NewClient
	if isLive {
		newClient = memberlink.NewLiveClient
	}
	conn, err := newClient(ctx, raw, n.Network.IdentityKey(directory.Entry))
	if err != nil {
		return nil
	}
	publicKey, key, _ := ed25519.GenerateKey(nil)
	certificate := n.Network.Sign(n.IdentityKeys[directory.Moderation], &hushpb.MemberCertificate{MemberKey: publicKey})
	return &memberConnection{conn, key, testutil.RequireValue(conn.BuildHello(n.Network, key, certificate))}
}

func (n *network) buildOnions(class onion.Class, round uint64, requests []onion.Request) []byte {
	keys := n.getDirectory()
	layout := n.Network.OnionLayout
	if class != onion.ClassWrite {
		layout = keys.GetLayout(class)
	}
	for index := range requests {
		request := &requests[index]
		request.Round, request.Class, request.DirectoryDigest, request.HopKeys = round, class, keys.Digest, *keys.OnionKeys(round)
	}
	onions := make([]byte, len(requests)*layout.OnionSize(1))
	testutil.PanicOnError(layout.BuildOnions(n.Network.ID, requests, onions, make([]onion.ReplyKeys, len(requests))))
	return onions
}

func (n *network) buildSubmission(key ed25519.PrivateKey, round uint64, operations ...onion.Operation) *hushpb.Submission {
	requests, tags := make([]onion.Request, len(operations)), make([]franking.SignedTag, len(operations))
	for index, operation := range operations {
		seed := franking.NewSeed()
		tags[index] = franking.SignedTag{Round: round, Tag: seed.ComputeTag(round, nil)}
		franking.SignTags(n.Network.ID, []ed25519.PrivateKey{key}, tags[index:index+1])
		requests[index] = onion.Request{MaskSeeds: seed.DeriveMaskSeeds(round), Operation: operation}
	}
	slots := memberlink.EncodeSlots(tags, n.buildOnions(onion.ClassWrite, round, requests))
	return &hushpb.Submission{Round: round, DirectorySerial: n.getDirectory().Serial, FirstAttempt: true, Slots: slots}
}

// drawOperation returns one that the hops accept. Few addresses occur, so the members' operations meet.
func (g *generator) drawOperation(kinds ...onion.OperationKind) onion.Operation {
	operation := onion.Operation{Kind: drawElement(g, kinds...), StartIndex: g.drawNumber(0), PageIndex: g.drawNumber(0)}
	operation.Address[0], operation.WriteID[0] = drawElement[byte](g, 0, 1, 2, 0xff), byte(g.drawIndex(256))
	bucket := uint32(g.drawNumber(0))
	operation.Bucket = drawElement(g, onion.BucketNone, onion.BucketBroadcast, onion.BucketReport, onion.BucketGuarded, bucket)
	switch operation.Kind {
	case onion.OperationWrite:
		operation.Body = g.fillBytes(make([]byte, g.Network.OnionLayout.RecordBodySize))
	case onion.OperationStoreChunk:
		operation.Body = g.fillBytes(make([]byte, onion.ChunkSize))
	case onion.OperationReadChunk:
		operation.StartIndex %= onion.ChunkBlockCount
	default:
	}
	return operation
}

func (g *generator) drawLaneSubmission(class onion.Class, round uint64, kinds ...onion.OperationKind) *hushpb.LaneSubmission {
	requests := make([]onion.Request, 1+g.drawIndex(2))
	for index := range requests {
		requests[index].Operation = g.drawOperation(kinds...)
	}
	return &hushpb.LaneSubmission{Round: round, DirectorySerial: g.getDirectory().Serial, Onions: g.buildOnions(class, round, requests)}
}

// drawFrame starts from an empty or a valid frame.
func (g *generator) drawFrame(key ed25519.PrivateKey) *hushpb.ClientFrame {
	frame, round := new(hushpb.ClientFrame), g.getCurrentRound()+1
	switch g.drawIndex(8) {
	case 0:
		frame.Frame = &hushpb.ClientFrame_Submission{Submission: new(hushpb.Submission)}
	case 1:
		frame.Frame = &hushpb.ClientFrame_IndexRequest{IndexRequest: &hushpb.IndexRequest{FirstRound: 1, Foreground: true}}
	case 2:
		g.mutateMessage(frame, 6)
	case 3:
		frame.Chunks = g.drawLaneSubmission(onion.ClassUpload, round, onion.OperationStoreChunk, onion.OperationNoop)
	case 4, 5:
		frame.Reads = g.drawLaneSubmission(onion.ClassRead, round, onion.OperationRead, onion.OperationReadNewest, onion.OperationReadChunk)
		if g.drawIndex(2) == 0 {
			break
		}
		fallthrough
	default:
		operations := make([]onion.Operation, 1+g.drawIndex(2))
		for index := range operations {
			operations[index] = g.drawOperation(onion.OperationWrite, onion.OperationWrite, onion.OperationRead, onion.OperationQuery)
		}
		frame.Frame = &hushpb.ClientFrame_Submission{Submission: g.buildSubmission(key, round, operations...)}
	}
	for _, part := range []proto.Message{frame.GetSubmission(), frame.GetIndexRequest(), frame.Reads, frame.Chunks} {
		if part.ProtoReflect().IsValid() {
			g.mutateMessage(part, drawElement(g, 256, 8, 3))
		}
	}
	return frame
}

// sendFrames writes a connection's frames together, so that the entry reads the later ones even if an earlier one ends it.
func sendFrames(ctx context.Context, g *generator) {
	if g.drawIndex(4) == 3 {
		sendLiveFrames(ctx, g)
		return
	}
	member := g.dialEntry(ctx, false)
	if member == nil {
		return
	}
	var frames []proto.Message
	if g.drawIndex(8) < 7 {
		g.mutateMessage(member.hello, drawElement(g, 256, 256, 6))
		frames = append(frames, &hushpb.ClientFrame{Frame: &hushpb.ClientFrame_Hello{Hello: member.hello}})
	}
	for range 2 + g.drawIndex(maxFrameCount-1) {
		if len(frames) > 0 && g.drawIndex(8) == 7 {
			frames = append(frames, frames[len(frames)-1])
		} else {
			frames = append(frames, g.drawFrame(member.key))
		}
	}
	for err := member.WriteFrame(frames...); err == nil; {
		err = member.ReadFrame(new(hushpb.ServerFrame))
	}
}

// sendLiveFrames answers each frame of the front with a query.
func sendLiveFrames(ctx context.Context, g *generator) {
	member := g.dialEntry(ctx, true)
	if member == nil {
		return
	}
	keys := g.getDirectory()
	seeds := &hushpb.LiveSeeds{
		DirectorySerial: keys.Serial, Period: g.getCurrentRound() / g.Network.Parameters.OnionKeyRounds,
		Encapsulations: g.fillBytes(make([]byte, live.ShareHopCount*onion.EncSize)),
	}
	frame, received := &hushpb.LiveClientFrame{Hello: member.hello, Seeds: []*hushpb.LiveSeeds{seeds}}, new(hushpb.LiveServerFrame)
	for {
		g.mutateMessage(frame, drawElement(g, 256, 256, 6))
		if member.WriteFrame(frame) != nil || member.ReadFrame(received) != nil {
			return
		}
		vectors := g.fillBytes(make([]byte, live.SlotCount*g.drawIndex(32)))
		frame = &hushpb.LiveClientFrame{Query: &hushpb.LiveQuery{Round: received.Offer.GetRound(), Vectors: vectors}}
	}
}

// storeRecord reports whether a new member's write was in a committed round.
func (n *network) storeRecord(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, n.Network.RoundTimeout)
	defer cancel()
	member := n.dialEntry(ctx, false)
	if member == nil {
		return false
	}
	write := onion.Operation{Kind: onion.OperationWrite, Bucket: onion.BucketNone, Body: make([]byte, n.Network.OnionLayout.RecordBodySize)}
	submission := &hushpb.ClientFrame_Submission{Submission: n.buildSubmission(member.key, n.getCurrentRound()+1, write)}
	hello := &hushpb.ClientFrame{Frame: &hushpb.ClientFrame_Hello{Hello: member.hello}}
	err := member.WriteFrame(hello, &hushpb.ClientFrame{Frame: submission})
	frame := new(hushpb.ServerFrame)
	for err == nil && frame.Refusal == nil && frame.Replies == nil {
		err = member.ReadFrame(frame)
	}
	return len(frame.Replies.GetData()) > 0
}

func FuzzMemberFrames(f *testing.F) {
	n := startNetwork(f)
	f.Add([]byte{}) // Hello and two empty submissions.
	for seed := range uint64(8) {
		f.Add(generateInput(seed))
	}
	f.Fuzz(func(_ *testing.T, input []byte) { n.startSequence(input, sendFrames) })
}
