package config

import (
	"errors"
	"fmt"
	"reflect"
	"strings"
)

// checkRanges checks each field of the struct that target points to against its tag range:"MIN..MAX".
// A zero value selects the default, and is always valid.
func checkRanges(target any) error {
	var problems []error
	for _, setting := range listSettings(target) {
		if setting.validRange != "" && !setting.value.IsZero() {
			problems = append(problems, setting.checkRange())
		}
	}
	return errors.Join(problems...)
}

func (s setting) checkRange() error {
	minText, maxText, _ := strings.Cut(s.validRange, "..")
	minimum, maximum := reflect.New(s.value.Type()).Elem(), reflect.New(s.value.Type()).Elem()
	if err := errors.Join(setting{value: minimum}.Set(minText), setting{value: maximum}.Set(maxText)); err != nil {
		return fmt.Errorf("range of %s: %w", s.key, err)
	}
	if actual := convertToFloat(s.value); actual < convertToFloat(minimum) || actual > convertToFloat(maximum) {
		return fmt.Errorf("%s is %v: expected %s to %s", s.key, s.value, minText, maxText)
	}
	return nil
}

func convertToFloat(number reflect.Value) float64 {
	return number.Convert(reflect.TypeFor[float64]()).Float()
}
