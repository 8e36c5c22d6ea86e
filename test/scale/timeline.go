package main

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strings"
	"time"
)

const (
	plotLeft, plotWidth = 70.0, 900.0
	plotTop             = 90.0
	panelHeight         = 130.0
	panelGap            = 40.0
	bucketDuration      = 2 * time.Second
)

type point struct {
	time  time.Time
	value float64
}

// panel is one series. Its ticks ascend, and the first and last bound the axis.
type panel struct {
	title         string
	ticks         []float64
	isLogarithmic bool
	points        []point
}

func (p panel) getY(top, value float64) float64 {
	low, high := p.ticks[0], p.ticks[len(p.ticks)-1]
	value = min(max(value, low), high)
	if p.isLogarithmic {
		value, low, high = math.Log(value), math.Log(low), math.Log(high)
	}
	return top + panelHeight*(high-value)/(high-low)
}

func (p *plan) writeTimeline(records []stepRecord, statusSamples []statusSample, loadSamples []loadSample) error {
	writes := panel{
		title: "Acknowledged changes per second",
		ticks: []float64{0, p.ChangesPerSecond / 2, p.ChangesPerSecond, p.ChangesPerSecond * 1.5},
	}
	latency := panel{
		title: "Client latency, p99, in milliseconds", ticks: []float64{1, 10, 100, 1000, 10000, 100000},
		isLogarithmic: true,
	}
	proofAge := panel{
		title: "Time since the last match of the worst shard, in seconds", ticks: []float64{0.1, 1, 10, 100, 1000},
		isLogarithmic: true,
	}
	startTime, endTime := loadSamples[0].Time, loadSamples[len(loadSamples)-1].Time
	for bucket := startTime; bucket.Before(endTime); bucket = bucket.Add(bucketDuration) {
		load, err := p.sumLoad(loadSamples, bucket, bucket.Add(bucketDuration))
		if err != nil {
			return err
		}
		writes.points = append(writes.points, point{bucket, load.changesPerSecond})
		latency.points = append(latency.points, point{bucket, load.getMilliseconds(99)})
	}
	for _, sample := range statusSamples {
		if sample.VerifiedAgeSeconds > 0 && sample.Time.After(startTime) && sample.Time.Before(endTime) {
			proofAge.points = append(proofAge.points, point{sample.Time, sample.VerifiedAgeSeconds})
		}
	}
	image := formatTimeline(startTime, endTime, records, []panel{writes, latency, proofAge})
	return os.WriteFile(filepath.Join(p.outputDirectory, "timeline.svg"), []byte(image), 0o600)
}

func formatTimeline(startTime, endTime time.Time, records []stepRecord, panels []panel) string {
	getX := func(t time.Time) float64 {
		return plotLeft + plotWidth*float64(t.Sub(startTime))/float64(endTime.Sub(startTime))
	}
	bottom := plotTop + float64(len(panels))*(panelHeight+panelGap) - panelGap
	var image strings.Builder
	addf := func(format string, arguments ...any) { fmt.Fprintf(&image, format+"\n", arguments...) }
	addf(`<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 1000 %.0f" font-family="sans-serif" font-size="12">`,
		bottom+35)
	addf(`<rect width="100%%" height="100%%" fill="white"/>`)
	for _, record := range records {
		left, right := getX(record.StartTime), getX(record.EndTime)
		if record.Name != "steady" && left >= plotLeft && right <= plotLeft+plotWidth {
			addf(`<rect x="%.1f" y="%.0f" width="%.1f" height="%.0f" fill="#f3ead6"/>`,
				left, plotTop-25, max(2, right-left-1), bottom-plotTop+25)
			addf(`<text transform="translate(%.1f %.0f) rotate(-60)">%s</text>`,
				(left+right)/2, plotTop-30, record.Name)
		}
	}
	for tick := startTime; tick.Before(endTime); tick = tick.Add(2 * time.Minute) {
		addf(`<text x="%.1f" y="%.0f" text-anchor="middle">%.0f min</text>`,
			getX(tick), bottom+20, tick.Sub(startTime).Minutes())
	}
	for index, panel := range panels {
		top := plotTop + float64(index)*(panelHeight+panelGap)
		addf(`<text x="%.0f" y="%.0f" font-weight="bold">%s</text>`, plotLeft, top-8, panel.title)
		for _, tick := range panel.ticks {
			addf(`<path d="M%.0f %.1fh%.0f" stroke="#ccc"/>`, plotLeft, panel.getY(top, tick), plotWidth)
			addf(`<text x="%.0f" y="%.1f" text-anchor="end">%.6g</text>`, plotLeft-6, panel.getY(top, tick)+4, tick)
		}
		var coordinates []string
		for _, point := range panel.points {
			coordinates = append(coordinates, fmt.Sprintf("%.1f,%.1f", getX(point.time), panel.getY(top, point.value)))
		}
		addf(`<polyline fill="none" stroke="#1b5e9e" stroke-width="1.3" points="%s"/>`, strings.Join(coordinates, " "))
	}
	return image.String() + "</svg>\n"
}
