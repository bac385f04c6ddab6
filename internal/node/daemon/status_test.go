package daemon

import (
	"testing"

	dto "github.com/prometheus/client_model/go"

	"hushmarket.example/hush/internal/node/outlier"
)

func TestReadGaugeCopiesOutlierLevel(t *testing.T) {
	var status Status
	status.readGauge("hush_outlier_level", &dto.Metric{Gauge: &dto.Gauge{Value: new(2.0)}})
	if status.OutlierLevel != outlier.LevelEjected {
		t.Errorf("OutlierLevel is %d, expected %d", status.OutlierLevel, outlier.LevelEjected)
	}
}
