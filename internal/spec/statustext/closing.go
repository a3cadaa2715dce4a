package statustext

// OwnClosingsPrefix starts the only problem that names vault IDs, which are the caller's own.
const OwnClosingsPrefix = "your closing vaults: "
