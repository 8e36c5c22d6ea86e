// Command scale runs the full-scale scenario on a list of hosts. See docs/scale-test.md.
//
// It starts nothing on another host and injects no machine or link fault: the operator does both.
// Its steps use only SQL and the lagproof command line.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"maps"
	"os"
	"os/signal"
	"slices"
	"syscall"
	"time"
)

var commands = map[string]func(ctx context.Context, plan *plan, operands []string) error{
	"prepare": prepareFiles,
	"host":    runHost,
	"load":    runLoad,
	"monitor": runMonitor,
	"run":     runSteps,
	"report":  writeReport,
}

func main() {
	planPath := flag.String("plan", "plan.yaml", "the `file` that lists the hosts")
	outputDirectory := flag.String("output", ".", "the `directory` of the measurements")
	isRerun := flag.Bool("rerun", false,
		"run: do not wait for the first step's fault; host: replace a lost host; load: do not wait for the sources")
	stepTimeout := flag.Duration("timeout", 15*time.Minute, "the limit on each step, and on the wait for its start")
	flag.Parse()
	command, isKnown := commands[flag.Arg(0)]
	if !isKnown {
		fmt.Fprintf(os.Stderr, "usage: scale [FLAG]... COMMAND [OPERAND]...\ncommands: %v\n",
			slices.Sorted(maps.Keys(commands)))
		os.Exit(2)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	plan, err := loadPlan(*planPath, *outputDirectory)
	if err == nil {
		plan.isRerun, plan.stepTimeout = *isRerun, *stepTimeout
		err = command(ctx, plan, flag.Args()[1:])
	}
	stop()
	if err != nil {
		log.Fatal(err)
	}
}
