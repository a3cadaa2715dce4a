package protocol

import "time"

// ArchivePollInterval is the longest pause of a following archive: that for a bucket, which so gains at most 17,280
// pages a day. The limits of its lag in the status and in the alert KeyforgeArchiveBehind are multiples of it.
const ArchivePollInterval = 5 * time.Second
