package config

import "reflect"

// Flag is the command-line flag of one setting. It implements pflag.Value, which this package does not
// import because the SDK links it.
type Flag struct {
	Name, Usage string
	// IsBoolean means that the flag needs no argument.
	IsBoolean bool
	setting
	isSet bool
}

// Flags holds the flags of one file type, by name.
type Flags map[string]*Flag

// NewFlags returns a flag for each setting of the file type T that has a usage tag.
func NewFlags[T any]() Flags {
	flags := make(Flags)
	for _, s := range listSettings(new(T)) {
		if name := s.getFlagName(); s.usage != "" {
			flags[name] = &Flag{Name: name, Usage: s.usage, IsBoolean: s.value.Kind() == reflect.Bool, setting: s}
		}
	}
	return flags
}

// OverridesSetting tells package command that loading the file checks the flag's value.
func (*Flag) OverridesSetting() {}

// Set parses text, which then overrides the file and the environment.
func (f *Flag) Set(text string) error {
	f.isSet = true
	return f.setting.Set(text)
}
