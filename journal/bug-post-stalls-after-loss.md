# After an accepted loss, a delivered post can be shown late (open)

**Found by** a model that wrote none of the code, testing the fixes of groups.

**Symptom.** A removal was lost, and its admin ran one `send --wait`. A member then posted. In 8 of 19 groups the admin's running client lacked that post after 25 to 45 s, and `hush read` used its whole timeout. The post appeared after the next one.

**Cause.** Not established. The suspects are the waits for repetitions in `awaitsGroupChannel`.

**Fix.** Not yet attempted.

**Cost.** None.

**Test.** None: it is a race, which so far has shown only on real processes.
