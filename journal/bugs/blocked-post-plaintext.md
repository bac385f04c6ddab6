# A blocked member's long post stayed readable in the profile

**Found by** a model that wrote none of the code, reading the client. It was reproduced in the simulation.

**Symptom.** The post was never shown, but all but its first fragment stayed in the profile for 32 days, and in each backup of that time. So did any other long post that was discarded.

**Cause.** A group's fragments are kept after assembly. Erasing them was rejected: a blocked member could sign a post that ends with another member's fragments, and so destroy that post before its head arrives.

**Fix.** Each fragment is stored encrypted under its own digest, and is found by a hash of that digest. Only the preceding fragment holds the digest, which covers 16 random bytes. Once the head is discarded, the rest cannot be read.

**Cost.** Two HMACs and one cipher operation for each storing or lookup of a fragment. Fragments that an earlier release stored stay as they are until they expire. A post that waits to be judged again keeps its head.

**Test.** `client.TestBlockedMembersLongPostLeavesNoPlaintext`, which fails without the fix.
