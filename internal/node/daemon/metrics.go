package daemon

import "github.com/prometheus/client_golang/prometheus"

// collectMetrics exports the parts of the status that no role exports, and that must outlive the roles' restarts.
func (d *daemon) collectMetrics(output chan<- prometheus.Metric) {
	sendGauge := func(name, help string, value float64, labels prometheus.Labels) {
		output <- prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, nil, labels), prometheus.GaugeValue, value)
	}
	status := d.getStatus()
	sendGauge("hush_node_ready", "1 if /readyz succeeds.", map[bool]float64{true: 1}[status.Ready], nil)
	sendGauge("hush_build_info", "Always 1. The label is the version of hush.", 1, prometheus.Labels{"version": status.Version})
	sendGauge("hush_disk_free_bytes", "Free space on the file system of data_dir.", float64(status.DiskFreeBytes), nil)
	sendGauge("hush_disk_size_bytes", "Size of the file system of data_dir.", float64(status.DiskSizeBytes), nil)
	sendGauge("hush_node_unreachable_peers", "Control replicas and replicas of this node's groups that do not answer it.", float64(len(status.Peers)), nil)
	sendGauge("hush_node_unreachable_operators", "Other operators of which no control replica answers this control replica.", float64(len(status.Operators)), nil)
}
