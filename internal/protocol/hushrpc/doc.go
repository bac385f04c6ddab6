// Package hushrpc holds the gRPC stubs generated from proto/hush/v1. Their messages are in package hushpb.
package hushrpc
