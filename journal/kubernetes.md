# A chart for Kubernetes

## Addresses

Pods change their address at each restart, and the roster holds numbers. The host's network ties a server to one node, and a
Service for each server puts a NAT on every timed exchange. Once servers could announce a new address, neither was needed:
`init` takes placeholders on loopback, and one headless Service is everybody's seed.

## The note

The first plan kept notes in a `hostPath`, so that a replaced pod would keep its vote. That is unsafe. A pod that moves from
node A to B and back finds its old note on A, of the same boot, beside a disk that has moved on, and the note's whole purpose is
to be the newest. An `emptyDir` in memory lives exactly as long as the pod. A new pod catches up, which takes about a second.

## Founding

A Job that runs `init` would need the right to write Secrets, and would leave `cluster.keys` nowhere. A hook that always
founds would give the operator's word again after `helm uninstall`. So keys come from outside, and the word is a value that counts
only at an install. It is a plain Job, because `--wait` runs hooks after the servers are ready, which they never are before it.

## Testing with no container engine

`helm template` and a dry run prove only the schema. The check runs the real controllers and scheduler, and a script plays the
kubelets with bubblewrap and one network namespace for each pod. So the rolling upgrade is Kubernetes's own: 6 servers and 7 agents
each got a new address in 41 s, under 595 commit waits from two nodes, with none refused and at most 1.65 ms. The image was built
with buildah, on a base from debootstrap, and passed the same check.

The units were booted in `systemd-nspawn`. That found two faults that no test had: a stale card (see
[the fleet](a-view-of-the-fleet.md)), and `health` passing over a dead agent. The container has a boot id of its own, the hardened
unit sees the kernel's, and the command, unlike the library, then couldn't tell the page's age.
