package cli

import (
	"context"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
	"github.com/vbauerster/mpb/v8"
	"github.com/vbauerster/mpb/v8/decor"

	"lagproof.dev/lagproof/internal/cutover"
	"lagproof.dev/lagproof/internal/observe/status"
	"lagproof.dev/lagproof/internal/platform/host"
)

const (
	progressInterval = 250 * time.Millisecond
	// plainLineInterval is how often a task that stays in one step gets another line when stderr is not a terminal.
	plainLineInterval = 10 * time.Second
	progressBarWidth  = 24
)

// progressDisplay shows one bar per task on a terminal, and plain lines otherwise. One goroutine may use it.
type progressDisplay struct {
	output io.Writer
	// bars is nil unless output is a terminal.
	bars          *mpb.Progress
	tasks         map[string]*progressTask
	shownWarnings map[string]bool
}

type progressTask struct {
	bar          *mpb.Bar
	text         atomic.Pointer[string]
	step         string
	lastLineTime time.Time
}

func newProgressDisplay(output io.Writer) *progressDisplay {
	display := &progressDisplay{output: output, tasks: map[string]*progressTask{}, shownWarnings: map[string]bool{}}
	if isTerminal(output) {
		display.bars = mpb.New(mpb.WithOutput(output), mpb.WithWidth(progressBarWidth))
		display.output = display.bars
	}
	return display
}

// update shows that the task called name has completed percent of step. detail may be empty.
func (d *progressDisplay) update(name, step string, percent int64, detail string) {
	text := step
	if detail != "" {
		text += ": " + detail
	}
	task, isKnown := d.tasks[name]
	if !isKnown {
		task = &progressTask{}
		d.tasks[name] = task
	}
	previousText := task.text.Swap(&text)
	if d.bars == nil {
		if !isKnown || step != task.step ||
			(text != *previousText && time.Since(task.lastLineTime) > plainLineInterval) {
			task.step, task.lastLineTime = step, time.Now()
			fmt.Fprintf(d.output, "%s: %s\n", name, text)
		}
		return
	}
	if !isKnown {
		// A bar created with no total never completes, so it can restart for the next step.
		task.bar = d.bars.AddBar(0,
			mpb.PrependDecorators(decor.Name(name, decor.WCSyncSpaceR)),
			mpb.AppendDecorators(decor.Any(func(decor.Statistics) string { return *task.text.Load() })))
		task.bar.SetTotal(100, false)
	}
	task.bar.SetCurrent(percent)
}

// showCluster shows what each site must still do before a verdict, and each new warning.
func (d *progressDisplay) showCluster(cluster *status.Cluster) {
	for _, site := range cluster.SummarizeSites() {
		switch states := site.DescribeStates(); {
		case site.LoadProgress != nil:
			d.update(site.Name, states, site.LoadProgress.GetPercent(), site.LoadProgress.String())
		case states == string(status.StateStreaming):
			d.update(site.Name, states, 100,
				fmt.Sprintf("%s; lag: %s", site.DescribeVerdict(), site.DescribeLag()))
		default:
			d.update(site.Name, states, 0, "")
		}
	}
	for _, warning := range cluster.Warnings {
		if cause := cutover.RemoveNumbers(warning); !d.shownWarnings[cause] {
			d.shownWarnings[cause] = true
			fmt.Fprintf(d.output, "warning: %s\n", warning)
		}
	}
}

func (d *progressDisplay) close() {
	if d.bars == nil {
		return
	}
	for _, task := range d.tasks {
		task.bar.Abort(false)
	}
	d.bars.Wait()
}

// showClusterProgress displays the progress of every site, once a command has run for a second, until stop is called.
func showClusterProgress(command *cobra.Command, session *session) (stop func()) {
	ctx, cancel := context.WithCancel(command.Context())
	var group sync.WaitGroup
	group.Go(func() {
		if host.Sleep(ctx, time.Second) != nil {
			return
		}
		display := newProgressDisplay(command.ErrOrStderr())
		defer display.close()
		for cluster := range session.pollStatus(ctx, watchInterval) {
			display.showCluster(cluster)
		}
	})
	return func() {
		cancel()
		group.Wait()
	}
}
