# Faster CI, and checks that can fail

## Problem

`.ci/run` took 27 minutes on 32 cores, and refused two of five changes. Its steps ran one after another. `cmd/keyforge` and `apiserver` ran their tests serially, and each CLI test ran `go build`. Only `e2e` limited its clusters, to four, and a stopped cluster could lose its ports to another test.

All figures are single runs on a machine that other builds and tests shared, at a load of 100 to 400. CPU times are comparable, and wall times are upper bounds.

## What each change gains

| change | before | after |
|---|---|---|
| Parallel tests in `cmd/keyforge`, with one build | Its tests sum to over 700 s | 151 s, with 906 s of CPU |
| Parallel tests in `apiserver` | 165 s, with 76 s of CPU | 27 to 44 s |
| Seven tests of `e2e` that set variables or had a serial parent | Over 135 s before any parallel test started | None runs before the others |
| Ten tests of `replication` in parallel | Under the race detector, 516 of 525 s were serial | Their 330 s overlap |
| Five processes for the race detector in virtual time | `apiserver` needed 333 s of CPU on its one thread | Its tests are divided among the five; not measured alone |
| Stages side by side | The sum of all | The longest |

The first whole run, before the two changes to the race detector's stages, took 997 s at a load of 300 to 400. Two later runs with the witnessed ledger took 752 s and 825 s, at loads of up to 515 and 393, the second with the scenarios alone. Each run used 10,900 to 11,700 s of CPU, which is about six minutes on 32 cores. None of the three passed every test, and none had an idle machine.

## Slots

| option | result |
|---|---|
| A channel in each package | It sees neither other packages nor other checkouts |
| A network namespace per test | It separates ports, but needs privileges and limits no load. Not built |
| Lock files | Their directory depends on `TMPDIR` and on the user |
| Abstract Unix sockets | Chosen. The kernel releases them, and their scope is that of the ports |

A cluster of 31 operators used 1.3 to 1.5 cores on average, over 40% of that in the kernel. A slot stands for three cores, and a scenario file takes three slots. One more lock orders the waiters, so that a test that needs three is neither starved nor deadlocked. The hang timeout of `e2e` was two minutes on eight cores, and is now the same CPU time on three.

The clusters of `interop/`, `demo` and the testbed's commands keep random ports, and those of `interop/` hold no slot.

## What failed

- `TestOpenClustersNeverSharePorts` reserved 120 of the machine's 192 port blocks, so two concurrent runs could not both pass. It now makes clusters compete for the same blocks of one slot.
- `TestForwardedCreateSaysWhyItWaits` had a timeout of 2 s in real time, and failed once its package was parallel. It now runs in virtual time.
- Three of the four scenario files failed beside the other stages at a load of 450, and left requests without a key after their 60 s of draining. Their load has a fixed rate, so they now run alone, for 90 s.
- `TestReplacedMachineCannotDropKeyOfItsReplacement` hung once. The likely cause is that it killed a third replica before that one had excluded the first two, so it now waits for the exclusion.
- A failure under load found [a lost save of the pin](bugs/background-save-loses-pin-after-reset.md).
- The guess that clusters were the critical path was wrong. The race detector takes half of all CPU time, and its serial packages ended last.

## Checks that could not fail

| check | why | now |
|---|---|---|
| `! command` and pipelines in the CLI's tests | `sh -e` ignores both | testscript, or `pipefail` for the manual's examples and the tests that restart single replicas |
| The test of a burst of refusals | It slept instead of reaching its limit | It waits for the limit |
| Expected failures with `NeedsRace` | They passed with or without their bug | Removed |
| The audit test's deletion of chain files | It ignored a missing file | It requires the file |
| `go test -run NAME` in CI | It passes if nothing matches | CI requires that test's `PASS` |
| `FuzzParseGenesis` | Its only seed did not parse | A signed seed |

To find more, a temporary overlay counted the executions of 5,557 assertions in test files. Outside the packages of whole clusters, 34 were never reached. That fuzz test was the only fault. The others belong to benchmarks, optional flags or known issues, or check that no element of an empty list is wrong.
