package privacy

import (
	"math/rand/v2"
	"testing"

	"hushmarket.example/hush/internal/bench/ranktest"
)

// A shift of 0.02 gives an AUC of about 0.52.
func TestSmallLeakSeparatesClassesOfALargeSample(t *testing.T) {
	for _, shift := range []float64{0, 0.02} {
		random := rand.New(rand.NewPCG(1, 2))
		var stratum ranktest.Stratum
		for range 50_000 {
			stratum = append(stratum, ranktest.Sample{Value: random.Float64()}, ranktest.Sample{Value: random.Float64() + shift, IsPositive: true})
		}
		if separation := compareClasses("time", stratum); separation.IsSeparated != (shift > 0) {
			t.Errorf("shift %v: got %+v, expected IsSeparated %t", shift, separation, shift > 0)
		}
	}
}
