# Adding, removing, replacing and restarting nodes

## Problem

An operator's routine change must not turn one absent node into two. Two absent voters stop the cluster until all three return, and two absent disks can hold the only copies of an acknowledged update.

## Voters keep their names

Exchanging one voter for a differently named one would need the ledger, etcd's membership and every `node.toml` to change together. The start gate already rejoins a voter with an empty disk as a learner, so `node replace` only writes an empty directory under the old name, and logs the new address if there is one. The old data is moved aside, never deleted.

## What "ready" means

The plan was to wait for `/health` between restarts. In a demo's log, a restarted voter served requests 1.4 s before etcd promoted it: restarting the next voter in that window leaves one vote of two. That led to `/ready`, which includes the promotion.

Readiness still says nothing about copies. An update acknowledged while a node was down is on the other two only, until repair. `node wait` therefore also waits for every node's repair, and `node remove` applies the same test to the remaining nodes. Reading the repair code for that showed a second window: after a change of members, a node reported no repair until its job next woke.

## Rejected

- **A command that restarts remote nodes.** It would need SSH or an endpoint that stops a node. `node wait` in a three-line shell loop works with any service manager.
- **A second systemd unit for etcd.** The gate must precede every start of etcd, so the node supervises it.

## Local clusters

`cluster up`, the demo and the tests start nodes in their own sessions, so that Ctrl-C reaches only the launcher. Each node watches a pipe from it, and stops when the pipe closes; a test kills the launcher with SIGKILL and finds no process left. Free ports come from below the ephemeral range, because an outgoing connection could otherwise take the port of a node that is restarting.

## On separate machines

Three 2-core virtual machines served TLS by host name, as an unprivileged user, while a fourth ran 1,000 devices. Two nodes were restarted in turn, and the third was replaced with an empty disk. `node wait` returned after about 1, 3 and 17 s. Of 5,304 uploads none failed and none was lost; 167 requests were retried, and all 445 versions replayed. The machines had no systemd, so the unit file was not run.
