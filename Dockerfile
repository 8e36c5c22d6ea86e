# docker build --tag lagproof --build-arg VERSION=$(git describe --tags --always) .
FROM golang:1.26 AS release
ARG VERSION=unknown
WORKDIR /source
COPY . .
RUN make release VERSION="$VERSION" ARCHITECTURES="$(go env GOARCH)" \
    && mkdir /release && tar --extract --file dist/lagproof-*.tar.gz --directory /release --strip-components 1

# This image supplies pg_dump and pg_restore, which must be at least as new as every server.
FROM postgres:18
COPY --from=release /release/lagproof /usr/local/bin/lagproof
RUN useradd --system --uid 10001 --create-home --home-dir /var/lib/lagproof lagproof
USER lagproof
WORKDIR /var/lib/lagproof
VOLUME /var/lib/lagproof
STOPSIGNAL SIGTERM
ENTRYPOINT ["lagproof"]
CMD ["--help"]
