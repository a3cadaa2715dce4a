package vaultfile

import (
	"fmt"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/testbed/alloctest"
	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
)

func TestAmbiguousFilesAreRefusedWithTheLine(t *testing.T) {
	for content, expectedLine := range map[string]int{
		"vault_id,curve,balance\na,ed25519,5\nTotal,,5\n": 3,
		"vault_id,balance\na,5\nGrand Total:,5\n":         3,
		"vault_id,algorithm\na,MPC_ECDSA_SECP256K1\n":     2,
		"vault_id,algorithm\na,K1\n":                      2,
		"vault_id,curve,kind\na,,ECDSA\n":                 2,
		"vault_id,chain\na,Solana\nb,Bitcoin\n":           3,
		"vault_id,Asset ID\na,BTC_TEST\n":                 2,
		"vault_id,curve,network\na,,ethereum\n":           2,
		"vault_id,currency\na,USDC\n":                     2,
		"vault_id,Key Type\na,P-256\n":                    2,
		" vault_id \n----------\n a\n b\n(2 rows)\n":      2,
		"vault_id|curve\na|ed25519\n(1 row)\n":            3,
		"| vault_id |\n|:---|\n| a |\n":                   2,
		"+----------+\n| vault_id |\n+----------+\n":      1,
		"vault_id\na\n2 rows in set (0.00 sec)\n":         3,
		"vault_id\na\n\nGenerated on 2026-05-01\n":        4,
		"Vaults for May 2026\nvault-1\nvault-2\n":         1,
		"New vaults\nalpha\nbeta\n":                       1,
		"Onboarding:\nalpha\n":                            1,
		"Onboarding\n\nalpha\nbeta\n":                     1,
		"2026-Q3\nvault-1\nvault-2\n":                     1,
		"Client list 2026\nAcme Holding Ltd\nDoe Trust\n": 1,
		"vault_id,public_key\n1.23457E+15,\n":             2,
		"vault_id,public_key\n#N/A,\n":                    2,
		"vault_id,public_key\n#N/A,#N/A\n":                2,
		"vault_id,public_key\n1.23457E+15,ab\n":           2,
		"vault_id,public_key\nvault-1\u200b,\n":           2,
		"vault-1\nvault-1\ufe0f\n":                        2,
		"vault-1\nvault-1\u3164\n":                        2,
		"vault-1\nvault-1\u034f\n":                        2,
		"vault-1\nvault\u20131\n":                         2,
		"vault_id\na\nNULL\n":                             3,
		"vault_id\n1001.0\n":                              2,
		"vault_id\n1-Mar\n":                               2,
		"vault_id\n\"=\"\"007\"\"\"\n":                    2,
		"[\n\"a\",\n\"b\"\n]\n":                           1,
	} {
		requireRefusedLine(t, content, expectedLine)
	}
}

func TestFilesThatMayNameAnotherVaultOrCurveAreRefusedWithTheLine(t *testing.T) {
	for content, expectedLine := range map[string]int{
		"client,vault_id,notes\nBeta,v-1,\nAcme, Inc.,v-2,\n":      3,
		"client,vault_id,notes\nBeta,v-1\nAcme, Inc.,v-2\n":        3,
		"vault_id,notes\nAcme, Inc.,\nBeta,\n":                     2,
		"vault_id\tnotes\n1\tv-1\t\n2\tv-2\t\n":                    2,
		"client-1    ed25519    7ab9\nclient-2    ed25519    7c\n": 1,
		"vault_id,curve,owner\nv-1,,A\nv-2;secp256k1;B\n":          3,
		"client,vault_id,notes\nDoe, John,v-1\nRoe, Jane,v-2\n":    2,
		"vault_id,owner,notes\nAcme, Inc.,Doe\n":                   2,
		"vault_id,curve\nv-1,ed25519\nv-2;ETH\n":                   3,
		"vault_id;curve\nv-1;ed25519\nv-2,ETH\n":                   3,
		"vault_id,deposit_currency\nv-3,ETH (Sepolia)\n":           2,
		"vault_id,Deposit Token\nv-3,DOGE\n":                       2,
		"vault_id,deposit_currency\nv-3,USDT\n":                    2,
		"vault_id,Währung\nv-3,ETH (Sepolia)\n":                    2,
		"vault_id,Netz\nv-3,Ethereum Mainnet\n":                    2,
		"vault_id,crypto_asset\na,ETH\n":                           2,
		"vault_id,crypto_asset\na,USDC\n":                          2,
		"vault_id,Blockchain Network\na,BTC\n":                     2,
		"vault_id,deposit_chain\na,Polygon\n":                      2,
		"vault_id,curve,Währung\na,ed25519,BTC\n":                  2,
		"vault_id\na\nJan-27\n":                                    3,
		"vault_id\na\n1/8/27\n":                                    3,
		"vault_id\na\n08.01.2027\n":                                3,
		"vault_id\na\nRecord count: 2\n":                           3,
		"vault_id\na\nTotal général\n":                             3,
		"vault_id,public_key\n'abc,ab\n":                           2,
	} {
		requireRefusedLine(t, content, expectedLine)
	}
}

// The same bytes are a valid list of three vaults, so only a required header could tell the two apart.
func TestTitleThatIsShapedLikeTheVaultIDs(t *testing.T) {
	knownissue.Bug{Name: "title-shaped-like-ids"}.ExpectFailure(t, func() error {
		if vaults, err := Parse([]byte("onboarding\nalpha\nbeta\n"), group.Ed25519); err == nil && len(vaults) == 3 {
			return fmt.Errorf("the vaults are %s", formatVaults(vaults))
		}
		return nil
	})
}

// The same bytes are a valid file of the vaults John and Jane.
func TestRowsThatAreAllShiftedAlike(t *testing.T) {
	knownissue.Bug{Name: "rows-shifted-alike"}.ExpectFailure(t, func() error {
		vaults, err := Parse([]byte("client,vault_id,notes\nDoe,John,v-1\nRoe,Jane,v-2\n"), group.Ed25519)
		if err == nil && vaults[0].ID == "John" {
			return fmt.Errorf("the vaults are %s", formatVaults(vaults))
		}
		return nil
	})
}

func requireRefusedLine(t *testing.T, content string, expectedLine int) {
	t.Helper()
	vaults, err := Parse([]byte(content), group.Ed25519)
	if err == nil || !strings.HasPrefix(err.Error(), fmt.Sprintf("line %d: ", expectedLine)) {
		t.Errorf("%+q: received %q and error %v, expected line %d", content, formatVaults(vaults), err, expectedLine)
	}
}

func TestCurveThatCannotServeTheAssetIsRefused(t *testing.T) {
	for line, expectedError := range map[string]string{
		"ETH,secp256k1,": "has no ECDSA", "ETH,ed25519,": "has no ECDSA", "ETH,,": "has no ECDSA",
		"Bitcoin Cash,secp256k1,": "has no ECDSA", "BTC,secp256k1,ECDSA": "has no ECDSA",
		"BTC,secp256k1,P2WPKH": "has no ECDSA", "USDC,secp256k1,": "not known to accept", "USDC,,": "not known to accept",
		"BTC,ed25519,": "does not match", "SOL,secp256k1,": "does not match", "SOL,,": "does not match",
		",ed25519,Taproot": "does not match",
		"BTC,secp256k1,":   "", "BTC,,": "", "SOL,ed25519,": "", "USDC,ed25519,": "", "L-BTC,secp256k1,bip340": "",
	} {
		_, err := Parse([]byte("vault_id,asset,curve,algorithm\nE1,"+line+"\n"), group.Secp256k1)
		if (err == nil) != (expectedError == "") ||
			err != nil && (!strings.HasPrefix(err.Error(), "line 2: ") || !strings.Contains(err.Error(), expectedError)) {
			t.Errorf("%s: the error is %v, expected %q", line, err, expectedError)
		}
	}
}

func TestSimilarUnambiguousFilesAreAccepted(t *testing.T) {
	for content, expectedCount := range map[string]int{
		"vault_id,algorithm\na,MPC_EDDSA_ED25519\n":                   1,
		"vault_id,chain,asset\na,Solana,USDC\nb,,SOL_TEST\n":          2,
		"vault_id,curve,chain\na,secp256k1,Bitcoin\n":                 1,
		"client,vault_id,notes,,\n\"Acme, Inc.\",v-1,,,\n":            1,
		"client,vault_id,notes\nBase,v-1\nDash,v-2\n":                 2,
		"client, vault_id, notes\nDoe, v-1, new\nRoe,v-2,new\n":       2,
		"client,vault_id,notes\nDoe, v-1, new\nRoe, v-2,\n":           2,
		"client,vault_id,notes\n\"Doe\", v-1,new\nRoe, \"v-2\",new\n": 2,
		"vault_id,curve,notes\nv-1, ed25519,new\nv-2,ed25519, new\n":  2,
		"vault_id,curve\n\"a;b\"\nc;d,ed25519\n":                      2,
		"vault_id,deposit_currency\nv-1,SOL\nv-2,EUR\n":               2,
		"vault_id,total_assets,billing currency\na,5,EUR\n":           1,
		"vault_id\ntotal-1\nTotal Energies\nsummit\n":                 3,
		"vault_id\nVaults for May 2026\nvault-1\nvault-2\n":           3,
		"Acme Corp\nDoe Trust\nsmith\n":                               3,
		"vault-1\n\nvault-2\nvault-3\n":                               3,
		"vault_id,curve,public_key\n'007,ed25519,\n007,,\n":           1,
		"a\n" + strings.Repeat("\n", 200_000) + "b\n":                 2,
		"vault_id,note\na," + strings.Repeat("x", 65_000) + "\nb,c\n": 2,
	} {
		if vaults, err := Parse([]byte(content), group.Ed25519); err != nil || len(vaults) != expectedCount {
			t.Errorf("%.80q: received %d vaults and error %v, expected %d", content, len(vaults), err, expectedCount)
		}
	}
}

func TestOversizeRowIsRefusedInBoundedMemory(t *testing.T) {
	for _, element := range []string{",", "a,", ",,,,,,\"\n\","} {
		content := []byte("vault_id\n" + strings.Repeat(element, 4<<20/len(element)))
		alloctest.RequireAtMost(t, 16<<20+2*len(content), func() {
			_, err := Parse(content, group.Ed25519)
			if err == nil || !strings.HasPrefix(err.Error(), "line 2: the row exceeds the limit") {
				t.Errorf("%q: received %.200v, expected the row limit", element, err)
			}
		})
	}
}

func TestUnknownChainUnderAnUnusualColumnName(t *testing.T) {
	knownissue.Bug{Name: "unknown-chain-is-missed"}.ExpectFailure(t, func() error {
		if vaults, err := Parse([]byte("vault_id,rail\nv-1,Rootstock\n"), group.Ed25519); err == nil {
			return fmt.Errorf("the vaults are %s, although that chain needs secp256k1", formatVaults(vaults))
		}
		return nil
	})
}

func TestUnconfirmedChainsAndUnsplitRowsAreRefusedWithTheLine(t *testing.T) {
	for _, content := range []string{
		"vault_id,curve,chain\nv-1,ed25519,Ether\n",
		"vault_id,curve,chain\nv-1,ed25519,Sepolia ETH\n",
		"vault_id,algorithm,chain\nv-1,eddsa,Sepolia ETH\n",
		"vault_id,curve,chain\nv-1,ed25519,Rootstock\n",
		"vault_id,curve,chain_id\nv-1,ed25519,1\n",
		"vault_id,curve,asset\nv-1,ed25519,WETH\n",
		"vault_id,curve,asset\nv-1,ed25519,USDC (Linea)\n",
		"vault_id,curve,asset\nv-1,secp256k1,Wrapped BTC\n",
		"vault_id,curve,chain\nv-1,secp256k1,Bitcoin Diamond\n",
		"vault_id,curve,chain,asset\nv-1,secp256k1,Rootstock,BTC\n",
		"vault_id,deposit_currency\nv-1,XRP\n",
		"vault_id,Netz\nv-1,Sepolia ETH\n",
		"vault_id,curve\nv-2;ETH,\n",
		"v-1,ed25519\nv-2;ETH,\n",
		"v-1,ed25519\nv-2|ETH\n",
		"vault_id,owner\nv-2;Doe, John\n",
		"owner,vault_id\nDoe, John;v-2\n",
		"client,vault_id,notes\nDoe,\u00a0John,v-1\n",
		"client;vault_id;notes\nDoe;\u202fJohn;v-1\n",
		"client,vault_id,notes\nDoe,\tJohn,v-1\n",
	} {
		requireRefusedLine(t, content, 2)
	}
}

func TestConfirmedChainsAndQuotedDelimitersAreAccepted(t *testing.T) {
	for content, expected := range map[string]string{
		"vault_id,algorithm,chain\nv-1,eddsa,Hedera\n":               "v-1/ed25519",
		"vault_id,chain,asset\nv-1,Solana mainnet-beta,BONK\n":       "v-1/ed25519",
		"vault_id,asset\nv-1,USDC (Solana)\n":                        "v-1/ed25519",
		"vault_id,curve,currency\nv-1,ed25519,EUR\n":                 "v-1/ed25519",
		"vault_id,curve,network\nv-1,ed25519,devnet\n":               "v-1/ed25519",
		"vault_id,curve,asset,network\nv-1,secp256k1,BTC,testnet4\n": "v-1/secp256k1",
		"vault_id,curve\n\"v-2;a\",\n":                               "v-2;a/ed25519",
		"vault_id,public_key\nv-2;a,ab\n":                            "v-2;a/ed25519",
		"client\tvault_id\tnotes\nDoe, John\tv-1\tnew\n":             "v-1/ed25519",
	} {
		vaults, err := Parse([]byte(content), group.Ed25519)
		if actual := formatVaults(vaults); err != nil || actual != expected {
			t.Errorf("%q: received %q and error %v, expected %q", content, actual, err, expected)
		}
	}
}

func TestCurveNameConfirmsNoChainOrUnknownAlgorithm(t *testing.T) {
	for _, content := range []string{
		"vault_id,curve,chain,key_type\nv-1,secp256k1,Linea,secp256k1\n",
		"vault_id,chain,key_type\nv-1,Linea,ed25519\n",
		"vault_id,curve,algorithm\nv-1,ed25519,P-256\n",
		"vault_id,curve,chain,address_type\nv-1,secp256k1,Bitcoin,Native SegWit\n",
		"vault_id,curve,algorithm,address_type\nv-1,secp256k1,bip340,P2WSH\n",
		"vault_id,chain,asset\nv-1,Solana,Wrapped BTC (Ethereum)\n",
		"vault_id,curve,token_address\nv-1,ed25519,0xdAC17F958D2ee523a2206206994597C13D831ec7\n",
	} {
		requireRefusedLine(t, content, 2)
	}
}

func TestAddressesAmountsAndWrappedAssetsNameNoChain(t *testing.T) {
	for content, expected := range map[string]string{
		"vault_id,chain,token\nv-1,Solana,7xKX2eTc9W87d97TXJSDpbD5jBkheTqA83TZRuJosgAs\n": "v-1/ed25519",

		"vault_id,chain,asset\nv-1,Solana,Coinbase Wrapped BTC\n": "v-1/ed25519",
		"vault_id,curve,token_count\nv-1,ed25519,12\n":            "v-1/ed25519",
		"vault_id,curve,currency\nv-1,ed25519,Euro\n":             "v-1/ed25519",
		"vault_id,key_type,asset\nv-1,ed25519,USDC\n":             "v-1/ed25519",
		"note,vault_id\n\"line 1\nline 2\",\"auth0|123\"\n":       "auth0|123/ed25519",
	} {
		vaults, err := Parse([]byte(content), group.Ed25519)
		if actual := formatVaults(vaults); err != nil || actual != expected {
			t.Errorf("%q: received %q and error %v, expected %q", content, actual, err, expected)
		}
	}
}

func TestEquivalentRowsGetTheSameCurveCheck(t *testing.T) {
	for _, c := range []struct {
		content, substring, replacement string
		isValid                         bool
	}{
		{"vault_id,curve,chain,key_type\nv-1,secp256k1,Linea,secp256k1\n", "Linea,secp256k1", "Linea,", false},
		{"vault_id,curve,algorithm\nv-2,ed25519,P-256\n", "P-256", "secp256r1", false},
		{"vault_id,curve,chain,address_type\nv-3,secp256k1,Bitcoin,Native SegWit\n",
			"Native SegWit", "P2WPKH", false},
		{"vault_id,curve,chain,token_account,algorithm\n" +
			"v-4,ed25519,Solana,7xKX2eTc9W87d97TXJSDpbD5jBkheTqA83TZRuJosgAs,eddsa\n",
			"2eTc9", "2eTd9", true},
		{"vault_id,curve,chain,asset,algorithm\nv-5,ed25519,Solana,Coinbase Wrapped BTC,eddsa\n",
			"Coinbase Wrapped BTC", "cbBTC", true},
		{"vault_id,curve,token_count\nv-6,ed25519,12\n", "token_count", "count", true},
		{"note,vault_id\n\"line 1\nline 2\",\"auth0|123\"\n", "1\nline", "1 line", true},
		{"vault_id,token_balance\nv-1,2.5 ETH\n", "token_balance", "token_value", false},
		{"vault_id,currency_amount\nv-2,0.1 BTC\n", "currency_amount", "currency_total", false},
		{"vault_id,curve,chain,algo_balance\nv-3,ed25519,Algorand,12\n", "algo_balance", "balance", true},
		{"vault_id,curve,chain,algorand_network\nv-4,ed25519,Algorand,mainnet\n",
			"algorand_network", "network", true},
		{"vault_id,curve,chain,withdrawal_governance\nv-5,ed25519,Solana,2 of 3\n",
			"withdrawal_governance", "governance", true},
		{"vault_id,curve,chain,hash_algorithm\nv-6,secp256k1,Bitcoin,SHA-256\n", "hash_algorithm", "hash", true},
		{"vault_id,curve,chain\nv-7,ed25519,Solana (Ed25519)\n", " (Ed25519)", "", true},
		{"vault_id,token_balance\nv-1,5 XRP\n", "5 XRP", "5 eth", false},
		{"vault_id,token_price\nv-1,5 USD\n", "5 USD", "N/A", true},
		{"vault_id,curve,hash_algorithm\nv-1,secp256k1,ECDSA-SHA256\n", "hash_algorithm", "algo_used", false},
		{"vault_id,curve,key_algo\nv-1,ed25519,P-256\n", "key_algo", "algo_name", false},
		{"vault_id,curve,chain\nv-1,secp256k1,mainnet (secp256k1)\n", "mainnet", "Linea", false},
		{"vault_id,curve,asset,token_price\nv-1,secp256k1,XRP,0.00002 BTC\n", "0.00002 BTC", "", false},
		{"vault_id,curve,asset,token_amount\nv-1,secp256k1,WBTC,1.5 BTC\n", "1.5 BTC", "", false},
		{"vault_id,asset,token_price\nv-1,XRP,0.01 SOL\n", "token_price", "token_balance", false},
		{"vault_id,curve,chain,token_price\nv-1,ed25519,Solana,0.001 BTC\n", "0.001 BTC", "", true},
		{"vault_id,curve,chain,token_amount\nv-1,ed25519,Solana,1000 base units\n", " base units", "", true},
		{"vault_id,curve,asset,price_currency\nv-1,secp256k1,XRP,BTC\n", "price_", "quote_", false},
		{"vault_id,curve,quote_asset,asset\nv-1,secp256k1,BTC,XRP\n", "quote_asset", "note", false},
		{"vault_id,curve,chain,asset,fee_currency\nv-1,ed25519,Solana,BONK,SOL\n", ",SOL\n", ",\n", true},
		{"vault_id,curve,asset,base_currency\nv-1,secp256k1,XRP,BTC\n", "base_currency", "collateral_asset", false},
		{"vault_id,curve,asset_name,currency\nv-1,secp256k1,Ripple,BTC\n", "currency", "payout_network", false},
		{"vault_id,curve,asset,ticker\nv-1,secp256k1,XRP,BTC\n", "asset,", "token_symbol,", false},
		{"vault_id,curve,asset,rate_currency\nv-1,secp256k1,USDT,BTC\n", "rate_currency", "note", false},
		{"vault_id,curve,asset_id,asset_symbol\nv-1,secp256k1,17,BTC\n", "asset_symbol", "coin", true},
		{"vault_id,curve,asset,token_network\nv-1,ed25519,BONK,Solana\n", "token_network", "Blockchain Name", true},
		{"vault_id,curve,currency,network\nv-1,secp256k1,BTC,mainnet\n", "currency", "protocol", true},
		{"vault_id,token_balance\nv-1,2.5 SOL\n", " SOL", "", true},
		{"vault_id,curve,signing_algos\nv-1,secp256k1,ES256\n", "signing_algos", "algo_sig", false},
		{"vault_id,curve,signature_hash_algorithm\nv-1,secp256k1,ES256\n", "_hash", "", false},
	} {
		for _, content := range []string{c.content, strings.ReplaceAll(c.content, c.substring, c.replacement)} {
			if !c.isValid {
				requireRefusedLine(t, content, 2)
			} else if vaults, err := Parse([]byte(content), group.Ed25519); err != nil || len(vaults) != 1 {
				t.Errorf("%q: received %q and error %v, expected one vault", content, formatVaults(vaults), err)
			}
		}
	}
}

func TestTickerConfirmsNoOtherAssetOrPlatform(t *testing.T) {
	for _, c := range []struct {
		columns, cells string
		isValid        bool
	}{
		{"asset,platform", "secp256k1,BTC,Rootstock", false},
		{"protocol,symbol", "secp256k1,Rootstock,BTC", false},
		{"asset,platform_id", "secp256k1,BTC,30", false},
		{"asset,platform", "ed25519,USDC,Linea", false},
		{"platform", "ed25519,Polygon", false},
		{"asset_name,symbol", "secp256k1,Wrapped Bitcoin,BTC", false},
		{"asset_name,symbol", "secp256k1,USDT,BTC", false},
		{"asset_id,symbol", "secp256k1,XRP,BTC", false},
		{"asset,symbol", "secp256k1,BTC,WBTC", false},
		{"currency,ticker", "secp256k1,XRP,BTC", false},
		{"deposit_asset,ticker", "ed25519,XRP,SOL", false},
		{"asset,platform", "secp256k1,BTC,Bitcoin", true},
		{"asset,platform", "ed25519,ADA,Cardano", true},
		{"asset,platform", "ed25519,USDC,Solana", true},
		{"asset,protocol", "secp256k1,BTC,Taproot", true},
		{"asset,platform,chain", "ed25519,SOL,web,Solana", true},
		{"asset,platform,algorithm", "secp256k1,BTC,Liquid,bip340", true},
		{"platform,currency", "ed25519,web,EUR", true},
		{"platform", "ed25519,iOS", true},
		{"asset,protocol", "ed25519,SOL,FROST Ed25519", true},
		{"asset_name,symbol", "secp256k1,Bitcoin,BTC", true},
		{"asset_type,symbol", "secp256k1,Crypto,BTC", true},
		{"asset_id,symbol", "secp256k1,c6d0c728-2624-429b-8e0d-d9d19b6592fa,BTC", true},
		{"asset_name,symbol,chain", "ed25519,USD Coin,USDC,Solana", true},
	} {
		content := "vault_id,curve," + c.columns + "\nv-1," + c.cells + "\n"
		if !c.isValid {
			requireRefusedLine(t, content, 2)
		} else if vaults, err := Parse([]byte(content), group.Ed25519); err != nil || len(vaults) != 1 {
			t.Errorf("%q: received %q and error %v, expected one vault", content, formatVaults(vaults), err)
		}
	}
}
