package main

import (
	"fmt"
	"regexp"
	"strconv"

	"go.yaml.in/yaml/v3"
)

var hostRangePattern = regexp.MustCompile(`^(.*?)(\d{1,4})\.\.(\d{1,4})$`)

// hostList is a YAML list of host names, in which source0..2 stands for source0, source1 and source2.
type hostList []string

func (l *hostList) UnmarshalYAML(node *yaml.Node) error {
	var entries []string
	if err := node.Decode(&entries); err != nil {
		return err
	}
	for _, entry := range entries {
		match := hostRangePattern.FindStringSubmatch(entry)
		if match == nil {
			*l = append(*l, entry)
			continue
		}
		first, _ := strconv.Atoi(match[2])
		last, _ := strconv.Atoi(match[3])
		if last < first {
			return fmt.Errorf("line %d: the range %q ends before its start", node.Line, entry)
		}
		for number := first; number <= last; number++ {
			*l = append(*l, match[1]+strconv.Itoa(number))
		}
	}
	return nil
}
