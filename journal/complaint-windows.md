# Who gets a complaint window

## Rule

A runner omits a member's window only if that member has missed three sessions and has no link to it. Otherwise the window lasts at least four of the member's round trips, of which at most 1.5 s count.

## Why it is sound

Both changes only lengthen waits. No timer ejects, and a dealer qualifies under the same conditions as before, or later. So neither can convict anyone.

The round trip is the kernel's minimum for the link. Timing the member's answers was not built: a liar could then lengthen every dispute by answering late, at no cost. Now it must delay all packets of its link, and gains at most 1.5 s.

## A victim that is paused or cut off

A dealer cheats a member that is paused for the whole session. In a second run the dealer is honest and the member has crashed. The two dealings differ only in one ciphertext, under a pad that only those two know, and the justification is valid in both. So no other node can tell the runs apart. The key must be issued with the honest dealer in the second run, and is therefore issued with the cheater in the first.

The same holds for a second header that is first shown to a member after its last answer: the record can be committed before any message of that member arrives.

In both cases the member has a valid share, and the ejection follows from the receipt or the header.

A dealer could prove in zero knowledge that its ordinary ciphertext is valid, but that is a proof about the hash that derives the pad. Not built.
