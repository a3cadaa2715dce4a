# Races between a complaint and the closing

## Problem

Promise 4 says that a dealer whose cheat reaches an honest member is disqualified. Model reviews found three ways around it, all from running the unanimous attempt and the dispute at the same time.

1. A colluding coordinator reported a delay, so that the runner served dealings with canceling errors, and submitted the certificate directly afterwards. The key was issued before the victim's timely complaint arrived.
2. Once in 40 runs of `cheaters.json`, on a busy machine, an equivocator qualified.
3. A coordinator relayed an unsigned variant of a dealing whose dealer then got itself ejected. Every acknowledgement covered the wrong header, the runner never sent the right one, and the session aborted. That gave the colluders another draw.

## The cause of the second

We first guessed network jitter, and then short pauses of all processes. At cb8afe3, 300 and 1,300 simulated runs of those found nothing: the evidence always won the race.

One member that is paused for about a complaint window reproduced it in 3 of 153 runs. Its dealing reaches the coordinator while the dispute's record is being committed. The coordinator then proposes, with the second header, to a victim that has already acknowledged the first. The one real failure left no trace to compare, so this cause fits it but is not proved. A victim that is itself paused beyond its window gives the same symptom, and no design prevents that.

## Options

| option | outcome |
|---|---|
| A certificate waits until the runner reports that every window has ended | Not built. That is the moment at which the dispute closes anyway, so it adds two messages to save at most the proofs |
| **A dispute ends the unanimous attempt** | Chosen. The leader releases the coordinator and ignores its certificate. A new leader learns of a dispute from its runner. 600 runs of the reproduction pass |
| Members verify the signatures of relayed dealings | 30 verifications per member, and a follower could still send a signed second dealing |
| **No relay, and one accepted set per replica** | Chosen. The relay's timeout had also been sampled into its own estimate, so one coordinator could drive windows to 10 s |

## Cost

A dispute that starts is now always paid for. When one of four operators became 700 ms slow at 150 keys a second, 181 of 600 keys were disputed instead of 133 (virtual time). The first wait for a late member was 500 ms, less than its delay; at 1.5 s, 103 are.

## What remains

A cheater can always show a victim a second header after the victim's last answer. That ejects it, but only after the issue.
