// Package transport connects nodes with gRPC and bulk calls on mutual TLS 1.3, and fails over between replicas.
// Package identitytls authenticates the nodes.
package transport
