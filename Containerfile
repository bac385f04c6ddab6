# An image of one node. See "Containers" in docs/operations.md.
FROM golang:1.26 AS build
ENV CGO_ENABLED=0 GOTOOLCHAIN=auto
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN go build -trimpath -ldflags '-s -w' -o /image/usr/local/bin/hush ./cmd/hush \
    && install -d -m 1777 /image/tmp \
    && install -d -m 0700 -o 7400 -g 7400 /image/var/lib/hush \
    && install -D -m 0644 /etc/ssl/certs/ca-certificates.crt /image/etc/ssl/certs/ca-certificates.crt

FROM scratch
COPY --from=build /image /
USER 7400:7400
VOLUME /var/lib/hush
EXPOSE 7400 7401
ENTRYPOINT ["/usr/local/bin/hush"]
CMD ["node", "run", "--config", "/etc/hush/node.toml"]
