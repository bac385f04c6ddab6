# Nodes ignored a new `public_address`

**Found by** a model that wrote none of the code, testing operations.

**Symptom.** Members' connections were refused.

**Cause.** Only its presence was compared.

**Fix.** A new listening address restarts the roles.

**Cost.** That restart.

**Test.** `server.TestNodeListensAtANewPublicAddress`.
