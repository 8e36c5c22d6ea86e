.PHONY: regress

# regress runs PostgreSQL's core regression suite during a migration. Its output through the gateway must equal the
# direct one, and every replica must replay its DDL. REGRESS_TEST selects one of the two tests: Gateway or Replayed.
# REGRESS_DIRECTORY is src/test/regress of a built source tree of the installed major version.
regress: setup-test
	$(if $(REGRESS_DIRECTORY),,$(error set REGRESS_DIRECTORY to src/test/regress of a built PostgreSQL source tree))
	go test ./test/regression -run '$(REGRESS_TEST)' -v -count 1 -timeout 60m \
		-regress-directory '$(abspath $(REGRESS_DIRECTORY))'
