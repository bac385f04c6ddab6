package daemon

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"hushmarket.example/hush/internal/directory"
	"hushmarket.example/hush/internal/hushpb"
)

const (
	adminReadTimeout = 30 * time.Second
	adminCallTimeout = 2 * time.Second
	maxAdminBodySize = 8 << 20
)

// newAdminHandler returns the admin endpoint. It needs no authentication: it reveals nothing about
// members, and its only write admits only documents that an operator has signed.
func (d *daemon) newAdminHandler() http.Handler {
	registry := prometheus.NewRegistry()
	promauto.With(registry).NewGaugeFunc(prometheus.GaugeOpts{Name: "hush_node_ready", Help: "1 if /readyz succeeds."}, func() float64 {
		if d.getStatus().Ready {
			return 1
		}
		return 0
	})
	mux := d.node.NewAdminHandler(registry)
	mux.HandleFunc("GET /readyz", func(writer http.ResponseWriter, _ *http.Request) {
		if !d.getStatus().Ready {
			http.Error(writer, "recovering", http.StatusServiceUnavailable)
		}
	})
	mux.HandleFunc("GET /status", func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(writer).Encode(d.getStatus()) // It fails only if the client has disconnected.
	})
	mux.HandleFunc("POST /topologies", func(writer http.ResponseWriter, request *http.Request) {
		body, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, maxAdminBodySize))
		if err == nil {
			err = mergeTopologies(d.store, body)
		}
		if err != nil {
			http.Error(writer, err.Error(), http.StatusBadRequest)
			return
		}
		writer.Header().Set("Content-Type", "application/x-protobuf")
		_, _ = writer.Write(encodeTopologies(d.store))
	})
	if d.config.EnablePprof {
		mux.HandleFunc("GET /debug/pprof/", pprof.Index)
		mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
		mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	}
	return mux
}

func encodeTopologies(store *directory.Store) []byte {
	return hushpb.Marshal(&hushpb.PublicState{Topologies: store.Export(nil).Topologies})
}

func mergeTopologies(store *directory.Store, encoded []byte) error {
	documents, err := hushpb.Unmarshal[hushpb.PublicState](encoded)
	if err != nil {
		return err
	}
	return store.Merge(&hushpb.PublicState{Topologies: documents.Topologies})
}

// adminClient ignores the proxy variables, and keeps no connection to any of a network's many nodes.
var adminClient = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: adminCallTimeout}

// FetchStatus returns the status of the node at adminAddress.
func FetchStatus(ctx context.Context, adminAddress string) (*Status, error) {
	body, err := callAdmin(ctx, http.MethodGet, adminAddress, "/status", nil)
	if err != nil {
		return nil, err
	}
	status := new(Status)
	return status, json.Unmarshal(body, status)
}

// ExchangeTopologies leaves both store and the node at adminAddress with the newer version of each topology.
func ExchangeTopologies(ctx context.Context, adminAddress string, store *directory.Store) error {
	body, err := callAdmin(ctx, http.MethodPost, adminAddress, "/topologies", encodeTopologies(store))
	if err != nil {
		return err
	}
	return mergeTopologies(store, body)
}

func callAdmin(ctx context.Context, method, adminAddress, path string, body []byte) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, "http://"+adminAddress+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	response, err := adminClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err = io.ReadAll(io.LimitReader(response.Body, maxAdminBodySize))
	if err == nil && response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s answered %s: %.500s", request.URL, response.Status, bytes.TrimSpace(body))
	}
	return body, err
}
