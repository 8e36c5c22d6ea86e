.PHONY: cutover-faults bench-cutover

# cutover-faults injects each fault at every step of a cutover; make test covers the critical steps.
cutover-faults: setup
	go test -v -timeout 45m -parallel 3 ./test/e2e -run TestCutoverSurvivesFaultAtEachStep -every-cutover-step

# bench-cutover measures the client stall. FLAGS may set -stall-shards, -stall-rate and -stall-delay.
bench-cutover: setup
	go test -timeout 30m ./test/e2e -run '^$$' -bench CutoverStall -benchtime 10x $(FLAGS)
