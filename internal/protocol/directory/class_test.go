package directory

import (
	"testing"
	"time"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/onion"
)

func parseWithReadClass(network *Network, parameters *hushpb.ClassParameters) (*Directory, error) {
	document := newTestDirectory(network, 1, 0)
	document.ReadClass = parameters
	return network.ParseDirectory(network.Sign(getIdentityKey(Moderation), document))
}

func TestDirectoryWithoutAReadClassHasTheDefaults(t *testing.T) {
	network := newTestNetwork(t, 0)
	parsed, err := parseWithReadClass(network, nil)
	if err != nil {
		t.Fatal(err)
	}
	layout := onion.Layout{RecordBodySize: 512, RecordsPerReply: 3, TrailerSize: 485, Class: onion.ClassRead}
	expected := Class{Layout: layout, MaxRoundSlots: 384, BurstSlots: 2048, SlotInterval: 250 * time.Millisecond}
	if actual := parsed.GetClass(onion.ClassRead); actual != expected || parsed.GetLayout(onion.ClassWrite) != network.OnionLayout {
		t.Errorf("read class = %+v, expected %+v, and the network's layout for writes", actual, expected)
	}
}

func TestReadClassParametersAreBounded(t *testing.T) {
	network := newTestNetwork(t, 0)
	for _, parameters := range []*hushpb.ClassParameters{
		{RecordsPerReply: 9}, {MaxRoundSlots: 63}, {MaxRoundSlots: 385}, {SlotsPerMinute: 149}, {SlotsPerMinute: 6001},
		{BurstSlots: 511}, {BurstSlots: 65_537},
	} {
		if _, err := parseWithReadClass(network, parameters); err == nil {
			t.Errorf("accepted %v", parameters)
		}
	}
	parsed, err := parseWithReadClass(network, &hushpb.ClassParameters{RecordsPerReply: 8})
	if err != nil {
		t.Fatal(err)
	}
	if class := parsed.GetClass(onion.ClassRead); class.Layout.RecordsPerReply != 8 || class.MaxRoundSlots*class.Layout.ReplySize() > maxLaneRepliesSize {
		t.Errorf("read class = %+v, expected pages of 8 records that fit in one frame", class)
	}
}

// Moderation would otherwise issue directories that no node accepts.
func TestTopologyWithAnInvalidReadClassIsRefused(t *testing.T) {
	network, topology := newTestNetwork(t, 0), newTestTopology(1, 1)
	for recordCount, isValid := range map[uint32]bool{8: true, 9: false} {
		topology.ReadClass = &hushpb.ClassParameters{RecordsPerReply: recordCount}
		if _, err := network.ParseTopology(network.Sign(getIdentityKey(topology.Operator), topology)); (err == nil) != isValid {
			t.Errorf("records_per_reply %d: error is %v", recordCount, err)
		}
	}
}
