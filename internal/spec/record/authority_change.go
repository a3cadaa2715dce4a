package record

// GetAuthorityChange returns nil twice unless body is a signed authority change.
func GetAuthorityChange(body Body) (*SignedAction, *ChangeAuthority) {
	if signed, isAction := body.(*SignedAction); isAction {
		if change, isChange := signed.Action.(*ChangeAuthority); isChange {
			return signed, change
		}
	}
	return nil, nil
}
