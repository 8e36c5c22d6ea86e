.PHONY: bench-gateway

# bench-gateway compares the gateway with PgBouncer in both pool modes, alternately, and cuts over with 9,000 sessions.
# BENCHMARK_FLAGS takes -binaries, -clients, -rate, -seconds and -shards.
bench-gateway: setup-test
	for run in 1 2 3; do \
		PATH=$$PATH:/usr/sbin go test ./test/gatewaybench -run '^$$' -bench '$(or $(BENCHMARK),.)' -benchtime 1x -timeout 40m $(BENCHMARK_FLAGS) || exit; \
	done
