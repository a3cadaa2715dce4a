package message

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// HostResource is something that a node needs from its host.
type HostResource uint8

// The resources of a host.
const (
	HostDescriptors HostResource = iota
	HostMemory
	HostDiskSpace
	HostInodes
	HostFileSize
	HostKeyDirectory
	HostKeyFile
	HostKeyFileContent
	HostResourceCount
)

// HostNoticeInterval is the time between two HostNotice messages.
const HostNoticeInterval = 5 * time.Second

// HostNotice is sent to every replica while the sender's host lacks a resource. It affects only the status.
type HostNotice struct {
	// IsLacking is indexed by HostResource.
	IsLacking [HostResourceCount]bool
}

// Transcode implements wire.Value.
func (m *HostNotice) Transcode(c *wire.Codec) {
	for index := range m.IsLacking {
		c.Bool(&m.IsLacking[index])
	}
}

// MaxBuildVersionSize limits BuildNotice.Version.
const MaxBuildVersionSize = 64

// BuildNotice is sent to a replica on each new link. It affects only the status.
type BuildNotice struct{ Version string }

// Transcode implements wire.Value.
func (m *BuildNotice) Transcode(c *wire.Codec) { c.String(&m.Version, MaxBuildVersionSize) }
