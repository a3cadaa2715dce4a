package refereed

import (
	"errors"
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/node/config"
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// OpenRefereeSecret sets keys.RefereeSecret from settings.SealedSecret, unless the key file has the secret.
func OpenRefereeSecret(keys *identity.KeyFile, settings *config.Referee) error {
	if keys.RefereeSecret != nil {
		return nil
	}
	if settings.SealedSecret == "" {
		return errors.New("the key file has no referee secret: check key_file, or create it with `referee new-key --config`")
	}
	var sealed identity.SealedSecret
	if err := wire.DecodeHex(sealed[:], []byte(settings.SealedSecret), "sealed_secret"); err != nil {
		return err
	}
	secret, err := identity.OpenSecret(keys.SigningKey, sealed)
	if err != nil {
		return fmt.Errorf("sealed_secret does not match key_file: %w", err)
	}
	keys.RefereeSecret = &secret
	return nil
}
