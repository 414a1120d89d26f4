# KB155: a shutdown stopped the network before the daemon had committed

**Found by** an independent test of the operator's tools under systemd, run by a model.

**Effect.** A closed file gave `EIO` on other mounts after a clean shutdown, if the mount was busy or had no `_netdev`.

**Cause.** The daemon's service was ordered only after `network-online.target`, which is inactive unless a unit wants it. systemd orders nothing
through an inactive unit.

**Fix.** The service is also ordered after `network.target`. The same test had noticed that any user could open the helper's lock file and so block a
mount; new lock files have the mode 0600.

**Cost.** None.

**Test.** `mount_service_is_not_ordered_after_network.py` checks the helper's arguments. The finder's script, which boots systemd in private
namespaces, was run once with the fix.
