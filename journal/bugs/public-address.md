# Nodes ignored a new `public_address`

**Found by** a model that wrote none of the code, testing operations.

**Symptom.** Members' connections were refused.

**Cause.** Only its presence was compared.

**Fix.** A new listening address restarts the roles.

**Cost.** That restart.

**Test.** `server.TestNodeListensAtANewPublicAddress`.

**A second cause.** Another model then found that a node with a host name still kept its port: `operator bundle` had written it into `node.toml`, where it looked like the operator's choice. A listen address may now omit the port, and bundles write `':'`. An existing file cannot be told from a deliberate one behind NAT, so its operator edits it. `TestBundleForAHostNameFixesNoPort` failed before.
