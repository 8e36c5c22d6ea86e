BENCH ?= .
BENCH_COUNT ?= 1
BENCH_SCALE ?= 1
SOAK_DURATION ?= 2h

.PHONY: bench soak

# bench needs 32 cores, 70 GB of disk and about 70 minutes. BENCH selects benchmarks, such as Drain/uniform.
# BENCH_HOSTS names the lagproof.yaml of a cluster on separate hosts; see docs/scale-test.md.
bench: setup build
	LAGPROOF_BINARY=$${LAGPROOF_BINARY:-$(CURDIR)/bin/lagproof} \
		go test ./test/bench -timeout 0 -benchtime 1x -bench '$(BENCH)' -count $(BENCH_COUNT) -scale $(BENCH_SCALE) $(if $(BENCH_HOSTS),-hosts $(abspath $(BENCH_HOSTS)))

# soak needs 8 cores and 9 GB of disk. It writes its samples to bin/soak.csv.
soak: setup build
	LAGPROOF_BINARY=$${LAGPROOF_BINARY:-$(CURDIR)/bin/lagproof} \
		go test ./test/bench -timeout 0 -benchtime 1x -bench Soak -soak-duration $(SOAK_DURATION) -soak-samples $(CURDIR)/bin/soak.csv
