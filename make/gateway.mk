.PHONY: bench-gateway regress-gateway

# bench-gateway compares the gateway with PgBouncer in both pool modes, alternately, and cuts over with 9,000 sessions.
# BENCHMARK_FLAGS takes -binaries, -clients, -rate, -seconds and -shards.
bench-gateway: setup-test
	for run in 1 2 3; do \
		PATH=$$PATH:/usr/sbin go test ./test/gatewaybench -run '^$$' -bench '$(or $(BENCHMARK),.)' -benchtime 1x -timeout 40m $(BENCHMARK_FLAGS) || exit; \
	done

# regress-gateway runs PostgreSQL's core regression suite directly and through the gateway, and compares the outputs.
# REGRESS_DIRECTORY is src/test/regress of a built source tree of the installed major version.
regress-gateway: setup-test
	$(if $(REGRESS_DIRECTORY),,$(error set REGRESS_DIRECTORY to src/test/regress of a built PostgreSQL source tree))
	go test ./test/gatewaybench -run RegressionSuite -v -count 1 -timeout 30m -regress-directory '$(abspath $(REGRESS_DIRECTORY))'
