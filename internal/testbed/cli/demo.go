package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/testbed/cheat"
	"github.com/fuller-keyforge/keyforge/internal/testbed/localcluster"
	"github.com/fuller-keyforge/keyforge/internal/testbed/scenario"
	"github.com/fuller-keyforge/keyforge/verify"
)

const (
	// demoOperatorCount leaves a full committee after the ejection.
	demoOperatorCount = 32
	demoTimeout       = 2 * time.Minute
)

func newDemoCommand() *cobra.Command {
	var options localcluster.Options
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "Catch a cheater on a temporary cluster, and verify the evidence offline",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if options.Programs, err = localcluster.FindPrograms(); err != nil {
				return err
			}
			ctx, cancel := context.WithTimeout(cmd.Context(), demoTimeout)
			defer cancel()
			return runDemo(ctx, cmd.OutOrStdout(), options)
		},
	}
	cmd.Flags().StringVar(&options.Directory, "dir", "", directoryFlagUsage)
	return cmd
}

func runDemo(ctx context.Context, output io.Writer, options localcluster.Options) error {
	s := scenario.NewDefault()
	s.Cluster.Operators, s.Adversaries = demoOperatorCount,
		[]scenario.Adversary{{Behavior: cheat.InvalidShare, Operators: 1, Victims: 1}}
	fmt.Fprintf(output,
		"1. Starting 5 referees and %d operators. One operator will deal an invalid share to one member.\n",
		demoOperatorCount)
	c, err := localcluster.Start(ctx, s, options)
	if err != nil {
		return err
	}
	genesis, readErr := os.ReadFile(c.GetGenesisPath())
	evidence, err := catchCheater(ctx, output, c)
	if err := errors.Join(readErr, err, c.Stop()); err != nil {
		return err
	}
	return verifyDemoEvidence(output, genesis, evidence)
}

// catchCheater creates keys until the cheater has been drawn, and returns the evidence against it.
func catchCheater(ctx context.Context, output io.Writer, c *localcluster.Cluster) ([]byte, error) {
	if err := c.UpdatePlan(func(plan *cheat.Plan) { plan.StartTime = time.Now() }); err != nil {
		return nil, err
	}
	fmt.Fprintln(output, "\n2. Creating keys until the cheater is drawn into a committee.")
	for number := 1; ; number++ {
		start := time.Now()
		key, err := c.Administrator.CreateKey(ctx, fmt.Sprint("demo-vault-", number), client.CreateOptions{})
		if err != nil {
			return nil, err
		}
		fmt.Fprintf(output, "   %s: key %s after %v, %d of %d dealers qualified.\n", key.VaultID, key.PublicKey,
			time.Since(start).Round(time.Millisecond), len(key.Qualified), len(key.Committee))
		for index, name := range key.Committee {
			if !slices.Contains(key.Qualified, index+1) {
				fmt.Fprintf(output, "   Dealer %d, %s, is not qualified.\n", index+1, name)
			}
		}
		for verdict, err := range c.Administrator.ListVerdicts(ctx, 0) {
			if err != nil {
				return nil, err
			}
			if !c.IsFixedCheater(verdict.Operator) {
				return nil, fmt.Errorf("the referee ejected the honest operator %s", verdict.Operator)
			}
			fmt.Fprintf(output, "\n3. The referee has ejected %s for %s, at ledger index %d. That is the cheater.\n",
				verdict.Operator, verdict.Offense, verdict.LedgerIndex)
			return c.Administrator.ExportEvidence(ctx, verdict.LedgerIndex)
		}
	}
}

func verifyDemoEvidence(output io.Writer, genesis, evidence []byte) error {
	checker, err := verify.NewChecker(genesis)
	if err != nil {
		return err
	}
	conviction, err := checker.VerifyEvidence(bytes.NewReader(evidence))
	if err != nil {
		return err
	}
	fmt.Fprintf(output,
		"\n4. The cluster has stopped. From the genesis and %d bytes of evidence, the outside checker concludes:\n   %s\n",
		len(evidence), conviction)
	_, err = checker.VerifyEvidence(bytes.NewReader(alterLastSignature(evidence)))
	if err == nil {
		return errors.New("the checker accepted evidence with an altered signature")
	}
	fmt.Fprintf(output, "\n5. Changing one digit of a signature. The altered file is refused:\n   %v\n", err)
	return nil
}

func alterLastSignature(evidence []byte) []byte {
	const fieldPrefix = `"signature": "`
	altered := bytes.Clone(evidence)
	digit := &altered[bytes.LastIndex(altered, []byte(fieldPrefix))+len(fieldPrefix)]
	if *digit == '0' {
		*digit = '1'
	} else {
		*digit = '0'
	}
	return altered
}
