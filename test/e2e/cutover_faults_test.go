package e2e

import (
	"flag"
	"strings"
	"testing"
	"time"
)

var shouldTestEveryStep = flag.Bool("every-cutover-step", false,
	"inject each fault at every step of a cutover instead of at its most critical ones")

// cutoverFault holds arguments of `dev fault`, in which SOURCE and TARGET stand for the sites.
type cutoverFault struct {
	name, injection, recovery string
	criticalSteps             []string
}

var cutoverFaults = []cutoverFault{
	{"driver killed", "kill SOURCE-coordinator", "start SOURCE-coordinator", []string{"vote"}},
	{"driver paused", "pause SOURCE-coordinator", "resume SOURCE-coordinator", nil},
	{"gateway killed", "kill onprem-gateway", "start onprem-gateway", nil},
	{"gateway paused", "pause onprem-gateway", "resume onprem-gateway", nil},
	{"source killed", "kill SOURCE-1", "start SOURCE-1", []string{"ready", "demote"}},
	{"target killed", "kill TARGET-1", "start TARGET-1", []string{"vote"}},
	{"source fails over", "failover SOURCE-1", "heal", nil},
	{"target fails over", "failover TARGET-1", "heal", nil},
	{"source partitioned", "partition SOURCE", "heal", nil},
	{"target partitioned", "partition TARGET", "heal", nil},
	{"read region partitioned", "partition cloud-b", "heal", nil},
}

// The attempt continues for faultDuration with the fault. The command is then stopped, so the nodes
// alone must complete or abort the attempt.
func TestCutoverSurvivesFaultAtEachStep(t *testing.T) {
	t.Parallel()
	const faultDuration = 2 * time.Second
	for _, fault := range cutoverFaults {
		steps := fault.criticalSteps
		if *shouldTestEveryStep {
			steps = cutoverSteps
		}
		if len(steps) == 0 {
			continue
		}
		t.Run(fault.name, func(t *testing.T) {
			t.Parallel()
			fixture := startCutoverFixture(t)
			for _, step := range steps {
				sites := strings.NewReplacer("SOURCE", fixture.source, "TARGET", fixture.target)
				suspended := fixture.runUntilStep(step, "20s")
				fixture.InjectFault(strings.Fields(sites.Replace(fault.injection))...)
				suspended.resume()
				time.Sleep(faultDuration)
				suspended.stopCommand()
				result := <-suspended.result
				fixture.InjectFault(strings.Fields(sites.Replace(fault.recovery))...)
				recoveryTime := time.Now()
				fixture.waitUntilWritable()
				t.Logf("step %s: exit status %d; primary %s; writable %s after the recovery",
					step, result.ExitStatus, fixture.source, time.Since(recoveryTime))
				fixture.load.WaitForCommits(20)
				fixture.requireSequenceFollowsPrimary()
			}
			fixture.CutOver(fixture.target)
			fixture.stopAndVerify()
		})
	}
}
