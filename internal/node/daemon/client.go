package daemon

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"time"

	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/deploy/provision"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

const (
	settleTimeout      = 15 * time.Second
	settlePollInterval = 100 * time.Millisecond
)

// adminClient ignores the proxy variables, and keeps no connection to any of a network's many nodes.
var adminClient = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}

// FetchStatus returns the status of the node at adminAddress.
func FetchStatus(ctx context.Context, adminAddress string) (*Status, error) {
	body, err := callAdmin(ctx, http.MethodGet, adminAddress, "/status", nil)
	if err != nil {
		return nil, err
	}
	status := new(Status)
	return status, json.Unmarshal(body, status)
}

// fetchSettledStatus is FetchStatus for a publication that edits topology. A starting mailbox replica can hold addresses on a shard that
// topology lacks, because a restore has undone the draining, or because it is only behind. So it gets settleTimeout to find out which.
func fetchSettledStatus(ctx context.Context, adminAddress string, topology *directory.Topology) (*Status, error) {
	isUnlisted := func(shard uint32) bool {
		return topology.Operator == directory.Mailbox && topology.FindShard(shard) == nil
	}
	for deadline := time.Now().Add(settleTimeout); ; {
		status, err := FetchStatus(ctx, adminAddress)
		if err != nil || status.Ready || len(status.UnlistedShards) > 0 || !slices.ContainsFunc(status.OccupiedShards, isUnlisted) ||
			time.Now().After(deadline) {
			return status, err
		}
		if err := notify.Sleep(ctx, settlePollInterval); err != nil {
			return nil, err
		}
	}
}

// exchangeTopologies leaves both store and the node at adminAddress with the newer version of each topology.
// A control replica of one of majorityOperators refuses unless a majority of its group answers.
func exchangeTopologies(ctx context.Context, adminAddress string, store *directory.Store, majorityOperators ...directory.Operator) error {
	query := url.Values{}
	for _, operator := range majorityOperators {
		query.Add(majorityParameter, directory.FormatOperator(operator))
	}
	body, err := callAdmin(ctx, http.MethodPost, adminAddress, (&url.URL{Path: "/topologies", RawQuery: query.Encode()}).String(), encodeTopologies(store))
	if err != nil {
		return err
	}
	return mergeTopologies(store, body)
}

// exchangeCompatibleTopologies is exchangeTopologies, unless a version that deployment has only signed would revert one of the node's.
func exchangeCompatibleTopologies(ctx context.Context, adminAddress string, deployment provision.Deployment, store *directory.Store, majorityOperators ...directory.Operator) error {
	checkNode := func() error {
		running := directory.NewStore(store.Network)
		err := exchangeTopologies(ctx, adminAddress, running)
		for _, operator := range directory.Operators {
			if err == nil {
				err = deployment.DiscardDivergedVersions(store.Network, running.Topology(operator))
			}
		}
		return err
	}
	if err := checkNode(); err != nil {
		return err
	}
	// Another directory may publish during the exchange.
	exchangeErr := exchangeTopologies(ctx, adminAddress, store, majorityOperators...)
	return cmp.Or(checkNode(), exchangeErr)
}

func callAdmin(ctx context.Context, method, adminAddress, path string, body []byte) ([]byte, error) {
	timeout := adminCallTimeout
	if len(body) > 0 {
		timeout = proposalTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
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

// SyncTopologies leaves store, its deployment and the node at adminAddress with the newest version of each topology.
// With needsMajority, a version that the deployment has only signed needs a majority of its control replicas.
func SyncTopologies(ctx context.Context, adminAddress string, deployment provision.Deployment, store *directory.Store, needsMajority bool) error {
	var majorityOperators []directory.Operator
	if needsMajority {
		majorityOperators = deployment.ListUnpublishedOperators()
	}
	if err := exchangeCompatibleTopologies(ctx, adminAddress, deployment, store, majorityOperators...); err != nil {
		return err
	}
	err := deployment.SaveTopologies(store)
	for _, operator := range directory.Operators {
		if err == nil {
			err = deployment.MarkPublished(store.Topology(operator))
		}
	}
	return err
}

// PublishTopology signs an operator's editable topology, and adds it to store, to its deployment and
// to the control replica at adminAddress, from which gossip takes it to every node. It is idempotent.
func PublishTopology(ctx context.Context, adminAddress string, deployment provision.Deployment, store *directory.Store, operator directory.Operator, needsMajority bool) error {
	var majorityOperators []directory.Operator
	if needsMajority {
		majorityOperators = []directory.Operator{operator}
	}
	status, err := fetchSettledStatus(ctx, adminAddress, store.Topology(operator))
	if err != nil {
		return err
	}
	if !status.IsControlReplica() {
		return fmt.Errorf("node %s runs no control replica, so no other node would fetch the topology from it", status.Name)
	}
	if !status.Ready && len(status.UnlistedShards) == 0 {
		status.OccupiedShards = nil
	}
	if err := exchangeCompatibleTopologies(ctx, adminAddress, deployment, store, majorityOperators...); err != nil {
		return err
	}
	current := store.Topology(operator)
	if len(status.UnlistedShards) > 0 { // A restored state may bring a shard back, and proves no draining.
		for _, shard := range current.Shards {
			status.OccupiedShards = append(status.OccupiedShards, shard.Number)
		}
	}
	_, rebaseErr := deployment.RebaseTopology(store.Network, current)
	if err := cmp.Or(deployment.SaveTopologies(store), rebaseErr); err != nil {
		return err
	}
	if status.TopologyVersions[directory.FormatOperator(operator)] >= current.Version {
		if err := deployment.MarkPublished(current); err != nil {
			return err
		}
	}
	retained, err := deployment.ListRetainedControl(store.Topology(operator))
	if err != nil {
		return err
	}
	if slices.Contains(store.Topology(operator).Control, status.Name) && !slices.Contains(retained, status.Name) {
		return fmt.Errorf("the edit removes or moves control replica %s, so no other node would fetch the topology from it: publish through one of %v", status.Name, retained)
	}
	if operator != directory.Mailbox {
		status.OccupiedShards, status.UsedShards = nil, nil // The entry numbers its shards independently.
	}
	topology, err := deployment.SignTopology(store.Network, operator, status.OccupiedShards, status.UsedShards...)
	if err != nil {
		return err
	}
	if err := store.Merge(&hushpb.PublicState{Topologies: []*hushpb.Signed{topology.Signed}}); err != nil {
		return err
	}
	if err := exchangeCompatibleTopologies(ctx, adminAddress, deployment, store, majorityOperators...); err != nil {
		return err
	}
	return deployment.MarkPublished(topology)
}
