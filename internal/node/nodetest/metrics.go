package nodetest

import (
	"slices"

	dto "github.com/prometheus/client_model/go"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/testutil"
)

// SumMetric adds a counter or a gauge over an operator's running nodes. Unless labelValue is empty, it counts only the series that have it.
func (c *Cluster) SumMetric(operator directory.Operator, name, labelValue string) (sum float64) {
	for _, nodeName := range c.ListNodes(operator) {
		if c.findRunning(nodeName) != nil {
			sum += c.GetMetric(nodeName, name, labelValue)
		}
	}
	return sum
}

// GetMetric is SumMetric for one running node.
func (c *Cluster) GetMetric(nodeName, name, labelValue string) (sum float64) {
	for _, family := range testutil.RequireValue(c.findRunning(nodeName).Gather()) {
		for _, metric := range family.Metric {
			if family.GetName() == name && (labelValue == "" || slices.ContainsFunc(metric.Label, func(label *dto.LabelPair) bool { return label.GetValue() == labelValue })) {
				sum += metric.Counter.GetValue() + metric.Gauge.GetValue()
			}
		}
	}
	return sum
}
