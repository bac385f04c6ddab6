# A forwarded command wrote a file over the running client's output

**Found by** a model, as an independent tester.

**Symptom.** With `hush run > run.log` running, `hush message save ID /dev/stdout > file` replaced `run.log` with the unencrypted file, and exited with 0.

**Cause.** The running client wrote the command's file, and so resolved its path in its own process. That also differs for `/dev/fd/N`, another mount namespace and another user's permissions.

**Fix.** The running client sends the bytes, and the caller's process writes them, with the code that a one-shot command uses: saved files, exports, proofs and backups. Resolving symbolic links in the caller would have left the namespaces wrong.

**Cost.** The file crosses the socket once. The request of the agent protocol gains the flag `CanWriteFiles`. Without it, as from an earlier release, the running client refuses such a command with "upgrade required".

**Test.** `TestScripts/agent_paths`.
