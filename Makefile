TOOLS_DIRECTORY ?= $(or $(TMPDIR),/var/tmp)/lagproof-tools
export LAGPROOF_TOOLS_DIRECTORY := $(TOOLS_DIRECTORY)
export LAGPROOF_POSTGRES13_BIN ?= $(TOOLS_DIRECTORY)/postgresql-13/bin
export LAGPROOF_POSTGRES14_BIN ?= $(TOOLS_DIRECTORY)/postgresql-14/bin
export LAGPROOF_POSTGRES16_BIN ?= $(TOOLS_DIRECTORY)/postgresql-16/bin
export LAGPROOF_POSTGRES17_BIN ?= $(TOOLS_DIRECTORY)/postgresql-17/bin
export LAGPROOF_POSTGRES18_BIN ?= $(TOOLS_DIRECTORY)/postgresql-18/bin
export PATH := $(PATH):$(TOOLS_DIRECTORY)/bin

VERSION ?= $(shell git describe --tags --always --dirty 2>/dev/null)
PREFIX ?= /usr/local
GO_BUILD = CGO_ENABLED=0 go build -ldflags '-X lagproof.dev/lagproof/internal/platform/version.binary=$(VERSION)'

.PHONY: build install setup setup-test lint test

build:
	$(GO_BUILD) -o bin/lagproof ./cmd/lagproof

install: build
	install -D bin/lagproof '$(DESTDIR)$(PREFIX)/bin/lagproof'

# setup installs PostgreSQL; setup-test also installs every other program that the tests run.
setup:
	@scripts/setup.sh

setup-test:
	@scripts/setup.sh test

# golangci-lint caches findings by file content but stores their absolute paths. With a shared cache, it looks for
# nolint directives in another checkout, which may be deleted, so each checkout path has its own cache.
lint: setup-test
	go vet ./...
	GOLANGCI_LINT_CACHE='$(TOOLS_DIRECTORY)/lint-cache$(CURDIR)' golangci-lint run ./...

# Each test runs its own servers, so the number of tests that run at once follows CORE_COUNT, and the packages of
# whole-cluster tests run one at a time. More would starve them of CPU and disk. -p also limits the compiler, hence the
# separate build. The tests need at least 8 cores and 32 GiB of memory.
# By default the race detector remaps the shadow memory of each large allocation. The page faults that follow interrupt
# every core, which stalls the tests on a virtual machine whose host is busy (journal/measurements/rare-races.md).
CORE_COUNT ?= $(shell nproc)
divide_cores = $(shell echo $$((($(CORE_COUNT) + $(1) - 1) / $(1))))
test: export GORACE += clear_shadow_mmap_threshold=1073741824
test: setup-test build
	go build -race ./...
	go test -race -p $(call divide_cores,4) -parallel 8 -timeout 30m ./cmd/... ./internal/...
	go test -race -p 1 -parallel $(call divide_cores,3) -timeout 65m $$(go list ./test/... | grep -v /test/knownbugs)
	go test -race -parallel $(call divide_cores,2) -timeout 40m ./test/knownbugs

include $(wildcard make/*.mk)
