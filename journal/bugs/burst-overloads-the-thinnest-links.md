# A burst of creates overloads the thinnest links

**Open.** The fixes of [thin-links](../thin-links.md) were the attempt. They removed the repeated copies, but not this.

## Found by

A model that measured real processes with every link of one role limited.

## Symptom

Forty concurrent creates complete with 1 Mbit/s per operator or worker, and with 5 Mbit/s per replica, but take 1.2 to 4.3 times their bytes, where the target is 1.5. With 1 Mbit/s per replica, the referee lost its leader, and they failed.

## Cause

The leader admits at least 32 sessions at once, before any has shown the links' rate. They need 8 to 15 s of those links, whose queues then drop packets. A connection that waits for its retransmission timeout looks like a late member or a silent runner. So sessions become disputed, or get another runner, and both add bytes. Those are first copies, which no receipt can prevent. Raft shares a replica's link with 31 or more bulk connections. The idle cluster alone sends 1.6 to 2 Mbit/s, much of it through the leader.

## Fix to try

Start the limiter lower, and lower it for overdue work although the processors are idle. Pace the audits of unused dealings by their responses. Both change the admission of every cluster, and need the benchmarks of a large one.

## Signatures

A leader learns that all coordinators are slow only from their signatures. Until then it adds the second one, since it cannot tell a slow coordinator from a compromised one that claims progress. That doubles the bytes of the first signatures after a change of the links or of the leader.

With 5 Mbit/s per coordinator, one ECDSA signature completed after 222 s and four times its bytes, where 112 s are needed. Five links closed meanwhile, and the cause was not examined. With 1 Mbit/s, its 70 MB need 560 s, which exceeds the five minutes of its authorization. Only a smaller protocol could fix that.

## Test

`TestKnownIssueBurstOverloadsReplicaLinksOfOneMegabit` and `TestKnownIssueFirstSlowSignatureUsesBothCoordinators`.
