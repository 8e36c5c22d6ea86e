package config

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"
)

const nullTag = "!!null"

// problemList collects errors, each with the line of its key.
type problemList struct {
	source string
	lines  map[string]int
	errors []error
}

func newProblemList(source string) *problemList {
	return &problemList{source: source, lines: map[string]int{}}
}

// addf records a problem at the line of key or, if the file omits key, of its nearest parent.
func (p *problemList) addf(key, format string, arguments ...any) {
	parent := key
	for parent != "" && p.lines[parent] == 0 {
		parent = parent[:max(0, strings.LastIndexAny(parent, ".["))]
	}
	location := p.source
	if line := p.lines[parent]; line > 0 {
		location = fmt.Sprintf("%s: line %d", p.source, line)
	}
	if key != "" {
		location += ": " + key
	}
	p.errors = append(p.errors, fmt.Errorf("%s: %s", location, fmt.Sprintf(format, arguments...)))
}

// decodeValue stores node in target and records the line of each key, which yaml.Node.Decode does not expose.
func (p *problemList) decodeValue(node *yaml.Node, target reflect.Value, key string) {
	if p.lines[key] == 0 {
		p.lines[key] = node.Line
	}
	if node.Kind == yaml.AliasNode {
		node = node.Alias
	}
	if node.Tag == "!!str" && node.Value != "" && target.Kind() != reflect.String {
		// Templates quote numbers and booleans.
		node = &yaml.Node{Kind: yaml.ScalarNode, Value: node.Value}
		node.Tag = node.ShortTag()
	}
	switch kind := target.Kind(); {
	case node.Tag == nullTag && (kind == reflect.Struct || kind == reflect.Slice || kind == reflect.Map):
	case node.Tag == nullTag:
		p.addf(key, "expected %s, found no value", describeType(target.Type()))
	case kind == reflect.Struct && node.Kind == yaml.MappingNode:
		p.decodeStruct(node, target, key)
	case kind == reflect.Slice && node.Kind == yaml.SequenceNode:
		target.Set(reflect.MakeSlice(target.Type(), len(node.Content), len(node.Content)))
		for index, element := range node.Content {
			p.decodeValue(element, target.Index(index), fmt.Sprintf("%s[%d]", key, index))
		}
	case kind == reflect.Map && node.Kind == yaml.MappingNode:
		if err := node.Decode(target.Addr().Interface()); err != nil {
			p.addf(key, "%v", err)
		}
	case (target.CanInt() && node.Tag == "!!float") || node.Decode(target.Addr().Interface()) != nil:
		if kind == reflect.Struct || kind == reflect.Map || node.Kind != yaml.ScalarNode {
			p.addf(key, "expected %s", describeType(target.Type()))
		} else {
			p.addf(key, "expected %s, found %q", describeType(target.Type()), node.Value)
		}
	}
}

func (p *problemList) decodeStruct(node *yaml.Node, target reflect.Value, key string) {
	var values map[string]yaml.Node
	if err := node.Decode(&values); err != nil {
		p.addf(key, "%v", err)
		return
	}
	joinKey := func(name string) string { return strings.TrimPrefix(key+"."+name, ".") }
	for pair := range slices.Chunk(node.Content, 2) {
		p.lines[joinKey(pair[0].Value)] = pair[0].Line
	}
	fields := map[string]reflect.StructField{}
	for field := range target.Type().Fields() {
		if name, _, _ := strings.Cut(field.Tag.Get("yaml"), ","); name != "" && name != "-" {
			fields[name] = field
		}
	}
	for _, name := range slices.Sorted(maps.Keys(values)) {
		field, isKnown := fields[name]
		if !isKnown {
			p.addf(joinKey(name), "unknown key; expected one of %s",
				strings.Join(slices.Sorted(maps.Keys(fields)), ", "))
			continue
		}
		value := target.FieldByIndex(field.Index)
		p.decodeValue(new(values[name]), value, joinKey(name))
		p.checkRule(field.Tag.Get("validate"), value, joinKey(name))
	}
}

// checkRule enforces a field's validate tag: "positive" or "oneof=a b". No number may be negative.
func (p *problemList) checkRule(rule string, value reflect.Value, key string) {
	choices, hasChoices := strings.CutPrefix(rule, "oneof=")
	switch {
	case value.CanInt() && value.Int() < 0, value.CanFloat() && value.Float() < 0:
		p.addf(key, "must not be negative, found %v", value)
	case rule == "positive" && value.IsZero():
		p.addf(key, "must be greater than zero")
	case hasChoices && !slices.Contains(strings.Fields(choices), value.String()):
		p.addf(key, "expected one of %s, found %q", strings.ReplaceAll(choices, " ", ", "), value.String())
	}
}

func describeType(valueType reflect.Type) string {
	switch kind := valueType.Kind(); {
	case valueType == reflect.TypeFor[time.Duration]():
		return "a duration such as 500ms, 30s or 24h"
	case valueType == reflect.TypeFor[ByteSize]():
		return "a size such as 4096, 10MB or 64GiB"
	case kind == reflect.Struct, kind == reflect.Map:
		return "a mapping of keys to values"
	case kind == reflect.Slice:
		return "a list"
	case kind == reflect.Bool:
		return "true or false"
	case kind == reflect.String:
		return "a string"
	case kind == reflect.Float64:
		return "a number"
	default:
		return "an integer"
	}
}
