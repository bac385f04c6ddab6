# `operator publish` reverted a newer topology, and `operator sign` skipped its quorum check

**Found by** a model that wrote none of the code, testing the operator's tools.

**Symptom.** An operator copied a current `public/` into a directory whose `topology.toml` was older, and published. The old content became the next version. Separately, two runs of `sign` that each replaced one replica of three gave a topology that replaced two at once.

**Cause.** Both checks took `public/GROUP.topology` for more than it is. Operators overwrite it with each other's copies, and `sign` replaces it without contacting a node. So it is neither the version that the edit is based on, nor the one that the network has.

**Fix.** The operator's own subdirectory records both, in `base.topology` and `published.topology`. An edit on a superseded base is refused and saved, as when the network is ahead. The quorum check also compares with the published version.

A second tester then signed two versions in one directory while another directory published one, and the higher number won. So a directory also keeps the versions that it has only signed. `sync` and `publish` first read the network's, and discard them if it is none of those.

**Cost.** Three more files. A directory of an earlier release takes both from `public/` at its first `sign`, `sync` or `publish`, so a copy made before that goes unnoticed. An operator who only signs must `sync` between two replacements of replicas.

**Test.** `TestCopiedNewerTopologyIsNotReverted`, `TestCopiedOlderTopologyReusesNoVersion` and `TestUnpublishedSignaturesKeepAQuorum` in `internal/deploy/provision`, and `TestRepeatedAndOutdatedChanges` and `TestUnpublishedVersionsRevertNoOtherChange` on real processes.
