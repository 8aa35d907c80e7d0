# Child processes of the launcher

A killed benchmark or test must leave no node behind, even one that it has paused with SIGSTOP. The
benchmark also restarts nodes from a fault thread while its load generator runs. These options were
compared from their documentation, not measured.

| Option | Verdict |
|---|---|
| `PR_SET_PDEATHSIG` | It fires when the spawning thread exits, so a restarted node would die with the fault thread. |
| The node exits at the end of a pipe | A paused node never reads it. |
| `fork` | It copies the generator's page tables and makes its memory copy-on-write, which delays the schedule. |
| `posix_spawn` | It cannot set the CPUs or the pipe's owner before the program starts. |
| `vfork`, and a pipe with `O_ASYNC` and `F_SETSIG` set to SIGKILL | Chosen. The kernel kills the child when the parent's end closes. |

`tests/cli/supervisor_test.cpp` kills a supervisor whose node is paused.

Binding port 0 and closing the socket is not enough to find a free port: another test, or any client
socket, can take it while its node is down. The launcher picks ports below the ephemeral range and
reserves each with an abstract Unix socket name.
