# From the repository's root:  docker build -f deploy/Dockerfile -t theseus .
FROM golang:1.26 AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
# The tag leaves out the test rigs (bench, check, demo, dev) and fault injection.
ARG VERSION
RUN CGO_ENABLED=0 go build -tags production -trimpath -o /theseus \
    -ldflags "-X github.com/theseus-mem/theseus/internal/server.version=$VERSION" ./cmd/theseus

# Not scratch: the chart's preStop hook needs a shell.
FROM alpine:3.22
RUN adduser -D -H -u 10001 theseus && install -d -o theseus -g theseus /data
COPY --from=build /theseus /usr/local/bin/theseus
USER 10001:10001
VOLUME /data
ENV THESEUS_DATA_DIR=/data \
    THESEUS_LISTEN=0.0.0.0:7400 \
    THESEUS_HTTP=0.0.0.0:7480 \
    THESEUS_LOG_FORMAT=json
EXPOSE 7400/tcp 7400/udp 7480/tcp
# SIGTERM drains, and Docker allows only 10 s for that: run with --stop-timeout 120.
ENTRYPOINT ["theseus"]
CMD ["server"]
