CHAOS_SEED ?= 1
CHAOS_COUNT ?= 8

.PHONY: chaos-build chaos chaos-measure chaos-peak chaos-planted

# chaos-build writes the two programs that another machine needs in order to run schedules.
chaos-build: build
	CGO_ENABLED=0 go build -o bin/chaos ./test/chaos

chaos: setup chaos-build
	bin/chaos run --family mixed --seed $(CHAOS_SEED) --count $(CHAOS_COUNT)
	bin/chaos run --family compound --seed $(CHAOS_SEED) --count $(CHAOS_COUNT)
	bin/chaos run --family storage --seed $(CHAOS_SEED) --count $(CHAOS_COUNT)
	bin/chaos run --family standby --seed $(CHAOS_SEED) --count $(CHAOS_COUNT)
	bin/chaos run --family promotion --seed $(CHAOS_SEED) --count $(CHAOS_COUNT)
	bin/chaos run --family integrity --seed $(CHAOS_SEED) --count $(CHAOS_COUNT)
	bin/chaos run --family slot --seed $(CHAOS_SEED) --count $(CHAOS_COUNT)
	bin/chaos run --family restore --seed $(CHAOS_SEED) --count $(CHAOS_COUNT)
	bin/chaos run --family adoption --seed $(CHAOS_SEED) --count $(CHAOS_COUNT)
	bin/chaos run --family follower --seed $(CHAOS_SEED) --count $(CHAOS_COUNT)
	bin/chaos run --family commit --seed $(CHAOS_SEED) --count $(CHAOS_COUNT)
	bin/chaos run --family fence --seed $(CHAOS_SEED) --count $(CHAOS_COUNT)
	bin/chaos run --family drain --seed $(CHAOS_SEED) --count $(CHAOS_COUNT)
	bin/chaos run --family sequence --seed $(CHAOS_SEED) --count $(CHAOS_COUNT)
	bin/chaos run --family start --seed $(CHAOS_SEED) --count $(CHAOS_COUNT)
	bin/chaos run --family fill --seed $(CHAOS_SEED) --count $(CHAOS_COUNT)
	bin/chaos run --family capture --seed $(CHAOS_SEED) --count $(CHAOS_COUNT)
	bin/chaos run --family copy --seed $(CHAOS_SEED) --count $(CHAOS_COUNT)
	mkdir -p bin/lowered && bin/chaos build-lowered $(CURDIR)/bin/lowered
	bin/chaos run --binary bin/lowered/lagproof --family copy --seed $(CHAOS_SEED) --count $(CHAOS_COUNT)
	bin/chaos run --binary bin/lowered/lagproof --family large --seed $(CHAOS_SEED) --count $(CHAOS_COUNT)
	bin/chaos run --binary bin/lowered/lagproof --family index --seed $(CHAOS_SEED) --count $(CHAOS_COUNT)
	bin/chaos run --binary bin/lowered/lagproof --family divergence --seed $(CHAOS_SEED) --count $(CHAOS_COUNT)
	bin/chaos run --binary bin/lowered/lagproof --family gap --seed $(CHAOS_SEED) --count $(CHAOS_COUNT)
	bin/chaos run --family objects --seed $(CHAOS_SEED) --count $(CHAOS_COUNT)

# chaos-measure prints the client stall and the time to the next match for each kind of fault.
chaos-measure: setup chaos-build
	bin/chaos run --family measurement --count 3 --parallel 1
	bin/chaos run --family full-disk --count 3 --parallel 1

# chaos-peak does the same for the loss of each kind of node at 120,000 changes/s. It needs about 24 cores.
chaos-peak: setup chaos-build
	bin/chaos run --family peak --count 3 --parallel 1

# chaos-planted shows that the checker detects a deliberate bug against each promise.
chaos-planted: setup chaos-build
	bin/chaos planted
