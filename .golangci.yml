version: "2"
run:
  allow-parallel-runners: true
linters:
  default: standard
  enable: [bodyclose, copyloopvar, depguard, errorlint, gocognit, intrange, misspell, nolintlint, unconvert, usestdlibvars, wastedassign]
  settings:
    depguard:
      # The layers of docs/architecture.md. The files of a rule must not import the directory in its name.
      rules:
        change:
          files: ["!$test", "**/internal/readiness/**"]
          deny: [{pkg: lagproof.dev/lagproof/internal/change$, desc: it is not in a lower layer}]
        readiness:
          files: ["!$test", "**/internal/change/**"]
          deny: [{pkg: lagproof.dev/lagproof/internal/readiness, desc: it is not in a lower layer}]
        config:
          files: ["!$test", "**/internal/{change,readiness}/**"]
          deny: [{pkg: lagproof.dev/lagproof/internal/config, desc: it is not in a lower layer}]
        topology:
          files: ["!$test", "**/internal/{change,readiness,config}/**"]
          deny: [{pkg: lagproof.dev/lagproof/internal/topology, desc: it is not in a lower layer}]
        pg:
          files: ["!$test", "**/internal/{change,readiness,config,topology}/**"]
          deny: [{pkg: lagproof.dev/lagproof/internal/pg, desc: it is not in a lower layer}]
        platform:
          files: ["!$test", "**/internal/{change,readiness,config,topology,pg}/**"]
          deny: [{pkg: lagproof.dev/lagproof/internal/platform, desc: it is not in a lower layer}]
        coordinator:
          files: ["!$test", "**/internal/{change,readiness,config,topology,pg,platform,dev}/**"]
          deny: [{pkg: lagproof.dev/lagproof/internal/coordinator, desc: it is not in a lower layer}]
        schema:
          files: ["!$test", "**/internal/{change,readiness,config,topology,pg,platform,coordinator,dev}/**"]
          deny: [{pkg: lagproof.dev/lagproof/internal/schema, desc: it is not in a lower layer}]
        apply:
          files: ["!$test", "**/internal/{change,readiness,config,topology,pg,platform,coordinator,schema,dev}/**"]
          deny: [{pkg: lagproof.dev/lagproof/internal/apply, desc: it is not in a lower layer}]
        changelog:
          files: ["!$test", "**/internal/**", "!**/internal/{changelog,gateway,replica,rollforward,verify,cutover,repair,observe,node,cli}/**"]
          deny: [{pkg: lagproof.dev/lagproof/internal/changelog, desc: it is not in a lower layer}]
        gateway:
          files: ["!$test", "**/internal/**", "!**/internal/{gateway,verify,cutover,repair,observe,node,cli}/**"]
          deny: [{pkg: lagproof.dev/lagproof/internal/gateway, desc: it is not in a lower layer}]
        replica:
          files: ["!$test", "**/internal/**", "!**/internal/{replica,verify,cutover,repair,observe,node,cli}/**"]
          deny: [{pkg: lagproof.dev/lagproof/internal/replica, desc: it is not in a lower layer}]
        rollforward:
          files: ["!$test", "**/internal/**", "!**/internal/{rollforward,verify,cutover,repair,observe,node,cli}/**"]
          deny: [{pkg: lagproof.dev/lagproof/internal/rollforward, desc: it is not in a lower layer}]
        verify:
          files: ["!$test", "**/internal/**", "!**/internal/{verify,cutover,repair,observe,node,cli}/**"]
          deny: [{pkg: lagproof.dev/lagproof/internal/verify, desc: it is not in a lower layer}]
        cutover:
          files: ["!$test", "**/internal/**", "!**/internal/{cutover,observe,node,cli}/**"]
          deny: [{pkg: lagproof.dev/lagproof/internal/cutover, desc: it is not in a lower layer}]
        repair:
          files: ["!$test", "**/internal/**", "!**/internal/{repair,observe,node,cli}/**"]
          deny: [{pkg: lagproof.dev/lagproof/internal/repair, desc: it is not in a lower layer}]
        observe:
          files: ["!$test", "**/internal/**", "!**/internal/{observe,node,cli}/**"]
          deny: [{pkg: lagproof.dev/lagproof/internal/observe, desc: it is not in a lower layer}]
        node:
          files: ["!$test", "**/internal/**", "!**/internal/{node,cli}/**"]
          deny: [{pkg: lagproof.dev/lagproof/internal/node, desc: it is not in a lower layer}]
        cli:
          files: ["!$test", "**/internal/**", "!**/internal/cli/**"]
          deny: [{pkg: lagproof.dev/lagproof/internal/cli, desc: it is not in a lower layer}]
        dev:
          files: ["!$test", "**/internal/**", "!**/internal/{dev,cli}/**"]
          deny: [{pkg: lagproof.dev/lagproof/internal/dev, desc: it is for the dev commands and tests}]
        # Rules within a directory, or stricter than the layers.
        state-machines:
          files: ["!$test", "**/internal/{gateway,cutover}/protocol/**"]
          deny:
            - {pkg: context, desc: a state machine performs no I/O and never waits}
            - {pkg: net, desc: a state machine performs no I/O}
            - {pkg: os, desc: a state machine performs no I/O}
            - {pkg: sync, desc: the caller of a state machine holds the lock}
            - {pkg: time, desc: a state machine reads no clock}
            - {pkg: lagproof.dev/lagproof/internal/gateway/socket, desc: a state machine performs no I/O}
            - {pkg: lagproof.dev/lagproof/internal/gateway/upstream, desc: a state machine performs no I/O}
            - {pkg: lagproof.dev/lagproof/internal/pg, desc: a state machine performs no I/O}
            - {pkg: lagproof.dev/lagproof/internal/platform, desc: a state machine performs no I/O}
        row-storage:
          files: ["!$test", "**/internal/{changelog/segment,verify/digestindex}/**"]
          deny: [{pkg: lagproof.dev/lagproof/internal/changelog/capture, desc: stored rows do not depend on their reader}]
        log:
          files: ["!$test", "**/internal/changelog/**"]
          deny:
            - {pkg: lagproof.dev/lagproof/internal/apply, desc: only package rollforward writes logged changes to a primary}
            - {pkg: lagproof.dev/lagproof/internal/schema$, desc: the log does not depend on an agent's service}
    errcheck:
      exclude-functions: [fmt.Fprint, fmt.Fprintf, fmt.Fprintln]
    gocognit:
      min-complexity: 30
formatters:
  enable: [gofmt, goimports]
issues:
  max-issues-per-linter: 0
  max-same-issues: 0
