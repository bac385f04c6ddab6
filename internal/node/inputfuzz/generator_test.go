package inputfuzz

import (
	"math"
	"math/rand/v2"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"hushmarket.example/hush/internal/protocol/digest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/onion"
)

const maxMessageDepth = 4

// generator turns a fuzz input into values, and prefers those at the boundaries of the network's current state.
type generator struct {
	*network
	// input has one byte for each choice. Once it is used up, every choice is 0.
	input []byte
	// signer signs the documents in a message, unless it is 0.
	signer directory.Operator
}

// generateInput returns a fuzz input that depends only on seed.
func generateInput(seed uint64) []byte {
	input, random := make([]byte, 256), rand.New(rand.NewPCG(seed, 0))
	for index := range input {
		input[index] = byte(random.Uint32())
	}
	return input
}

// drawIndex returns a value below count, which is at most 256.
func (g *generator) drawIndex(count int) (index int) {
	if len(g.input) > 0 {
		index, g.input = int(g.input[0])%count, g.input[1:]
	}
	return index
}

func drawElement[T any](g *generator, elements ...T) T { return elements[g.drawIndex(len(elements))] }

// drawNumber returns a round, an index or a count. previous is the value that it replaces.
func (g *generator) drawNumber(previous uint64) uint64 {
	round, spans := g.getCurrentRound(), digest.NewSpans(g.Network)
	base := drawElement(g, 0, 0, 1, 2, previous, previous, round, round, round-3, g.getDirectory().Serial, 8, 64, 1024, 1<<16, 1<<31, 1<<32,
		1<<56, math.MaxInt64, math.MaxUint64, spans.FindShort(round).FirstRound-1, spans.FindLong(round).LastRound,
		spans.FindShort(math.MaxUint64-spans.DayRounds).LastRound, spans.FindLong(math.MaxUint64).LastRound)
	return base + uint64(drawElement[int64](g, 0, 0, 0, 1, -1, 2, -2))
}

func (g *generator) drawBytes(previous []byte) []byte {
	size := drawElement(g, 0, 1, 4, 16, 32, 32, 64, 96, 128, len(previous), len(previous), len(previous)/2, 2*len(previous),
		g.Network.OnionLayout.RecordBodySize, onion.ChunkSize)
	return g.fillBytes(make([]byte, max(size+drawElement(g, 0, 0, 0, 0, 1, -1), 0)))
}

func (g *generator) fillBytes(output []byte) []byte {
	fill := drawElement[byte](g, 0, 1, 2, 0xff)
	for index := range output {
		if output[index] = fill; index < 3 {
			output[index] = drawElement[byte](g, fill, 0, 1, 2, 0xff)
		}
	}
	return output
}

func (g *generator) drawString() string {
	nodeName := drawElement(g, g.ListNodes(directory.Operators...)...)
	return drawElement(g, "", "control", "rounds", "shard-1", "shard-1/chunks", "shard-0", nodeName)
}

// mutateMessage replaces about one in divisor of message's fields.
func (g *generator) mutateMessage(message proto.Message, divisor int) {
	g.mutateFields(message.ProtoReflect(), divisor, 0)
}

func (g *generator) mutateFields(message protoreflect.Message, divisor, depth int) {
	if signed, isSigned := message.Interface().(*hushpb.Signed); isSigned && g.signer != 0 {
		document := drawElement[proto.Message](g, new(hushpb.Decision), new(hushpb.HopKeys), new(hushpb.Directory), new(hushpb.SuspensionList),
			new(hushpb.SuspensionPage))
		g.mutateFields(document.ProtoReflect(), 2, depth+1)
		proto.Merge(signed, g.Network.Sign(g.IdentityKeys[g.signer], document))
		return
	}
	fields := message.Descriptor().Fields()
	for index := 0; index < fields.Len() && depth < maxMessageDepth; index++ {
		field := fields.Get(index)
		switch isSelected := g.drawIndex(divisor) == divisor-1; {
		case field.IsMap():
		case !isSelected && field.Message() != nil && !field.IsList() && message.Has(field):
			g.mutateFields(message.Mutable(field).Message(), divisor, depth+1)
		case !isSelected:
		case field.IsList():
			g.mutateList(message.Mutable(field).List(), field, divisor, depth)
		case message.Has(field) && g.drawIndex(4) == 0:
			message.Clear(field)
		case field.Message() != nil:
			g.mutateFields(message.Mutable(field).Message(), 2, depth+1)
		default:
			message.Set(field, g.drawScalar(field, message.Get(field)))
		}
	}
}

func (g *generator) mutateList(list protoreflect.List, field protoreflect.FieldDescriptor, divisor, depth int) {
	length := drawElement(g, 0, 1, 2, 3, list.Len(), list.Len(), list.Len()+1, max(list.Len()-1, 0))
	for list.Truncate(min(length, list.Len())); list.Len() < length; {
		list.Append(list.NewElement())
		divisor = 2
	}
	for index := range length {
		if field.Message() != nil {
			g.mutateFields(list.Get(index).Message(), divisor, depth+1)
		} else if g.drawIndex(3) > 0 {
			list.Set(index, g.drawScalar(field, list.Get(index)))
		}
	}
}

func (g *generator) drawScalar(field protoreflect.FieldDescriptor, previous protoreflect.Value) protoreflect.Value {
	switch value := previous.Interface().(type) {
	case bool:
		return protoreflect.ValueOf(!value)
	case string:
		return protoreflect.ValueOf(g.drawString())
	case []byte:
		return protoreflect.ValueOf(g.drawBytes(value))
	case uint32:
		return protoreflect.ValueOf(uint32(g.drawNumber(uint64(value))))
	case uint64:
		return protoreflect.ValueOf(g.drawNumber(value))
	case int32:
		return protoreflect.ValueOf(int32(g.drawNumber(uint64(value))))
	case int64:
		return protoreflect.ValueOf(int64(g.drawNumber(uint64(value))))
	case protoreflect.EnumNumber:
		return protoreflect.ValueOf(protoreflect.EnumNumber(g.drawIndex(field.Enum().Values().Len()+2) - 1))
	default:
		return previous
	}
}
