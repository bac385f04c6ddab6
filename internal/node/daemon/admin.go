package daemon

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/pprof"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"hushmarket.example/hush/internal/node/gossip"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/role"
)

const (
	adminReadTimeout = 30 * time.Second
	adminCallTimeout = 2 * time.Second
	// proposalTimeout covers a proposal that waits for a majority, and for each of several unreachable replicas in turn.
	proposalTimeout = 40 * time.Second
	// majorityParameter of POST /topologies names each operator whose topology needs a majority of its control replicas.
	majorityParameter = "majority"
	// No caller is authenticated, so these limits together bound what any number of callers can hold.
	maxAdminConnectionCount = 64
	maxAdminHeaderSize      = 8 << 10
	maxAdminRequestSize     = 1 << 20 // about 10,000 nodes
	maxAdminBodySize        = 8 << 20 // of a response
)

// newAdminHandler returns the admin endpoint. It needs no authentication: it reveals nothing about
// members, and its only write admits only documents that an operator has signed.
func (d *daemon) newAdminHandler() http.Handler {
	registry, mux := prometheus.NewRegistry(), http.NewServeMux()
	registry.MustRegister(prometheus.CollectorFunc(d.collectMetrics))
	mux.Handle("GET /metrics", promhttp.HandlerFor(prometheus.Gatherers{prometheus.DefaultGatherer, d.node, registry}, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /healthz", func(writer http.ResponseWriter, _ *http.Request) {
		if status := d.getStatus(); status.Failure != "" {
			http.Error(writer, status.Failure, http.StatusServiceUnavailable)
		}
	})
	mux.HandleFunc("GET /readyz", func(writer http.ResponseWriter, _ *http.Request) {
		if status := d.getStatus(); !status.Ready {
			http.Error(writer, status.ExplainRecovery(), http.StatusServiceUnavailable)
		}
	})
	mux.HandleFunc("GET /status", func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(writer).Encode(d.getStatus()) // It fails only if the client has disconnected.
	})
	mux.HandleFunc("POST /topologies", func(writer http.ResponseWriter, request *http.Request) {
		body, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, maxAdminRequestSize))
		if err == nil {
			err = d.proposeOwnTopology(request.Context(), body, request.URL.Query()[majorityParameter])
		}
		if err == nil {
			err = mergeTopologies(d.store, body)
		}
		if errors.Is(err, gossip.ErrNoMajority) {
			err = fmt.Errorf("%w\nrepeat the command once they answer; if they need this edit, and nobody else publishes one, use 'hush operator publish --force'", err)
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
		mux.HandleFunc("GET /debug/steps", d.serveSteps)
	}
	return mux
}

// proposeOwnTopology proposes a new version of a control replica's topology, if encoded holds one.
func (d *daemon) proposeOwnTopology(ctx context.Context, encoded []byte, majorityOperators []string) error {
	received := directory.NewStore(d.store.Network)
	if err := mergeTopologies(received, encoded); err != nil {
		return err
	}
	operator, _ := directory.ParseNodeOperator(d.config.Name) // node.New has validated it.
	held, proposed := d.store.Topology(operator), received.Topology(operator)
	needsMajority := slices.Contains(majorityOperators, directory.FormatOperator(operator))
	if !slices.Contains(held.Control, d.config.Name) {
		if needsMajority && proposed.Version > held.Version {
			return fmt.Errorf("node %s runs no control replica, so it cannot publish version %d: use one of %v", d.config.Name, proposed.Version, held.Control)
		}
		return nil
	}
	var voters []string
	if needsMajority {
		if voters = d.listControlVoters(held); proposed.Version <= held.Version {
			return gossip.RefreshFromMajority(ctx, d.store, d.certificate, voters)
		}
	}
	err := gossip.ProposeTopology(context.WithoutCancel(ctx), d.store, d.certificate, proposed, voters)
	if adopted := d.store.Topology(operator); err == nil && adopted.Version < proposed.Version && len(voters) > 0 {
		return fmt.Errorf("version %d was published meanwhile: repeat the command", adopted.Version)
	}
	return err
}

// listControlVoters omits the replicas of topology that have not joined, so that a wrong address of theirs can be corrected.
func (d *daemon) listControlVoters(topology *directory.Topology) []string {
	for _, group := range d.node.GetStatus().Groups {
		if group.Name == role.ControlGroup.Name && len(group.Voters) > 0 {
			return group.Voters
		}
	}
	return topology.Control
}

func encodeTopologies(store *directory.Store) []byte {
	return hushpb.Marshal(&hushpb.PublicState{Topologies: store.Export(nil).Topologies})
}

func mergeTopologies(store *directory.Store, encoded []byte) error {
	documents, err := hushpb.Unmarshal[hushpb.PublicState](encoded)
	if err != nil {
		return err
	}
	for _, signed := range documents.Topologies {
		topology, err := store.Network.ParseTopology(signed)
		if err != nil {
			return err
		}
		if held := store.Topology(topology.Operator); held.Version == topology.Version && !bytes.Equal(held.Signed.GetPayload(), signed.Payload) {
			return fmt.Errorf("two different topologies of %[1]s have version %[2]d: copy public/%[1]s.topology from the directory that published first",
				directory.FormatOperator(topology.Operator), topology.Version)
		}
	}
	return store.Merge(&hushpb.PublicState{Topologies: documents.Topologies})
}
