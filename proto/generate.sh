#!/usr/bin/env bash
# Regenerates internal/protocol/hushpb from proto/hush/v1. Arguments select files by base name; the default is all.
# Requires protoc, protoc-gen-go and protoc-gen-go-grpc on PATH.
set -euo pipefail
cd "$(dirname "$0")"
files=(hush/v1/*.proto)
if (($# > 0)); then
  files=()
  for name in "$@"; do files+=("hush/v1/$name.proto"); done
fi
module=hushmarket.example/hush
protoc --go_out=.. --go_opt=module=$module --go-grpc_out=.. --go-grpc_opt=module=$module "${files[@]}"
