package config

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"
)

// maxFileSize is several times the size of a configuration with a thousand shards at four sites.
const maxFileSize = 8 << 20

// Load reads and validates a configuration file. Relative paths in it are resolved against its directory.
func Load(path string) (*Config, error) {
	content, err := readBoundedFile(path)
	if err != nil {
		return nil, fmt.Errorf("read configuration: %w", err)
	}
	var document, nextDocument yaml.Node
	decoder := yaml.NewDecoder(bytes.NewReader(content))
	if err := decoder.Decode(&document); errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("%s is empty; create it with lagproof init", path)
	} else if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if err := decoder.Decode(&nextDocument); !errors.Is(err, io.EOF) &&
		(err != nil || nextDocument.Content[0].Tag != nullTag) {
		return nil, fmt.Errorf("%s holds more than one YAML document; remove the --- separator", path)
	}

	config := NewDefault()
	if config.Path, err = filepath.Abs(path); err != nil {
		return nil, err
	}
	problems := newProblemList(path)
	problems.decodeValue(document.Content[0], reflect.ValueOf(config).Elem(), "")
	if len(problems.errors) == 0 {
		config.resolveDefaults(filepath.Dir(config.Path))
		config.validate(problems)
	}
	if err := errors.Join(problems.errors...); err != nil {
		return nil, err
	}
	return config, nil
}

// readBoundedFile also bounds a pipe or a device, which has no size.
func readBoundedFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	content, err := io.ReadAll(io.LimitReader(file, maxFileSize+1))
	if len(content) > maxFileSize {
		return nil, fmt.Errorf("%s is larger than the limit of %d MiB; check that --config names a configuration file",
			path, maxFileSize>>20)
	}
	return content, err
}

// Set overrides one key with an assignment such as repair.mode=manual. The value is YAML.
func (c *Config) Set(assignment string) error {
	key, value, _ := strings.Cut(assignment, "=")
	var document yaml.Node
	if err := yaml.Unmarshal([]byte(value), &document); err != nil || len(document.Content) == 0 {
		return fmt.Errorf("--set %q: expected KEY=VALUE with a YAML value, such as repair.mode=manual", assignment)
	}
	node := document.Content[0]
	node.Line = 0
	for _, name := range slices.Backward(strings.Split(key, ".")) {
		node = &yaml.Node{Kind: yaml.MappingNode, Content: []*yaml.Node{{Kind: yaml.ScalarNode, Value: name}, node}}
	}
	problems := newProblemList("--set")
	problems.decodeValue(node, reflect.ValueOf(c).Elem(), "")
	if c.Path != "" {
		c.resolveDefaults(filepath.Dir(c.Path))
	}
	return errors.Join(problems.errors...)
}

// Encode returns the configuration as YAML, passwords included.
func (c *Config) Encode() ([]byte, error) { return encodeDocument(c) }

// EncodeWithoutDefaults is Encode without the keys that have their default values, which an earlier release may not
// know.
func (c *Config) EncodeWithoutDefaults() ([]byte, error) {
	var document, defaults yaml.Node
	unversioned := NewDefault()
	unversioned.Version = 0
	if err := errors.Join(document.Encode(c), defaults.Encode(unversioned)); err != nil {
		return nil, fmt.Errorf("encode configuration: %w", err)
	}
	removeDefaults(&document, &defaults)
	return encodeDocument(&document)
}

// removeDefaults deletes from mapping the keys whose values equal those in defaults.
func removeDefaults(mapping, defaults *yaml.Node) {
	defaultValues := map[string]*yaml.Node{}
	for pair := range slices.Chunk(defaults.Content, 2) {
		defaultValues[pair[0].Value] = pair[1]
	}
	var kept []*yaml.Node
	for pair := range slices.Chunk(mapping.Content, 2) {
		defaultValue := defaultValues[pair[0].Value]
		if defaultValue != nil && defaultValue.Value == pair[1].Value &&
			areEqual(pair[1].Content, defaultValue.Content) {
			continue
		}
		if defaultValue != nil && pair[1].Kind == yaml.MappingNode {
			removeDefaults(pair[1], defaultValue)
		}
		kept = append(kept, pair...)
	}
	mapping.Content = kept
}

func areEqual(first, second []*yaml.Node) bool {
	return slices.EqualFunc(first, second, func(a, b *yaml.Node) bool {
		return a.Value == b.Value && areEqual(a.Content, b.Content)
	})
}

func encodeDocument(document any) ([]byte, error) {
	var content bytes.Buffer
	encoder := yaml.NewEncoder(&content)
	encoder.SetIndent(2)
	if err := encoder.Encode(document); err != nil {
		return nil, fmt.Errorf("encode configuration: %w", err)
	}
	return content.Bytes(), nil
}

func (c *Config) resolveDefaults(baseDirectory string) {
	resolvePath := func(path string) string {
		if path == "" || filepath.IsAbs(path) {
			return path
		}
		return filepath.Join(baseDirectory, path)
	}
	c.SecretsDirectory = resolvePath(c.SecretsDirectory)
	c.Gateway.CertificateFile, c.Gateway.KeyFile =
		resolvePath(c.Gateway.CertificateFile), resolvePath(c.Gateway.KeyFile)
	// A program name without a directory is looked up in PATH.
	if strings.ContainsRune(c.Schema.PgDump, filepath.Separator) {
		c.Schema.PgDump = resolvePath(c.Schema.PgDump)
	}
	for index := range c.Sites {
		site := &c.Sites[index]
		site.Durability = cmp.Or(site.Durability, DurabilitySynchronousStandby)
	}
	for index := range c.Shards {
		shard := &c.Shards[index]
		shard.Database = cmp.Or(shard.Database, shard.Name)
	}
	for index := range c.Nodes {
		node := &c.Nodes[index]
		node.DataDirectory = resolvePath(cmp.Or(node.DataDirectory, filepath.Join("data", node.Name)))
	}
}
