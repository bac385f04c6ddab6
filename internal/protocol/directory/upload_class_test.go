package directory

import (
	"testing"
	"time"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/onion"
)

func TestUploadClassHasDefaultsAndBounds(t *testing.T) {
	network := new(Network)
	class, err := network.ParseUploadClass(nil)
	dailySize := int(24*time.Hour/class.SlotInterval) * onion.ChunkSize
	if err != nil || dailySize/10_000 != 999 || class.BurstSlots*onion.ChunkSize/10_000 != 4999 || class.CoverInterval != 12*time.Hour {
		t.Errorf("the defaults are %+v with error %v, expected 10 MB a day, a burst of 50 MB and two cover uploads", class, err)
	}
	if size := class.MaxRoundSlots * class.Layout.OnionSize(int(Entry)); size > maxLaneSubmissionSize {
		t.Errorf("a submission has %d bytes, expected at most %d", size, maxLaneSubmissionSize)
	}
	for _, parameters := range []*hushpb.UploadParameters{
		{MegabytesPerDay: 4}, {MegabytesPerDay: 101}, {BurstMegabytes: 4}, {BurstMegabytes: 501}, {CoverUploadsPerDay: 9},
	} {
		if _, err := network.parseClasses(nil, parameters); err == nil {
			t.Errorf("the parameters %v were accepted", parameters)
		}
	}
}
