#!/usr/bin/env bash
# Regenerates hushpb and hushrpc in internal/protocol from proto/hush/v1. Arguments select files by base name; the default is all.
# Requires protoc, protoc-gen-go and protoc-gen-go-grpc on PATH.
set -euo pipefail
shopt -s nullglob
cd "$(dirname "$0")"
files=(hush/v1/*.proto)
if (($# > 0)); then
  files=()
  for name in "$@"; do files+=("hush/v1/$name.proto"); done
fi
module=hushmarket.example/hush
protoc --go_out=.. --go_opt=module=$module --go-grpc_out=.. --go-grpc_opt=module=$module "${files[@]}"

# The plugin puts the stubs beside their messages. They move to hushrpc, so that a client links no gRPC.
for stubs in ../internal/protocol/hushpb/*_grpc.pb.go; do
  sed -e 's/^package hushpb$/package hushrpc/' -e "s|^import (\$|&\\
	. \"$module/internal/protocol/hushpb\"|" "$stubs" | gofmt >"../internal/protocol/hushrpc/${stubs##*/}"
  rm "$stubs"
done
