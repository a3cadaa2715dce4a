package config

import (
	"fmt"
	"reflect"
	"strings"

	"github.com/pelletier/go-toml/v2/unstable"
)

// schemaChecker finds the first unknown key or duration without a unit. The decoder would read an
// integer as nanoseconds, and its strict mode needs quadratic time to describe every unknown key.
type schemaChecker struct {
	parser    unstable.Parser
	typeByKey map[string]reflect.Type
}

// checkSchema leaves syntax errors to the decoder, which stops at the same expression.
func checkSchema(content []byte, fileType reflect.Type) (err error) {
	c := schemaChecker{typeByKey: make(map[string]reflect.Type)}
	c.addFields("", fileType)
	c.parser.Reset(content)
	var table string
	for err == nil && c.parser.NextExpression() {
		if expression := c.parser.Expression(); expression.Kind == unstable.KeyValue {
			err = c.checkNode(table, expression)
		} else {
			table, err = c.resolveKey("", expression)
		}
	}
	return err
}

func joinKey(table, name string) string {
	if table == "" {
		return name
	}
	return table + "." + name
}

func (c *schemaChecker) addFields(table string, tableType reflect.Type) {
	if tableType.Kind() == reflect.Slice || tableType.Kind() == reflect.Pointer {
		tableType = tableType.Elem()
	}
	if tableType.Kind() != reflect.Struct {
		return
	}
	for _, field := range reflect.VisibleFields(tableType) {
		if name, _, _ := strings.Cut(field.Tag.Get("toml"), ","); name != "" {
			c.typeByKey[joinKey(table, name)] = field.Type
			c.addFields(joinKey(table, name), field.Type)
		}
	}
}

// resolveKey returns the dotted key of node, which is a table header or a key-value pair in table.
func (c *schemaChecker) resolveKey(table string, node *unstable.Node) (string, error) {
	key := table
	for parts := node.Key(); parts.Next(); {
		// A quoted name may be empty or contain a dot, which no field's name does.
		name := string(parts.Node().Data)
		key = joinKey(key, name)
		if c.typeByKey[key] == nil || name == "" || strings.Contains(name, ".") {
			return "", fmt.Errorf("line %d: unknown key %.128q", c.getLine(node), key)
		}
	}
	return key, nil
}

func (c *schemaChecker) getLine(node *unstable.Node) int {
	parts := node.Key()
	parts.Next()
	return c.parser.Shape(parts.Node().Raw).Start.Line
}

func (c *schemaChecker) checkNode(table string, node *unstable.Node) error {
	if node.Kind != unstable.KeyValue {
		for children := node.Children(); children.Next(); {
			if err := c.checkNode(table, children.Node()); err != nil {
				return err
			}
		}
		return nil
	}
	key, err := c.resolveKey(table, node)
	if err != nil {
		return err
	}
	if c.typeByKey[key] == reflect.TypeFor[Duration]() && node.Value().Kind != unstable.String {
		return fmt.Errorf(`line %d: %s has no unit: expected a quoted duration such as "90s" or "2160h"`,
			c.getLine(node), key)
	}
	return c.checkNode(key, node.Value())
}
