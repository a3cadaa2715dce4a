package audit

import "slices"

// ReadAfterVerdicts calls waitForVerdicts and then readInputs. Repairs and open sessions can cheat in between, so it
// repeats both for cheaters that only the new inputs show. No cheater gets a second wait.
func (a *EjectionAudit) ReadAfterVerdicts(waitForVerdicts func(), readInputs func() (*EjectionAudit, error)) error {
	for awaited := a.Run().NotEjected; ; {
		waitForVerdicts()
		inputs, err := readInputs()
		if err != nil {
			return err
		}
		outstanding := inputs.Run().NotEjected
		isOverdue := slices.ContainsFunc(outstanding, func(cheater string) bool { return slices.Contains(awaited, cheater) })
		if isOverdue || len(outstanding) == 0 {
			return nil
		}
		awaited = append(awaited, outstanding...)
	}
}
